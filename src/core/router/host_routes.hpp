#pragma once

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "core/import/live_routes.hpp"

namespace kestrel {

// What `config`'s [[originate]] tables make of the host as it is.
struct HostFindings {
  LiveRouteMap routes;  // of the tables that ask for nothing else. The first to name a prefix wins
  std::set<std::size_t> without_witness;  // the other tables whose `while_host_has` fails
};
HostFindings host_routes(const Config& config, const NetworkView& host);
// What a table that lists the prefix asks of the host.
std::string condition_of_host(const Origination& rule, const Prefix& prefix);
// Why each [[originate]] with `from` leaves out what the host has for the prefix.
std::vector<std::string> why_not_redistributed(const Config& config, const NetworkView& host,
                                               const Prefix& prefix);

}  // namespace kestrel
