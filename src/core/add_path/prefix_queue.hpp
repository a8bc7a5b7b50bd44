#pragma once

#include <deque>
#include <vector>

#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// A bit for each prefix.
class PrefixSet {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] PrefixMask in_page(PageId page) const {
    return page < pages_.size() ? pages_[page] : 0;
  }
  void add(PrefixGroup ids) {
    if (ids.page >= pages_.size()) pages_.resize(ids.page + 1);
    size_ += count_bits(ids.prefixes & ~pages_[ids.page]);
    pages_[ids.page] |= ids.prefixes;
  }
  void remove(PrefixGroup ids) {
    ids.prefixes &= in_page(ids.page);
    if (ids.prefixes == 0) return;
    size_ -= count_bits(ids.prefixes);
    pages_[ids.page] &= ~ids.prefixes;
  }

 private:
  std::vector<PrefixMask> pages_;
  std::size_t size_ = 0;
};

// Such a set, whose pages take turns. Any number of changes to a prefix cost one bit.
class PrefixQueue {
 public:
  [[nodiscard]] bool empty() const { return order_.empty(); }
  [[nodiscard]] std::size_t size() const { return set_.size(); }
  [[nodiscard]] PrefixMask in_page(PageId page) const { return set_.in_page(page); }
  void add(PrefixGroup ids) {
    if (ids.prefixes == 0) return;
    if (!listed_.has(ids.page)) order_.push_back(ids.page);
    listed_.add(ids.page);
    set_.add(ids);
  }
  [[nodiscard]] PrefixGroup front() const { return {order_.front(), in_page(order_.front())}; }
  // A page that this empties keeps its place until it comes to the front.
  void remove(PrefixGroup ids) {
    set_.remove(ids);
    for (; !order_.empty() && in_page(order_.front()) == 0; order_.pop_front()) {
      listed_.remove(order_.front());
      if (before_mark_ != 0) --before_mark_;
    }
  }
  // A mark behind the pages that it has now.
  void set_mark() { before_mark_ = order_.size(); }
  [[nodiscard]] bool has_passed_mark() const { return before_mark_ == 0; }

 private:
  PrefixSet set_;
  std::deque<PageId> order_;
  RowSet listed_;  // the same pages
  std::size_t before_mark_ = 0;
};

}  // namespace kestrel
