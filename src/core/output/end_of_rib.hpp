#pragma once

#include <algorithm>
#include <vector>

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
    dismiss(bit(position));
  }
  [[nodiscard]] SlotMask in_transfer() const { return in_transfer_; }
  [[nodiscard]] bool is_owed_to(unsigned position) const {
    const auto has_it = [=](const Late& late) { return (late.recipients & bit(position)) != 0; };
    return (in_transfer_ & bit(position)) != 0 || std::ranges::any_of(late_, has_it);
  }
  [[nodiscard]] bool is_owed() const { return in_transfer_ != 0 || !late_.empty(); }

  void end_transfer(SlotMask recipients, RowId end) {
    if (recipients == 0) return;
    in_transfer_ &= ~recipients;
    RowSet& rows = late_.emplace_back(recipients).rows;
    effort::spend(end / 2);
    for (RowId row = 0; row < end; ++row) {
      if ((lacking(row) & recipients) != 0) rows.add(row);
    }
  }
  // Those who have got the last of them.
  SlotMask take_served(SlotMask ready) {
    SlotMask served = 0;
    for (std::size_t at = 0, count = late_.size(); at < count; ++at) {
      while (!late_[at].rows.empty() && strike_first_word(at)) {
      }
      if (late_[at].rows.empty()) served |= late_[at].recipients & ready;
    }
    dismiss(served);
    return served;
  }
  // The row's prefixes have gone to another, or some of them have.
  void follow(RowId from, RowId to) {
    for (Late& late : late_) late.rows.copy(from, to);
  }

 private:
  // Some recipients, and the rows that any of them may lack.
  struct Late {
    SlotMask recipients = 0;
    RowSet rows;
  };

  // Returns false at a row that all of them lack. Where only some do, those wait on by themselves.
  bool strike_first_word(std::size_t at) {
    const RowId word = late_[at].rows.first() / 64;
    for (const unsigned place : SetBits{late_[at].rows.word(word)}) {
      const RowId row = word * 64 + place;
      const SlotMask waiting = lacking(row) & late_[at].recipients;
      if (waiting == late_[at].recipients) break;
      if (waiting != 0) late_.push_back({waiting, late_[at].rows});
      late_[at].recipients &= ~waiting;
      late_[at].rows.remove(row);
    }
    return late_[at].rows.word(word) == 0;
  }
  void dismiss(SlotMask recipients) {
    for (Late& late : late_) late.recipients &= ~recipients;
    std::erase_if(late_, [](const Late& late) { return late.recipients == 0; });
  }
  [[nodiscard]] SlotMask lacking(RowId row) const {
    return holdings_[row].owed & ~holdings_[row].holders;
  }

  const Holdings& holdings_;
  SlotMask in_transfer_ = 0;
  std::vector<Late> late_;
};

}  // namespace kestrel
