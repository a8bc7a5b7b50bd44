#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// Each of many recipients may have had a backlog once.
void shrink_if_sparse(auto& map) {
  if (map.bucket_count() > 128 && map.size() < map.bucket_count() / 16) map.rehash(0);
}

// A bit for each prefix of the pages that have any.
class PrefixSet {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] PrefixMask in_page(PageId page) const {
    if (empty()) return 0;
    const auto found = pages_.find(page);
    return found == pages_.end() ? 0 : found->second;
  }
  void add(PrefixGroup ids) {
    if (ids.prefixes == 0) return;
    PrefixMask& prefixes = pages_[ids.page];
    size_ += count_bits(ids.prefixes & ~prefixes);
    prefixes |= ids.prefixes;
  }
  void remove(PrefixGroup ids) {
    const auto found = empty() ? pages_.end() : pages_.find(ids.page);
    if (found == pages_.end()) return;
    size_ -= count_bits(ids.prefixes & found->second);
    found->second &= ~ids.prefixes;
    if (found->second != 0) return;
    pages_.erase(found);
    shrink_if_sparse(pages_);
  }
  // Pairs of a page and its prefixes, in no order.
  [[nodiscard]] auto begin() const { return pages_.begin(); }
  [[nodiscard]] auto end() const { return pages_.end(); }

 private:
  boost::unordered_flat_map<PageId, PrefixMask> pages_;
  std::size_t size_ = 0;
};

// Such a set, whose pages take turns. Any number of changes to a prefix cost one bit.
class PrefixQueue {
 public:
  [[nodiscard]] bool empty() const { return order_.empty(); }
  [[nodiscard]] std::size_t size() const { return set_.size(); }
  [[nodiscard]] PrefixMask in_page(PageId page) const { return set_.in_page(page); }
  [[nodiscard]] const PrefixSet& set() const { return set_; }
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
