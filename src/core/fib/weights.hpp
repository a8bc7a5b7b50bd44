#pragma once

#include <algorithm>
#include <cmath>
#include <functional>

#include "core/wire/extended_communities.hpp"

// Weighted multipath (journal/weighted-multipath.md).

namespace kestrel {

using Bandwidths = std::vector<float>;

// One for each route, in bytes a second. Empty if any lacks it.
Bandwidths bandwidths_of(const auto& ecmp_set, const auto& offer_of) {
  Bandwidths all;
  for (const auto& route : ecmp_set) {
    const auto bandwidth = bandwidth_in(std::invoke(offer_of, route).attributes().opaque());
    if (!bandwidth) return {};
    all.push_back(*bandwidth);
  }
  return all;
}

// Empty if they are equal. They are rounded, so that about the same ratios share a group.
inline std::vector<std::uint8_t> weights_from(const Bandwidths& bandwidths) {
  constexpr long heaviest = 255;
  std::vector<std::uint8_t> weights;
  if (bandwidths.empty()) return weights;
  const float most = std::ranges::max(bandwidths);
  for (const float bandwidth : bandwidths)
    weights.push_back(std::max(1L, std::lround(bandwidth / most * heaviest)));
  if (std::ranges::min(weights) == heaviest) weights.clear();
  return weights;
}

}  // namespace kestrel
