#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "table/ids.hpp"

namespace kestrel {

// Which recipients may have work of one kind in each page, so that one change does not cost a scan
// of the table. It may name too many, never too few.
class PendingPages {
 public:
  void mark(PageId page, SlotMask recipients) {
    if (recipients == 0) return;
    if (page >= pages_.size()) {
      groups_.resize(page / group_size + 1);
      pages_.resize(groups_.size() * group_size);
    }
    pages_[page] |= recipients;
    groups_[page / group_size] |= recipients;
    any_ |= recipients;
  }

  [[nodiscard]] SlotMask any() const { return any_; }

  // Goes once round the pages marked for any of `recipients`, from about `cursor`, for as long as
  // `may_go_on()`. `visit(page)` returns those that still have work there. False if it stopped
  // early.
  template <typename Visit, typename MayGoOn>
  bool scan(SlotMask recipients, PageId& cursor, const Visit& visit, const MayGoOn& may_go_on) {
    const std::size_t count = groups_.size();
    std::size_t left = count;
    for (std::size_t group = cursor; left > 0; --left, ++group) {
      if (group >= count) group = 0;
      if ((groups_[group] & recipients) == 0) continue;
      if (!may_go_on()) {
        cursor = static_cast<PageId>(group);
        break;
      }
      SlotMask remaining = 0;
      for (auto page = static_cast<PageId>(group * group_size); page < (group + 1) * group_size;
           ++page) {
        if ((pages_[page] & recipients) != 0) {
          pages_[page] = (pages_[page] & ~recipients) | visit(page);
        }
        remaining |= pages_[page];
      }
      groups_[group] = remaining;
    }
    any_ = std::reduce(groups_.begin(), groups_.end(), SlotMask{0}, std::bit_or{});
    return left == 0;
  }

 private:
  static constexpr std::size_t group_size = 64;

  std::vector<SlotMask> pages_;
  std::vector<SlotMask> groups_;
  SlotMask any_ = 0;
};

}  // namespace kestrel
