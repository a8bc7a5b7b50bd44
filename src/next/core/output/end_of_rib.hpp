#pragma once

#include <map>

#include "core/output/holdings.hpp"

namespace kestrel {

// When a new recipient has been sent the whole table. End-of-RIB follows its first worklist, and
// the routes that it still lacked then, since a hold or the kernel kept them back. It waits for
// none that comes later, so churn cannot put it off.
class EndOfRib {
 public:
  explicit EndOfRib(const Holdings& holdings) : holdings_{holdings} {}

  void begin_transfer(SlotMask recipients) { in_transfer_ |= recipients; }
  void remove_recipient(unsigned position) {
    in_transfer_ &= ~bit(position);
    late_.erase(position);
  }
  [[nodiscard]] SlotMask in_transfer() const { return in_transfer_; }
  [[nodiscard]] bool is_owed() const { return in_transfer_ != 0 || !late_.empty(); }

  void end_transfer(SlotMask recipients, RowId end) {
    in_transfer_ &= ~recipients;
    for (const unsigned position : SetBits{recipients}) late_[position];
    for (RowId row = 0; recipients != 0 && row < end; ++row) {
      for (const unsigned position : SetBits{lacking(row) & recipients}) late_[position].add(row);
    }
  }
  // Those who have got the last of them.
  SlotMask take_served(SlotMask ready) {
    SlotMask served = 0;
    for (auto& [position, rows] : late_) {
      if ((ready & bit(position)) == 0) continue;
      while (!rows.empty() && (lacking(rows.first()) & bit(position)) == 0)
        rows.remove(rows.first());
      if (rows.empty()) served |= bit(position);
    }
    for (const unsigned position : SetBits{served}) late_.erase(position);
    return served;
  }
  // The row's prefixes have gone to another, or some of them have.
  void follow(RowId from, RowId to) {
    for (auto& [position, rows] : late_) rows.copy(from, to);
  }

 private:
  [[nodiscard]] SlotMask lacking(RowId row) const {
    return holdings_[row].owed & ~holdings_[row].holders;
  }

  const Holdings& holdings_;
  SlotMask in_transfer_ = 0;
  std::map<unsigned, RowSet> late_;  // by position
};

}  // namespace kestrel
