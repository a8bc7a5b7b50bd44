// The limits that follow from the timers of docs/output.md, and not from a promise.
#pragma once

#include <cstdlib>

#include "model/record.hpp"

namespace history {

// The defaults are what any design must keep.
struct Pacing {
  // From a withdrawal in spite of a backup until the backup is announced.
  Millis longest_gap = convergence_deadline;
  Millis longest_gap_inside = convergence_deadline;
  // For which a route over a suspect link may stay installed, while its backup is confirmed.
  Millis longest_stay = 3'000;
};

inline const bool checks_pacing = std::getenv("KESTREL_PROMISES_ONLY") == nullptr;

// The gap inside is the hold on loss and the router's lateness together.
inline const Pacing pacing =
    checks_pacing ? Pacing{.longest_gap = 10'000, .longest_gap_inside = 5'900, .longest_stay = 0}
                  : Pacing{};

}  // namespace history
