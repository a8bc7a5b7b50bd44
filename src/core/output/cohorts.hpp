#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/table/table.hpp"

namespace kestrel {

// Promise 2's, for neighbors that hold a route which is no longer installed.
struct Deadline {
  using Second = std::uint32_t;

  Second second = 0;
  OfferId held = OfferId::none;  // if all of them hold this one, and it was still on offer

  bool operator==(const Deadline&) const = default;
};

// Those of a bank's recipients who were left behind with one route. Some may have caught up since.
struct Cohort {
  SlotMask members = 0;
  Deadline deadline;
  Bank bank = 0;
};

// For the few rows that changed again when only some had been sent the last change.
class Cohorts {
 public:
  [[nodiscard]] bool empty() const { return rows_.empty(); }
  [[nodiscard]] bool has(RowId row) const { return rows_.has(row); }
  // Near a memory limit, further rows make do with one deadline for all.
  [[nodiscard]] bool has_room(const Budget& budget) const {
    constexpr std::size_t bytes_for_a_row = 128;
    return by_row_.size() < budget.share(Scratch::cohorts) / bytes_for_a_row;
  }
  std::span<Cohort> of(RowId row) { return has(row) ? by_row_.at(row) : std::span<Cohort>{}; }
  [[nodiscard]] std::span<const Cohort> of(RowId row) const {
    return has(row) ? by_row_.at(row) : std::span<const Cohort>{};
  }
  std::vector<Cohort>& edit(RowId row) {
    rows_.add(row);
    return by_row_[row];
  }
  void copy(RowId from, RowId to) {
    if (has(from)) edit(to) = std::vector{by_row_.at(from)};
  }
  void remove(RowId row) {
    if (rows_.remove(row)) by_row_.erase(row);
  }

 private:
  RowSet rows_;
  boost::unordered_flat_map<RowId, std::vector<Cohort>> by_row_;
};

}  // namespace kestrel
