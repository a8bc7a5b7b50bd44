#pragma once

#include <vector>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// The host of each router. A member's routers stay together, and hosts get similar loads.
std::vector<HostIndex> place_routers(const Scenario& scenario, std::size_t hosts);

}  // namespace kestrel::lab
