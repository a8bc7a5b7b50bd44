#pragma once

#include "core/table/offer.hpp"

namespace kestrel {

// What a limit on a neighbor's origin ASes counts.
struct OriginTally {
  // Above any limit, so a count need go no further.
  static constexpr std::size_t ceiling = 10'000;

  // Only routes that could go to a provider, were they accepted.
  static bool counts(Assessment assessment) {
    return assessment.reach == Reach::everyone && assessment.rejection != Rejection::route_leak;
  }
};

}  // namespace kestrel
