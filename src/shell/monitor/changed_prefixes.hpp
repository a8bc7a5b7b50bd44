#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "core/table/ids.hpp"

namespace kestrel::monitor {

// The prefixes that a reader has yet to hear about, oldest page first. It is told their state when
// it gets to them, so any number of changes to a prefix cost one bit.
class ChangedPrefixes {
 public:
  // Returns whether the page is new here.
  bool mark(PrefixGroup group) {
    PrefixMask& marked = masks_[group.page];
    const bool is_new = marked == 0;
    if (is_new) order_.push_back(group.page);
    marked |= group.prefixes;
    return is_new;
  }
  PrefixGroup take() {
    const PrefixGroup group{order_.front(), in_page(order_.front())};
    order_.pop_front();
    masks_.erase(group.page);
    return group;
  }

  [[nodiscard]] bool empty() const { return order_.empty(); }
  [[nodiscard]] std::size_t size() const { return order_.size(); }  // in pages
  [[nodiscard]] PrefixMask in_page(PageId page) const {
    const auto found = masks_.find(page);
    return found == masks_.end() ? 0 : found->second;
  }

 private:
  boost::unordered_flat_map<PageId, PrefixMask> masks_;
  std::deque<PageId> order_;
};

}  // namespace kestrel::monitor
