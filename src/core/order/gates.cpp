#include "core/order/gates.hpp"

namespace kestrel {

void Gates::expect_lone(std::span<const RowId> rows) {
  expected_.for_each([this](RowId row) { expected_.remove(row); });
  for (const RowId row : rows) expected_.add(row);
}

// Unless a wave has brought it, or a neighbor that has no part in the order.
void Gates::add_if_new(const Decision& decision, Order::Change& change) const {
  const auto [row, before, after] = decision;
  const Slot loser = table_.offers.source_of(before);
  const Slot winner = table_.offers.source_of(after);
  if (!order_.takes_part(loser) && !order_.takes_part(winner)) return;
  const bool is_loss =
      before != OfferId::none &&
      (!table_.sources[loser].is_usable() || !table_.is_eligible(table_.offer_of(loser, row)));
  const Slot cause = is_loss || after == OfferId::none ? loser : winner;
  const bool is_wave = order_.brings_wave(cause) || order_.brings_wave(loser);
  if (!order_.takes_part(cause) || (is_wave && table_.sources[cause].is_usable())) return;
  ++change.rows;
  change.has_losses |= is_loss;
  const bool goes_up = is_from_below(before) || is_from_below(after);
  change.first = std::min(change.first, goes_up ? Stage::below : Stage::above);
}

void Gates::review(std::span<const Decision> decisions) {
  Order::Change change;
  for (const auto [row, before, after] : decisions) {
    if (before == after) continue;
    if (expected_.has(row) && order_.admits_lone_row()) {
      lone_.add(row);
      continue;
    }
    lone_.remove(row);
    add_if_new({row, before, after}, change);
  }
  order_.note_change(change);
  if (!order_.is_waiting()) return;
  for (const auto [row, before, after] : decisions) {
    if (before != after && is_from_below(before)) was_from_below_.add(row);
  }
}

SlotMask Gates::stop(RowId row, Due due) {
  if (lone_.has(row)) return 0;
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
  if (stopped != 0) stopped_.at(std::to_underlying(first)).add(row);
  return stopped;
}

// Both parts of a row that splits are ruled on again, and so stopped again.
void Gates::split(RowId from, RowId to) {
  for (RowSet* set : {&expected_, &lone_, &was_from_below_}) set->copy(from, to);
}

void Gates::merged(RowId row, RowId into) {
  for (RowSet& stopped : stopped_) {
    if (stopped.remove(row) && into != no_row) stopped.add(into);
  }
  if (!lone_.has(row)) lone_.remove(into);
  for (RowSet* set : {&expected_, &lone_, &was_from_below_}) set->remove(row);
}

}  // namespace kestrel
