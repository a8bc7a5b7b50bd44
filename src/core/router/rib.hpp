#pragma once

#include "core/add_path/path_senders.hpp"
#include "core/fib/kernel_table.hpp"
#include "core/import/customer_cutter.hpp"
#include "core/import/import_jobs.hpp"
#include "core/import/originator.hpp"
#include "core/import/reassessment.hpp"
#include "core/router/housekeeper.hpp"
#include "core/router/stale_routes.hpp"

namespace kestrel {

// The three stages around their table, and the order of their work in a turn.
class Rib {
 public:
  // What is changing the table at this moment.
  enum class Work : std::uint8_t { offers, sweeping, reassessing };

  // A router whose turns are so far apart gains nothing by short ones, and a loss has a deadline.
  static constexpr Duration late_turn = Milliseconds{50};

  explicit Rib(std::uint64_t seed)
      : table_{seed},
        exporter_{table_, installer_, seed},
        path_senders_{table_, installer_.feed(), exporter_, seed} {}

  KernelTable& use_kernel_table(const NetworkView& view, const FibConfig& fib,
                                std::function<void(const std::string&)> log);
  void reconfigure(const Config& config);

  void add_neighbor(const Source& source, ImportProfile import_profile, Recipient recipient);
  // The part of that for its offers, which is all that a further slot of a neighbor needs.
  void add_source(const Source& source, ImportProfile import_profile);
  // Its offers must then be dropped, or marked as stale. With stale ones it may be added again, and
  // keeps its import profile.
  void end_session(Slot slot, Instant now);
  void expire_unreachable_routes(Slot slot);  // the stale ones whose next hops do not resolve
  void drop_offers(Slot slot);
  void note_heard(Slot slot, Instant now) { table_.sources[slot].last_heard = now; }
  void set_internal_role(Slot slot, bool is_reflector_client, bool may_offer_spares);
  // Soon decides every prefix again.
  void set_med_rule(bool compares_all, bool removes);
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
  [[nodiscard]] bool has_dead_routes() const {
    return installer_.is_sweeping() || stale_.has_expired();
  }
  // A loss is worked through in *strides* of several turns. Meanwhile only lone changes should be
  // sent, since a route's rows share a message only if they are on one worklist.
  [[nodiscard]] bool is_in_mid_stride() const { return steps_of_stride_ != 0; }
  // A walk over the table is changing offers or routes.
  [[nodiscard]] bool is_revising() const {
    return installer_.is_sweeping() || reassessment_.is_busy();
  }
  // The table has work left, whatever output has.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool is_settled() const;
  // Some UPDATEs have been read, and have yet to reach the rows.
  [[nodiscard]] bool has_waiting_input() const {
    return !intake().empty() || !import_jobs_.empty();
  }
  [[nodiscard]] bool has_waiting_input_of(Slot slot) const {
    return intake().has_any_of(slot) || import_jobs_.bytes_of(slot) != 0;
  }
  // The turn's share of the intake. It decides nothing, so import jobs may run meanwhile.
  void store_intake(Instant now, std::size_t rows_in_a_slice);
  [[nodiscard]] Work work() const { return work_; }

  PrefixId reserve_id(const Prefix& prefix);
  void add_observer(TableObserver& observer) { installer_.feed().add_observer(observer); }
  void remove_observer(TableObserver& observer) { installer_.feed().remove_observer(observer); }
  // It is told of ids just before others may get them.
  void call_before_freeing(std::function<void(PrefixGroup)> listener) {
    housekeeper_.call_before_freeing(std::move(listener));
  }

  // These two are for a handover. Catalogs must come in the order of their ids.
  std::expected<Catalog*, ShelvingFault> add_catalog(const CatalogBody& body, CatalogId id) {
    table_.catalogs.skip_to(id);
    return installer_.add_catalog(body, local_slot);
  }
  // Splits the prefixes off those of their rows for which `wants(row)`.
  void isolate(std::span<const PrefixGroup> ids, const auto& wants) {
    const auto stir = [this](RowId row) { installer_.stirred().add(row); };  // it may be blank
    for (const PrefixGroup group : ids) table_.rows.change(group, wants, stir);
    table_.rows.finish_changing(wants, stir);
  }

  // Only the stages write the table.
  [[nodiscard]] const Table& table() const { return table_; }
  Budget& budget() { return table_.budget; }
  [[nodiscard]] const Installer& installer() const { return installer_; }
  [[nodiscard]] const Intake& intake() const { return installer_.intake(); }
  ImportJobs& import_jobs() { return import_jobs_; }
  [[nodiscard]] const ImportJobs& import_jobs() const { return import_jobs_; }
  StaleRoutes& stale_routes() { return stale_; }
  [[nodiscard]] const StaleRoutes& stale_routes() const { return stale_; }
  Installer& installer() { return installer_; }
  Importer& importer() { return importer_; }
  CatalogImporter& catalog_importer() { return catalog_importer_; }
  CatalogFetcher& fetcher() { return fetcher_; }
  Housekeeper& housekeeper() { return housekeeper_; }
  Originator& originator() { return originator_; }
  [[nodiscard]] const Originator& originator() const { return originator_; }
  Exporter& exporter() { return exporter_; }
  [[nodiscard]] const Exporter& exporter() const { return exporter_; }
  PathSenders& path_senders() { return path_senders_; }
  [[nodiscard]] const PathSenders& path_senders() const { return path_senders_; }
  // Null without [fib].
  [[nodiscard]] KernelTable* kernel() const { return kernel_.get(); }

 private:
  void change_state(Slot slot, SourceState state);
  void reassess_after_intake();
  void originate(std::size_t rows_in_a_slice);
  void follow_costs();
  void sweep(std::size_t rows_in_a_slice);
  void revise(std::size_t rows_in_a_slice);

  Table table_;
  Installer installer_{table_};
  StaleRoutes stale_{table_, installer_};
  Importer importer_{table_, installer_};
  ImportJobs import_jobs_{table_, installer_};
  CatalogImporter catalog_importer_{table_, installer_};
  Reassessment reassessment_{table_, installer_};
  Originator originator_{table_, installer_};
  CustomerCutter cutter_{table_, installer_};
  Exporter exporter_;
  PathSenders path_senders_;
  CatalogFetcher fetcher_{table_, installer_, std::bind_front(&Exporter::owe_reply, &exporter_)};
  Housekeeper housekeeper_{{table_, installer_, catalog_importer_, fetcher_, exporter_,
                            [this] { return is_settled(); }}};
  std::unique_ptr<KernelTable> kernel_;
  std::vector<ImportProfile> import_profiles_;  // by slot
  // Their sources had offers in the intake, and the table may have been in the middle of a change.
  std::vector<std::pair<Slot, std::optional<AffectedRoutes>>> reassessments_put_off_;
  std::vector<RowId> rows_;
  // Until every row has followed the last import policy. Next hops may keep the walk going longer.
  std::size_t steps_to_new_policy_ = 0;
  effort::Steps steps_of_stride_ = 0;
  Instant last_turn_;
  bool has_stored_intake_ = false;  // in this turn
  bool is_starting_ = true;
  Work work_ = Work::offers;
};

}  // namespace kestrel
