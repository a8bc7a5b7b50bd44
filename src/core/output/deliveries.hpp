#pragma once

#include <array>

#include "core/output/holdings.hpp"
#include "core/output/stale_routes.hpp"

namespace kestrel {

// A count for each recipient of a bank. Runs of changes to the same recipients cost one addition.
class RecipientCounts {
 public:
  void add(SlotMask recipients, std::ptrdiff_t amount) {
    if (recipients == 0) return;
    if (recipients != run_) {
      for (const unsigned position : SetBits{run_}) counts_[position] += run_amount_;
      run_ = recipients;
      run_amount_ = 0;
    }
    run_amount_ += amount;
  }
  std::ptrdiff_t operator[](unsigned position) const {
    return counts_[position] + ((run_ & bit(position)) != 0 ? run_amount_ : 0);
  }

 private:
  std::array<std::ptrdiff_t, bank_size> counts_{};
  SlotMask run_ = 0;
  std::ptrdiff_t run_amount_ = 0;
};

// The only writer of one bank's delivery bits, which keeps each recipient's totals.
class Deliveries {
 public:
  Deliveries(Bank bank, StaleRoutes& stale_routes) : bank_{bank}, stale_routes_{stale_routes} {}

  [[nodiscard]] Delivery of(const RoutePage& page, RowIndex row) const {
    return page.delivery(row, bank_);
  }
  // `count` is how many prefixes the row stands for.
  void set(RoutePage& page, RowIndex row, unsigned count, Delivery after) {
    const Delivery before = of(page, row);
    advertised_.note(before.advertised, after.advertised, count);
    dirty_.note(before.dirty, after.dirty, count);
    page.set_delivery(row, bank_, after);
    if (page.stale_routes(row) == 0) return;
    if (const SlotMask anew = after.stale() & ~before.stale(); anew != 0) {
      stale_routes_.forget(page, row, bank_, anew);
    } else if (!page.has_stale_holders(row)) {
      page.set_stale_routes(row, 0);
    }
  }

  [[nodiscard]] Holdings& holdings() { return holdings_; }
  [[nodiscard]] const Holdings& holdings() const { return holdings_; }

  // Both are in prefixes.
  [[nodiscard]] std::size_t advertised(unsigned position) const { return advertised_[position]; }
  [[nodiscard]] std::size_t backlog(unsigned position) const { return dirty_[position]; }

 private:
  struct Totals {
    void note(SlotMask before, SlotMask after, unsigned count) {
      set.add(after & ~before, count);
      cleared.add(before & ~after, count);
    }
    std::size_t operator[](unsigned position) const { return set[position] - cleared[position]; }

    RecipientCounts set;
    RecipientCounts cleared;
  };

  Bank bank_;
  StaleRoutes& stale_routes_;
  Totals advertised_;
  Totals dirty_;
  Holdings holdings_;
};

}  // namespace kestrel
