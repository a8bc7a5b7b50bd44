#pragma once

#include <gmock/gmock.h>

#include "lab/scenario/conditions.hpp"

namespace kestrel::lab {

//   north (1) ---- south (2)      The top two are peers, and sell transit to
//      |   \        /             those below them. North has two routers.
//   farm (4) shop (3)
inline ScenarioText small_exchange(std::string events = "") {
  return {.routers = "north1 1\nnorth2 1\nsouth 2\nshop 3\nfarm 4\n",
          .sessions =
              "north1 north2 internal\nnorth1 south peer\nnorth2 shop provider-of\n"
              "south shop provider-of\nnorth1 farm provider-of\n",
          .prefixes = "10.3.0.0/16 3\n10.4.0.0/16 4 4:1\n2001:db8::1/128 2\n",
          .events = std::move(events)};
}

inline constexpr RouterIndex north1 = 0;
inline constexpr RouterIndex north2 = 1;
inline constexpr RouterIndex south = 2;
inline constexpr RouterIndex shop = 3;
inline constexpr RouterIndex farm = 4;

inline Conditions after_all_events(const Scenario& scenario) {
  Conditions conditions{scenario};
  for (const Event& event : scenario.events) conditions.apply(event);
  return conditions;
}

}  // namespace kestrel::lab
