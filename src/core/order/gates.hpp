#pragma once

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

  // Call before rows are decided, with those of events that have changed only a few.
  void expect_lone(std::span<const RowId> rows);
  // Call before the decisions are installed. They may start a wave.
  void review(std::span<const Decision> decisions);

  [[nodiscard]] const RowSet& lone() const { return lone_; }
  [[nodiscard]] bool is_from_below(OfferId route) const {
    if (route == OfferId::none) return false;
    return table_.offers.rank(route).reach() == Reach::everyone ||
           table_.offers.source_of(route) == local_slot ||
           table_.source_of(route).relationship == Relationship::customer;
  }
  // The wave will show whether the route works, so it needs no hold.
  [[nodiscard]] bool vouches_for(RowId row, OfferId route) const {
    if (!order_.is_waiting() || lone_.has(row)) return false;
    const Slot source = table_.offers.source_of(route);
    return order_.takes_part(source) && !order_.has_given_up_on(source);
  }
  // Those of them who must wait for the row. Call only while the order is waiting.
  SlotMask stop(RowId row, Due due);
  // Calls `wake(row)` for those whose stages have opened.
  void release(const auto& wake) {
    for (auto stage = 0U; stage < std::to_underlying(order_.closed()); ++stage) {
      if (!stopped_.at(stage).empty()) std::exchange(stopped_.at(stage), {}).for_each(wake);
    }
    if (!order_.is_waiting() && !was_from_below_.empty()) was_from_below_ = {};
  }

 private:
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return was_from_below_.has(row) == was_from_below_.has(into);
  }
  void merged(RowId row, RowId into) override;

  void add_if_new(const Decision& decision, Order::Change& change) const;

  const Table& table_;
  Order order_;
  RowSet expected_;  // to be lone, if the next decisions change them
  RowSet lone_;      // by their last change
  // The loss of a customer's route is news for the way up, whatever replaces it.
  RowSet was_from_below_;
  std::array<RowSet, std::to_underlying(Stage::done)> stopped_;
};

}  // namespace kestrel
