#pragma once

#include "sim/world/world.hpp"

namespace kestrel::sim {

// Builds a random exchange, and hits it with random faults and churn. Then it checks convergence
// three times: with some faults left, with all mended, and with every prefix withdrawn. Throws
// BrokenPromise.
void run_campaign(Seed seed, bool is_narrated = false);

}  // namespace kestrel::sim
