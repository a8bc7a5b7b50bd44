#pragma once

#include "core/fib/kernel_table.hpp"
#include "core/import/customer_cutter.hpp"
#include "core/import/importer.hpp"
#include "core/import/originator.hpp"
#include "core/import/reassessment.hpp"
#include "core/router/housekeeper.hpp"

namespace kestrel {

// The three stages around their table, and the order of their work in a turn.
class Rib {
 public:
  // What is changing the table at this moment.
  enum class Work : std::uint8_t { offers, sweeping, reassessing };

  explicit Rib(std::uint64_t seed) : table_{seed}, exporter_{table_, installer_, seed} {}

  KernelTable& use_kernel_table(const NetworkView& view, const FibConfig& fib,
                                std::function<void(const std::string&)> log);
  void reconfigure(const Config& config);

  void add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient);
  void remove_neighbor(Slot slot, Instant now);
  void note_heard(Slot slot, Instant now) { table_.sources[slot].last_heard = now; }
  void set_reflector_client(Slot slot, bool is_client) {
    table_.sources[slot].reflector_client = is_client;
  }
  // Soon decides every prefix again.
  void set_compares_all_meds(bool compares);
  // What is known of a neighbor's link. It applies from this moment, and the offers are kept.
  void set_state(Slot slot, SourceState wanted);
  // False while the offers of the slot's last session are being removed.
  [[nodiscard]] bool is_vacant(Slot slot) const { return !installer_.is_sweeping(slot); }

  void change_import_profile(ImportProfile profile);
  // Soon runs the neighbor's stored offers through its profile again: all, or the affected ones.
  void reassess(Slot slot, std::optional<AffectedRoutes> affected = {});
  [[nodiscard]] const ImportProfile& import_profile(Slot slot) const {
    return import_profiles_[slot];
  }
  // Stands in for RPKI records, and lets the routes that are accepted now do without them.
  std::shared_ptr<const RoaTable> awaited_roas();

  // Rows are otherwise decided by the next run(). Call it before reading the table between two of
  // those.
  void decide();
  void finish_sweep();
  // Does one slice of work, and says when to call again.
  Instant run(Instant now, std::size_t rows_in_a_slice);

  [[nodiscard]] bool has_undecided_rows() const { return installer_.has_changes(); }
  // While this holds, some installed routes may be from sources that are no longer usable.
  [[nodiscard]] bool has_dead_routes() const { return installer_.is_sweeping(); }
  // A walk over the table is changing offers or routes.
  [[nodiscard]] bool is_revising() const {
    return installer_.is_sweeping() || reassessment_.is_busy();
  }
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] Work work() const { return work_; }

  PrefixId reserve_id(const Prefix& prefix);
  void add_observer(TableObserver& observer) { installer_.feed().add_observer(observer); }
  void remove_observer(TableObserver& observer) { installer_.feed().remove_observer(observer); }
  // It is told of ids just before others may get them.
  void call_before_freeing(std::function<void(PrefixGroup)> listener) {
    housekeeper_.call_before_freeing(std::move(listener));
  }

  // Only the stages write the table.
  [[nodiscard]] const Table& table() const { return table_; }
  Budget& budget() { return table_.budget; }
  [[nodiscard]] const Installer& installer() const { return installer_; }
  Importer& importer() { return importer_; }
  CatalogImporter& catalog_importer() { return catalog_importer_; }
  CatalogFetcher& fetcher() { return fetcher_; }
  Originator& originator() { return originator_; }
  [[nodiscard]] const Originator& originator() const { return originator_; }
  Exporter& exporter() { return exporter_; }
  [[nodiscard]] const Exporter& exporter() const { return exporter_; }
  // Null without [fib].
  [[nodiscard]] KernelTable* kernel() const { return kernel_.get(); }

 private:
  void change_state(Slot slot, SourceState state);
  void originate(std::size_t rows_in_a_slice);
  void sweep();
  void revise(std::size_t rows_in_a_slice);
  [[nodiscard]] bool is_busy() const;

  Table table_;
  Installer installer_{table_};
  Importer importer_{table_, installer_};
  CatalogImporter catalog_importer_{table_, installer_};
  Reassessment reassessment_{table_, installer_};
  Originator originator_{table_, installer_};
  CustomerCutter cutter_{table_, installer_};
  Exporter exporter_;
  CatalogFetcher fetcher_{table_, installer_, std::bind_front(&Exporter::owe_reply, &exporter_)};
  Housekeeper housekeeper_{{table_, installer_, catalog_importer_, fetcher_, exporter_}};
  std::unique_ptr<KernelTable> kernel_;
  std::vector<ImportProfile> import_profiles_;  // by slot
  std::vector<RowId> rows_;
  bool has_new_import_policy_ = false;  // that some row has yet to follow
  bool is_starting_ = true;
  Work work_ = Work::offers;
};

}  // namespace kestrel
