#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "core/table/table.hpp"

namespace kestrel {

// Which recipients may have work of one kind in each page, so that one change does not cost a scan
// of the table. It may name too many, never too few.
class PendingPages {
 public:
  void mark(PageId page, SlotMask recipients) {
    if (recipients == 0) return;
    if (page >= pages_.size()) {
      groups_.resize(page / group_size + 1);
      pages_.grow_to(groups_.size() * group_size);
    }
    pages_[page] |= recipients;
    groups_[page / group_size] |= recipients;
    any_ |= recipients;
  }

  [[nodiscard]] SlotMask any() const { return any_; }
  // For a page that scan() visits.
  [[nodiscard]] SlotMask in(PageId page) const { return pages_[page]; }

  // Where a pass over the pages began, and how far it has come.
  struct Lap {
    std::uint32_t start = 0;
    std::uint32_t done = 0;
  };
  // One from the first page, that has come about as far as this.
  static Lap come_to(PageId page) {
    return {.done = static_cast<std::uint32_t>(page / group_size)};
  }
  // A lap that begins where this one has come to.
  [[nodiscard]] Lap after(Lap lap) const { return {.start = group_at(lap)}; }

  // Goes on round the pages marked for any of `recipients`, for as long as `may_go_on()`.
  // `visit(page)` returns those that still have work there. True once the lap is complete.
  template <typename Visit, typename MayGoOn>
  bool scan(const Table& table, SlotMask recipients, Lap& lap, const Visit& visit,
            const MayGoOn& may_go_on) {
    for (; lap.done < groups_.size(); ++lap.done) {
      const std::size_t group = group_at(lap);
      if ((groups_[group] & recipients) == 0) continue;
      if (!may_go_on()) break;
      scan_group(table, recipients, group, visit);
    }
    any_ = std::reduce(groups_.begin(), groups_.end(), SlotMask{0}, std::bit_or{});
    return lap.done == groups_.size();
  }

 private:
  static constexpr std::size_t group_size = 64;

  template <typename Visit>
  void scan_group(const Table& table, SlotMask recipients, std::size_t group, const Visit& visit) {
    const std::span marks{&pages_[group * group_size], group_size};
    std::array<PageId, group_size> marked{};
    std::size_t count = 0;
    for (std::size_t at = 0; at < group_size; ++at) {
      marked[count] = static_cast<PageId>(group * group_size + at);
      count += (marks[at] & recipients) != 0 ? 1 : 0;
    }
    for_each_dirty_page(table, std::span{marked}.first(count), [&](PageId page) {
      const SlotMask left = visit(page);
      pages_[page] = (pages_[page] & ~recipients) | left;
    });
    groups_[group] = std::reduce(marks.begin(), marks.end(), SlotMask{0}, std::bit_or{});
  }

  [[nodiscard]] std::uint32_t group_at(Lap lap) const {
    const std::size_t group = lap.start + lap.done;
    return static_cast<std::uint32_t>(group < groups_.size() ? group : group - groups_.size());
  }

  ZeroedArray<SlotMask> pages_;
  std::vector<SlotMask> groups_;
  SlotMask any_ = 0;
};

}  // namespace kestrel
