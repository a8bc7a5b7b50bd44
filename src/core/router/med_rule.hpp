#pragma once

#include "core/session/negotiation.hpp"

// RFC 4271 compares MEDs only within one neighboring AS. That is no ordering, so routes can flap
// for ever where reflectors hide some of them (RFC 3345). A reflector and the Kestrels around it
// therefore compare all MEDs, and hide them from the iBGP neighbors that do not. journal/meds.md
// has the reasons.

namespace kestrel {

// The router's part in that.
struct MedStance {
  MedRule rule = MedRule::behind_reflectors;
  bool reflects = false;
  bool compares_all = false;

  MedStance() = default;
  // `is_told` if says_to_compare() holds for one of its established sessions.
  MedStance(const Config& config, bool is_told)
      : rule{config.med},
        reflects{std::ranges::any_of(config.neighbors, &NeighborConfig::reflector_client)},
        compares_all{rule == MedRule::always ||
                     (rule == MedRule::behind_reflectors && (reflects || is_told))} {}

  static bool says_to_compare(const Agreement& session) {
    return both_can(session) && (session.ours.reflects == true || session.theirs.reflects == true);
  }

  // From an iBGP neighbor. One that has not heard that we reflect cannot know that it should
  // compare. If we do not reflect, it has a session with the reflector as we have.
  [[nodiscard]] bool hides_meds(const Agreement& session) const {
    return rule == MedRule::behind_reflectors && compares_all &&
           !(reflects ? says_to_compare(session) : both_can(session));
  }

 private:
  static bool both_can(const Agreement& session) {
    return session.ours.reflects.has_value() && session.theirs.reflects.has_value();
  }
};

}  // namespace kestrel
