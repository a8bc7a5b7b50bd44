#pragma once

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "core/import/live_routes.hpp"

namespace kestrel {

// What `config`'s [[originate]] tables make of the host as it is. The first to name a prefix wins.
LiveRouteMap host_routes(const Config& config, const NetworkView& host);
// What each [[originate]] that lists the prefix waits for.
std::vector<std::string> conditions_for(const Config& config, const Prefix& prefix);
// Why each [[originate]] with `from` leaves out what the host has for the prefix.
std::vector<std::string> why_not_redistributed(const Config& config, const NetworkView& host,
                                               const Prefix& prefix);

}  // namespace kestrel
