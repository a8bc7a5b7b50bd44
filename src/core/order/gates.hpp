#pragma once

#include <map>

#include "core/decision/change_feed.hpp"
#include "core/order/order.hpp"

namespace kestrel {

// The rows' side of the order: which of them belong to a wave, and at which stage each waits.
class Gates : private RowFollower {
 public:
  // Some of one bank's recipients, by their place in the order.
  struct Due {
    SlotMask colleagues = 0;
    SlotMask upward = 0;
    SlotMask downward = 0;
  };

  explicit Gates(Table& table) : table_{table} { table.rows.add_follower(*this); }

  Order& order() { return order_; }
  [[nodiscard]] const Order& order() const { return order_; }

  // Call before the decisions are installed. Those that no wave has `brought` may start one.
  void review(std::span<const Decision> decisions, const RowSet& brought);
  // The row is no part of the wave after all.
  void let_pass(RowId row) { of_wave_.remove(row); }
  // Whether a wave that begins here has taken rows since the last call.
  bool take_start() { return std::exchange(has_started_, false); }

  // The rows whose last change belongs to a wave. No other waits, and "done" waits for no other.
  [[nodiscard]] const RowSet& of_wave() const { return of_wave_; }
  [[nodiscard]] bool was_from_below(RowId row) const { return was_from_below_.has(row); }
  [[nodiscard]] bool is_from_below(OfferId route) const {
    if (route == OfferId::none) return false;
    return table_.offers.rank(route).reach() == Reach::everyone ||
           table_.offers.source_of(route) == local_slot ||
           table_.source_of(route).relationship == Relationship::customer;
  }
  // The wave will show whether the route works, so it needs no hold.
  [[nodiscard]] bool vouches_for(RowId row, OfferId route) const {
    if (!order_.is_waiting() || !of_wave_.has(row)) return false;
    const Slot source = table_.offers.source_of(route);
    return order_.takes_part(source) && !order_.has_given_up_on(source);
  }
  // Those of them who must wait for a row of the wave. Call only while the order is waiting.
  SlotMask stop(RowId row, Due due);
  // Call in each turn. Calls `wake(row)` for those whose stages have opened.
  void release(const auto& wake) {
    for (auto stage = 0U; stage < std::to_underlying(order_.closed()); ++stage) {
      if (!stopped_.at(stage).empty()) std::exchange(stopped_.at(stage), {}).for_each(wake);
    }
    if (!order_.is_waiting() && !was_from_below_.empty()) was_from_below_ = {};
    if (!order_.is_in_wave() && !of_wave_.empty()) of_wave_ = {};
    causes_.clear();
  }

 private:
  // What one cause has changed outside any wave.
  struct Cause {
    Order::Change change;     // in these decisions
    std::vector<RowId> rows;  // in this turn
  };

  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return was_from_below_.has(row) == was_from_below_.has(into);
  }
  void merged(RowId row, RowId into) override;

  [[nodiscard]] bool is_stopped(RowId row) const;
  void note_cause(const Decision& decision);

  const Table& table_;
  Order order_;
  RowSet of_wave_;
  std::map<Slot, Cause> causes_;
  bool has_started_ = false;
  // The loss of a customer's route is news for the way up, whatever replaces it.
  RowSet was_from_below_;
  std::array<RowSet, std::to_underlying(Stage::done)> stopped_;
};

}  // namespace kestrel
