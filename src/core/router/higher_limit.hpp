#pragma once

#include "core/router/neighbor.hpp"

namespace kestrel {

// A reload that raises a limit ends the quarantine.
inline bool has_a_higher_limit(const NeighborConfig& one, const NeighborConfig& other) {
  // None counts beyond the limit on all prefixes.
  const auto limits_of = [](const NeighborConfig& config) {
    const std::uint64_t all = prefix_limit(config);
    const auto capped = [&](auto limit) {
      return std::min<std::uint64_t>(limit.value_or(all), all);
    };
    return std::array{all, capped(config.max_origins), capped(config.max_prefixes_of.ipv4),
                      capped(config.max_prefixes_of.ipv6)};
  };
  return !std::ranges::equal(limits_of(one), limits_of(other), std::less_equal{});
}

}  // namespace kestrel
