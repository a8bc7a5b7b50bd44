#pragma once

#include "sim/world/world.hpp"

namespace kestrel::sim {

enum class Weather : std::uint8_t { ordinary, stormy };

// Builds a random exchange, and hits it with random faults and churn. Then it checks convergence
// three times: with some faults left, with all mended, and with every prefix withdrawn. Throws
// BrokenPromise. Returns whether a router was seen swamped, which only stormy weather allows.
bool run_campaign(Seed seed, Weather weather = Weather::ordinary, bool is_narrated = false);

}  // namespace kestrel::sim
