#pragma once

#include <optional>

#include "core/base/time.hpp"
#include "sim/model/blueprint.hpp"

// What the PacingMonitor keeps in a transcript. No check of a promise reads it.

namespace kestrel::sim {

// The route still works, but has yielded to a mutual backup.
struct DetourNote {
  Instant began;
  bool may_ask = false;      // the backup's source, in place of a timer
  Asn doubted{};             // the AS whose link is in doubt, if that is the cause
  bool may_be_over = false;  // a route in a catalog has won since the router was last idle
};

struct RoutePacing {
  bool is_cut_off = false;  // it was right until its session ended
  Instant asked_again_at;   // when the first request for a refresh was read
  std::optional<DetourNote> detour;
};

struct StreamPacing {
  Instant asked_at;  // the last ASK
  Instant late_at;   // the last turn for which its router was late
};

}  // namespace kestrel::sim
