#pragma once

#include "core/router/neighbor.hpp"

namespace kestrel {

// A reload that raises a limit ends the quarantine.
inline bool has_a_higher_limit(const NeighborConfig& one, const NeighborConfig& other) {
  const auto is_higher = [](auto limit, auto than) { return than && (!limit || *limit > *than); };
  return prefix_limit(one) > prefix_limit(other) || is_higher(one.max_origins, other.max_origins) ||
         is_higher(one.max_prefixes_of.ipv4, other.max_prefixes_of.ipv4) ||
         is_higher(one.max_prefixes_of.ipv6, other.max_prefixes_of.ipv6);
}

}  // namespace kestrel
