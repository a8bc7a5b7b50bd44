#pragma once

#include "core/output/holds.hpp"

namespace kestrel {

// Divides the rows that stay into laps, so that one can wait for some stays and not for all.
class StayLaps : private RowFollower {
 public:
  // To outlast the stays of this moment: the lap under way, and a whole one.
  static constexpr std::uint8_t laps_to_wait = 2;

  StayLaps(Table& table, const Holds& holds) : holds_{holds} { table.rows.add_follower(*this); }

  void add(RowId row) { newer_.add(row); }
  // Returns whether all the stays that began before the last lap's end are over.
  bool end_lap() {
    while (!older_.empty() && holds_.stays_for(older_.first()) == OfferId::none)
      older_.remove(older_.first());
    if (!older_.empty()) return false;
    if (!newer_.empty()) std::swap(older_, newer_);
    return true;
  }

 private:
  void split(RowId from, RowId to) override {
    for (RowSet* set : {&older_, &newer_}) set->copy(from, to);
  }
  [[nodiscard]] bool may_merge(RowId /*row*/, RowId /*into*/) const override { return true; }

  const Holds& holds_;
  RowSet older_;
  RowSet newer_;
};

}  // namespace kestrel
