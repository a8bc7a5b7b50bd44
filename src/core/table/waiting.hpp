#pragma once

#include <cstdint>

namespace kestrel {

// Whether the kernel forwards as a row's installed route says.
enum class Standing : std::uint8_t {
  taken,    // or there is no kernel table
  behind,   // it soon will: announcements wait
  failing,  // it has refused, or is too slow: the route is withdrawn
};

// What the announcement of an installed route waits for.
enum class HeldFor : std::uint8_t {
  nothing,
  an_answer,       // from its source
  a_loss,          // to run its course
  a_detour,        // to prove itself
  a_better_route,  // that may be on its way
};

}  // namespace kestrel
