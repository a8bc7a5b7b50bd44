#pragma once

#include <algorithm>

#include "core/config/config.hpp"

// RFC 4271 compares MEDs only within one neighboring AS. That is no ordering, so routes can flap
// for ever where reflectors hide some of them (RFC 3345). In an AS with a reflector, a router
// therefore removes the MEDs of its own eBGP routes, for all of its iBGP neighbors alike. Nobody
// changes a route after that, or ranks it in a way of its own, so the routers cannot disagree,
// whichever of them know of the reflector. journal/meds.md has the reasons.

namespace kestrel {

// The router's part in that.
struct MedStance {
  bool reflects = false;
  bool compares_all = false;
  bool removes = false;

  MedStance() = default;
  MedStance(const Config& config, bool has_reflecting_neighbor)
      : reflects{std::ranges::any_of(config.neighbors, &NeighborConfig::reflector_client)},
        compares_all{config.med == MedRule::always},
        removes{config.med == MedRule::behind_reflectors && (reflects || has_reflecting_neighbor)} {
  }
};

}  // namespace kestrel
