#pragma once

#include <vector>

#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The only writer of offers. It decides again at once, so the installed route is behind only
// where a source has changed its state and has not been swept yet.
class Installer {
 public:
  explicit Installer(Table& table) : table_{table} {}

  // Makes `offer` what the source offers for these prefixes; `none` withdraws them.
  void set_offer(Slot slot, PrefixGroup group, OfferId offer);
  // For prefixes that have no label. Their routes do not change, though their offers' ids may.
  void add_label(PrefixGroup group, Label label);
  // The state counts in every decision from now on. Then sweep() must visit each page, and
  // end_sweep() be called.
  void change_state(Slot source, SourceState state);
  // Decides again for the sources whose state has changed, and removes the lost ones' offers.
  void sweep(PageId id);
  void end_sweep(Slot source);

  void add_observer(TableObserver& observer) { observers_.push_back(&observer); }
  void remove_observer(TableObserver& observer) { std::erase(observers_, &observer); }
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const;

  [[nodiscard]] std::size_t installed_count() const { return installed_; }
  [[nodiscard]] std::uint64_t change_count() const { return changes_; }

 private:
  // Completes the change, and makes it. It is `lost` so far if the route that was installed is no
  // longer an eligible offer, nor has a successor.
  void install(RoutePage& page, RouteChange change, unsigned prefix_count, Column best);
  void sweep_row(PageId id, RowIndex row);
  void fit_offers(PrefixGroup group, RowIndex row, Label label);
  void count_in(Source& source, OfferId offer, unsigned prefix_count);
  void count_out(Source& source, OfferId offer, unsigned prefix_count);

  Table& table_;
  std::vector<TableObserver*> observers_;
  std::vector<std::uint32_t> fitted_;
  std::vector<Column> swept_columns_;
  Column last_column_ = no_column;    // only a guess at the next one
  std::vector<bool> is_being_swept_;  // by slot
  bool is_sweeping_ = false;          // so a row's installed route is no guide to its next
  std::size_t installed_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace kestrel
