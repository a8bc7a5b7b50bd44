#pragma once

#include "sim/campaign/layout.hpp"

namespace kestrel::sim {

// Each router of the far site announces its own prefixes, nearly all with attributes of their own.
void populate_site(SimulatedExchange& net, const Layout& layout);

// Schedules a storm from now: routers run late, and the site's go one by one and come back. Returns
// when the last is back.
Instant schedule_storm(SimulatedExchange& net, const Layout& layout);

}  // namespace kestrel::sim
