#pragma once

#include "core/selection/choice.hpp"

namespace kestrel {

// Whether the kernel would send its packets to a next hop.
inline bool is_forwardable(Route route) {
  return !route.is_own() && !route.discards() && !route.is_served();
}

inline std::optional<Route> forwardable_backup(const Choice& choice, unsigned most_paths) {
  const std::optional<Route> backup = choice.backup(most_paths);
  return backup && is_forwardable(*backup) ? backup : std::nullopt;
}

}  // namespace kestrel
