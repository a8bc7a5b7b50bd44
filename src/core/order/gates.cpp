#include "core/order/gates.hpp"

namespace kestrel {

// What a neighbor with no part in the order causes starts no wave.
void Gates::note_cause(const Decision& decision) {
  const auto [row, before, after] = decision;
  const Slot loser = table_.offers.source_of(before);
  const Slot winner = table_.offers.source_of(after);
  if (!order_.takes_part(loser) && !order_.takes_part(winner)) return;
  const bool is_loss =
      before != OfferId::none &&
      (!table_.sources[loser].is_usable() || !table_.is_eligible(table_.offer_of(loser, row)));
  const Slot source = is_loss || after == OfferId::none ? loser : winner;
  if (!order_.takes_part(source)) return;
  // A heal comes in pieces from many neighbors, and no packet is lost while it waits.
  const bool is_good_news = before == OfferId::none || (table_.sources[loser].is_steady() &&
                                                        table_.offer_of(loser, row) == before);
  const Slot of_bad_news = table_.sources[source].is_usable() ? source : Order::failed_links;
  auto& [change, rows] = causes_[is_good_news ? Order::good_news : of_bad_news];
  rows.push_back(row);
  ++change.rows;
  change.has_losses |= is_loss;
  const bool goes_up = is_from_below(before) || is_from_below(after);
  change.first = std::min(change.first, goes_up ? Stage::below : Stage::above);
}

// Its next change takes the wave's news along. If that passed, it would pass every later router
// too.
bool Gates::is_stopped(RowId row) const {
  return of_wave_.has(row) &&
         std::ranges::any_of(stopped_, [row](const RowSet& rows) { return rows.has(row); });
}

void Gates::review(std::span<const Decision> decisions, const RowSet& brought) {
  const bool takes_all = order_.is_waiting() && order_.sizes().sweeps;
  for (const auto [row, before, after] : decisions) {
    if (before == after) continue;
    if (takes_all || brought.has(row) || is_stopped(row)) {
      of_wave_.add(row);
    } else {
      of_wave_.remove(row);
      note_cause({row, before, after});
    }
  }
  for (auto& [slot, cause] : causes_) {
    if (!order_.starts_wave(slot, std::exchange(cause.change, {}))) continue;
    for (const RowId row : std::exchange(cause.rows, {})) of_wave_.add(row);
    has_started_ = true;
  }
  if (!order_.is_waiting()) return;
  for (const auto [row, before, after] : decisions) {
    if (before != after && is_from_below(before)) was_from_below_.add(row);
  }
}

SlotMask Gates::stop(RowId row, Due due) {
  const bool goes_up = is_from_below(table_.rows[row].installed) || was_from_below_.has(row);
  SlotMask stopped = 0;
  Stage first = Stage::done;
  const auto stop_at = [&](Stage stage, SlotMask those) {
    if (those == 0 || stage < order_.closed()) return;
    stopped |= those;
    first = std::min(first, stage);
  };
  stop_at(goes_up ? Stage::below : Stage::above, due.colleagues);
  stop_at(Stage::up, due.upward);
  stop_at(Stage::down, due.downward);
  if (stopped == 0) return 0;
  of_wave_.add(row);  // if it is swept along
  stopped_.at(std::to_underlying(first)).add(row);
  return stopped;
}

// Both parts of a row that splits are ruled on again, and so stopped again.
void Gates::split(RowId from, RowId to) {
  for (RowSet* set : {&of_wave_, &was_from_below_}) set->copy(from, to);
}

void Gates::merged(RowId row, RowId into) {
  for (RowSet& stopped : stopped_) {
    if (stopped.remove(row) && into != no_row) stopped.add(into);
  }
  if (!of_wave_.has(row)) of_wave_.remove(into);
  causes_.clear();
  for (RowSet* set : {&of_wave_, &was_from_below_}) set->remove(row);
}

}  // namespace kestrel
