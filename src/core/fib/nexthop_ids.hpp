#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "core/config/config.hpp"
#include "core/fib/requests.hpp"

namespace kestrel {

// Nexthop objects belong to no table, so daemons on one host tell theirs apart by ranges of ids,
// far from those that people and the kernel pick.
struct NexthopRange {
  static constexpr std::uint32_t count = 1000;
  static constexpr std::uint32_t size = 1'000'000;
  static constexpr std::uint32_t lowest_id = 1'000'000'000;

  static NexthopRange usual_for(const FibConfig& config) {
    return {(config.table + 31 * config.protocol) % count};
  }
  // Ids outside all of them give numbers from `count` up.
  static NexthopRange of(NexthopId id) { return {(std::to_underlying(id) - lowest_id) / size}; }
  [[nodiscard]] NexthopRange next() const { return {(number + 1) % count}; }
  [[nodiscard]] std::uint32_t first_id() const { return lowest_id + number * size; }
  // Linux's listing may skip IPv6 routes. So runs use two sets of IPv6 objects in turn, and a route
  // of the last run that was not listed goes with its object.
  [[nodiscard]] DeadEndIds dead_ends(bool is_second_set = false) const {
    const std::uint32_t end = first_id() + size;
    const std::uint32_t ipv6 = end - (is_second_set ? 5 : 2);
    return {NexthopId{end - 3}, NexthopId{ipv6}, NexthopId{ipv6 + 1}};
  }
  [[nodiscard]] bool is_dead_end(NexthopId id) const {
    return id >= std::ranges::min(dead_ends(true)) && of(id) == *this;
  }

  auto operator<=>(const NexthopRange&) const = default;

  std::uint32_t number = 0;
};

// Goes round a range, so that an id is reused only long after it was given back.
class NexthopIds {
 public:
  explicit NexthopIds(NexthopRange range) : first_{range.first_id()}, next_{first_} {
    for (const bool is_second_set : {false, true}) {
      for (const NexthopId id : range.dead_ends(is_second_set)) taken_.insert(id);
    }
  }

  NexthopId take() {
    while (true) {
      // Only a range that is half full spills into the next.
      if (next_ - first_ >= NexthopRange::size && taken_.size() < NexthopRange::size / 2)
        next_ = first_;
      if (const NexthopId id{next_++}; taken_.insert(id).second) return id;
    }
  }
  void reserve(NexthopId id) { taken_.insert(id); }
  void give_back(NexthopId id) { taken_.erase(id); }

 private:
  std::uint32_t first_;
  std::uint32_t next_;
  std::set<NexthopId> taken_;
};

}  // namespace kestrel
