#pragma once

#include <algorithm>

#include "core/config/config.hpp"
#include "core/session/negotiation.hpp"

// RFC 4271 compares MEDs only within one neighboring AS. That is no ordering, so routes can flap
// for ever where reflectors hide some of them (RFC 3345). In an AS with a reflector, a router
// therefore removes the MEDs of its own eBGP routes, for all of its iBGP neighbors alike. Nobody
// changes a route after that, or ranks it in a way of its own, so the routers cannot disagree,
// whichever of them know of the reflector. journal/meds.md has the reasons.
//
// A reflector of version 0.3.1 has all Kestrels around it compare all MEDs instead. They cannot be
// told otherwise, so we do the same for as long as we have a session with one.

namespace kestrel {

// What a router has sessions with. The last of them counts.
enum class Reflector : std::uint8_t { none, current, old };

inline Reflector reflector_kind(const Agreement& session, bool says_that_it_reflects) {
  if (session.theirs.is_old_reflector && session.ours.reflects.has_value()) return Reflector::old;
  return says_that_it_reflects ? Reflector::current : Reflector::none;
}

// The router's part in that.
struct MedStance {
  bool reflects = false;
  bool compares_all = false;
  bool removes = false;

  MedStance() = default;
  MedStance(const Config& config, Reflector neighbor)
      : reflects{std::ranges::any_of(config.neighbors, &NeighborConfig::reflector_client)},
        compares_all{config.med == MedRule::always ||
                     (config.med == MedRule::behind_reflectors && neighbor == Reflector::old)},
        removes{config.med == MedRule::behind_reflectors && !compares_all &&
                (reflects || neighbor != Reflector::none)} {}
};

}  // namespace kestrel
