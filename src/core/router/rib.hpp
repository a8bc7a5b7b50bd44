#pragma once

#include <deque>
#include <map>
#include <vector>

#include "core/fib/kernel_table.hpp"
#include "core/import/catalog_fetcher.hpp"
#include "core/import/customer_cutter.hpp"
#include "core/import/importer.hpp"
#include "core/import/originator.hpp"
#include "core/output/exporter.hpp"
#include "core/router/sweeper.hpp"

namespace kestrel {

// The three stages around their table, and the work on it that takes more than one slice.
class Rib {
 public:
  // What is changing the table at this moment.
  enum class Work : std::uint8_t { offers, sweeping, reassessing };

  explicit Rib(std::uint64_t seed);

  KernelTable& use_kernel_table(const NetworkView& view, const FibConfig& fib,
                                std::function<void(const std::string&)> log);
  void reconfigure(const Config& config);

  void add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient);
  void remove_neighbor(Slot slot, Instant now);
  void note_heard(Slot slot, Instant now) { table_.sources[slot].last_heard = now; }
  void set_reflector_client(Slot slot, bool is) { table_.sources[slot].reflector_client = is; }
  // Soon decides every prefix again.
  void set_compares_all_meds(bool compares);
  // What is known of a neighbor's link. It applies from this moment, and the offers are kept.
  void set_state(Slot slot, SourceState wanted);
  // False while the offers of the slot's last session are being removed.
  [[nodiscard]] bool is_vacant(Slot slot) const { return !sweeper_.is_sweeping(slot); }
  void change_import_profile(ImportProfile profile);
  // Soon runs the neighbor's stored offers through its profile again: all, or the affected ones.
  void reassess(Slot slot, std::optional<AffectedRoutes> affected = {});
  [[nodiscard]] const ImportProfile& import_profile(Slot slot) const {
    return import_profiles_[slot];
  }

  // Stands in for RPKI records, and lets the routes that are accepted now do without them.
  std::shared_ptr<const RoaTable> awaited_roas();

  // A catalog's offers are otherwise decided by the next run(). Call it before reading the table
  // between two of those.
  void decide();
  void finish_sweep();
  // Does one slice of work, and says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice);
  // While this holds, some installed routes may be from sources that are no longer usable.
  [[nodiscard]] bool has_dead_routes() const { return sweeper_.is_busy(); }
  // A walk over the table is changing offers or routes.
  [[nodiscard]] bool is_revising() const { return sweeper_.is_busy() || !reassessing_.empty(); }
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] Work work() const { return work_; }

  PrefixId reserve_id(const Prefix& prefix);
  void add_observer(TableObserver& observer) { installer_.feed().add_observer(observer); }
  void remove_observer(TableObserver& observer) { installer_.feed().remove_observer(observer); }
  // It is told of ids just before others may get them.
  void call_before_freeing(std::function<void(PrefixGroup)> listener) {
    before_freeing_ = std::move(listener);
  }

  // Only the stages write the table, and only import and the sweep drive the installer.
  [[nodiscard]] const Table& table() const { return table_; }
  [[nodiscard]] OfferStore& offers() { return table_.offers; }  // for its allowance
  [[nodiscard]] const Installer& installer() const { return installer_; }
  [[nodiscard]] Importer& importer() { return importer_; }
  [[nodiscard]] CatalogFetcher& fetcher() { return fetcher_; }
  [[nodiscard]] Originator& originator() { return originator_; }
  [[nodiscard]] const Originator& originator() const { return originator_; }
  [[nodiscard]] Exporter& exporter() { return exporter_; }
  [[nodiscard]] const Exporter& exporter() const { return exporter_; }
  // Null without [fib].
  [[nodiscard]] KernelTable* kernel() const { return kernel_.get(); }

 private:
  using Reassessed = std::map<Slot, std::optional<AffectedRoutes>>;
  struct Reassessment {
    PageWalk walk;
    std::uint64_t annexations_before = 0;
    bool is_for_annexes = false;  // a second lap, for offers that moved behind the first
  };

  [[nodiscard]] bool is_reassessing() const {
    return !reassessing_.empty() || !to_reassess_.empty();
  }
  void originate_slice(std::size_t rows_in_a_slice);
  void reassess_slice(std::size_t rows_in_a_slice);
  void reassess_wanted_pages(std::size_t rows_in_a_slice);
  std::size_t reassess_page(PageId id, const Reassessed& neighbors);
  Instant drop_unused_catalogs(Instant now);
  void forget_unused_catalogs();
  std::size_t drop(Catalog& catalog);
  PrefixMask may_free(PrefixGroup group);

  Table table_;
  Installer installer_{table_};
  Importer importer_{table_, installer_};
  Originator originator_{table_, installer_};
  CustomerCutter cutter_{table_, installer_};
  Exporter exporter_{table_};
  CatalogFetcher fetcher_{table_, installer_, std::bind_front(&Exporter::owe_reply, &exporter_)};
  Instant next_drop_ = never;
  std::vector<CatalogId> forgotten_;  // unused, and dropped once the neighbors have forgotten them
  Instant next_look_at_forgotten_;
  std::unique_ptr<KernelTable> kernel_;
  std::function<void(PrefixGroup)> before_freeing_;
  std::vector<ImportProfile> import_profiles_;  // by slot
  Sweeper sweeper_{table_, installer_, exporter_};
  Reassessed reassessing_;
  Reassessed to_reassess_;  // in the next walk
  Reassessment reassessment_;
  bool has_new_policy_ = false;  // is a reason for the reassessment
  bool is_reloading_ = false;    // the table has yet to follow the new import rules and own list
  bool is_swapping_ = false;     // our own list, and that has changed a route
  bool is_starting_ = true;
  Work work_ = Work::offers;
};

}  // namespace kestrel
