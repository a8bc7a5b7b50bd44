#pragma once

#include <deque>
#include <span>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/ids.hpp"

namespace kestrel::control {

// When prefixes lost their last route, and when they had one again. Whether that was a gap in a
// reachable prefix shows only afterwards, so it only appends, and adds up when asked.
class GapLog {
 public:
  // The gaps of the prefixes that had a route at both ends of a span of time.
  struct Gaps {
    double prefix_seconds = 0;
    Duration longest{};
  };

  void note(PrefixGroup group, bool has_route, Instant now) {
    if (!entries_.empty()) {
      Entry& last = entries_.back();
      if (last.page == group.page && last.has_route == has_route && last.at == now) {
        last.prefixes |= group.prefixes;
        return;
      }
    }
    append({group.prefixes, now, group.page, has_route});
  }

  // While it does, the page's ids must keep their meaning.
  [[nodiscard]] bool mentions(PageId page) const {
    return page < is_mentioned_.size() && is_mentioned_[page];
  }
  // If so, it has dropped entries, and its sums would be wrong.
  [[nodiscard]] bool is_full() const { return entries_.size() == most_entries; }
  // The rising `borders` cut the time so far into spans. Gives each one's gaps, and starts afresh.
  std::vector<Gaps> take(std::span<const Instant> borders);

 private:
  struct Entry {
    PrefixMask prefixes = 0;
    Instant at;
    PageId page = 0;
    bool has_route = false;
  };
  static constexpr std::size_t most_entries = 1 << 20;

  void append(const Entry& entry);
  static void add_gaps(std::span<const Entry> of_one_page, Gaps& gaps);

  std::deque<Entry> entries_;  // in order of time
  std::vector<bool> is_mentioned_;
};

}  // namespace kestrel::control
