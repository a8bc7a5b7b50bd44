#pragma once

#include <array>
#include <memory>

#include "core/base/effort.hpp"
#include "core/base/folded_array.hpp"
#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// Where a bank's recipients stand on a row's prefixes.
struct Holding {
  SlotMask holders = 0;  // they hold a route from us
  SlotMask owed = 0;     // what they hold, or lack, is out of date

  [[nodiscard]] SlotMask stale() const { return holders & owed; }
  [[nodiscard]] SlotMask up_to_date() const { return holders & ~owed; }
  bool operator==(const Holding&) const = default;
};

// The one record of what a bank's recipients hold: two bits for each row, and the exceptions.
//
// Where a recipient's filter refuses some of a row's prefixes, it counts as a holder all the same,
// and those are noted by their ids. So no export policy ever splits a row.
class Holdings {
 public:
  [[gnu::always_inline]] Holding operator[](RowId row) const { return rows_[row]; }
  // The reference lasts until another row is edited.
  [[gnu::always_inline]] Holding& edit(RowId row) { return rows_.edit(row); }
  void prefetch(RowId row) const { rows_.prefetch(row); }

  // How much may stay unfolded.
  void keep_open(std::size_t for_rows, std::size_t for_refusals) {
    rows_.keep_open(for_rows);
    open_for_each_ = for_refusals / bank_size;
    refusers_.keep_open(open_for_each_);
    for (const unsigned position : SetBits{with_refusals_})
      refused_[position]->keep_open(open_for_each_);
  }
  void fold_all() { rows_.fold_all(); }
  [[nodiscard]] std::size_t folded_bytes() const {
    return rows_.folded_bytes() + refusers_.folded_bytes();
  }
  [[nodiscard]] std::size_t folded_bytes(unsigned position) const {
    return refused_[position] ? refused_[position]->folded_bytes() : 0;
  }

  // Those who have ever been refused a prefix.
  [[nodiscard]] SlotMask with_refusals() const { return with_refusals_; }
  // At least those who are refused one of these now.
  [[nodiscard]] SlotMask refusers(PrefixGroup ids) const {
    const Refusers page = refusers_[ids.page];
    return (page.prefixes & ids.prefixes) != 0 ? page.recipients : 0;
  }
  [[nodiscard]] PrefixMask refused(unsigned position, PageId page) const {
    const auto& pages = refused_[position];
    return pages ? (*pages)[page] : 0;
  }
  // Both return those of the prefixes for which that is a change.
  PrefixMask refuse(unsigned position, PrefixGroup ids) {
    if (!refused_[position]) {
      refused_[position] = std::make_unique<FoldedArray<PrefixMask>>();
      refused_[position]->keep_open(open_for_each_);
    }
    with_refusals_ |= bit(position);
    effort::spend(2);
    PrefixMask& page = refused_[position]->edit(ids.page);
    if ((ids.prefixes & ~page) != 0) {
      Refusers& all = refusers_.edit(ids.page);
      all = {all.recipients | bit(position), all.prefixes | ids.prefixes};
    }
    return ids.prefixes & ~std::exchange(page, page | ids.prefixes);
  }
  PrefixMask forget_refusals(unsigned position, PrefixGroup ids) {
    const PrefixMask found = ids.prefixes & refused(position, ids.page);
    effort::spend(1);
    if (found == 0) return 0;
    PrefixMask& page = refused_[position]->edit(ids.page);
    page &= ~found;
    if (page == 0) refusers_.set(ids.page, refusers_[ids.page].without(position));
    return found;
  }

  // In prefixes.
  [[nodiscard]] std::size_t count(unsigned position) const {
    return counts_[position] + ((last_counted_ & bit(position)) != 0 ? last_count_ : 0);
  }
  // Many rows in turn are for the same recipients.
  void add_to_counts(SlotMask recipients, std::ptrdiff_t prefixes) {
    if (recipients != last_counted_) {
      for (const unsigned position : SetBits{last_counted_}) counts_[position] += last_count_;
      last_counted_ = recipients;
      last_count_ = 0;
    }
    last_count_ += prefixes;
  }

  void remove_recipient(unsigned position) {
    rows_.transform([others = ~bit(position)](Holding row) {
      return Holding{row.holders & others, row.owed & others};
    });
    if (refused_[position])
      refusers_.transform([=](Refusers page) { return page.without(position); });
    refused_[position].reset();
    with_refusals_ &= ~bit(position);
    counts_[position] = 0;
    last_counted_ &= ~bit(position);
  }

 private:
  // Of one page, so that a row need not look at each recipient's refusals.
  struct Refusers {
    SlotMask recipients = 0;
    PrefixMask prefixes = 0;  // and some that were refused earlier

    [[nodiscard]] Refusers without(unsigned position) const {
      const SlotMask others = recipients & ~bit(position);
      return {others, others == 0 ? 0 : prefixes};
    }
    bool operator==(const Refusers&) const = default;
  };

  FoldedArray<Holding> rows_;
  std::array<std::unique_ptr<FoldedArray<PrefixMask>>, bank_size> refused_;
  FoldedArray<Refusers> refusers_;  // by page
  SlotMask with_refusals_ = 0;
  std::size_t open_for_each_ = SIZE_MAX;
  std::array<std::size_t, bank_size> counts_{};
  SlotMask last_counted_ = 0;
  std::ptrdiff_t last_count_ = 0;  // which `counts_` lacks
};

}  // namespace kestrel
