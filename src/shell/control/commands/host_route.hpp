#pragma once

#include "core/router/router.hpp"

// The kernel's routes that are not Kestrel's, where they take traffic from those that are.

namespace kestrel::control {

struct HostRoute {
  Prefix prefix;
  bool forwards = true;
  std::string effect;  // such as "leads to 10.0.0.9 on eth0"
};

// The route that Linux uses for all of `target`, in place of our route for the prefix `ours`.
// Nothing without [fib].
std::optional<HostRoute> host_route_ahead(const Router& router, const Prefix& target,
                                          const std::optional<Prefix>& ours);
// Whether such a route forwards the traffic of our route for this prefix.
bool is_passed_over(const Router& router, const Prefix& prefix);

}  // namespace kestrel::control
