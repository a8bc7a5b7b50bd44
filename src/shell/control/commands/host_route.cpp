#include "shell/control/commands/host_route.hpp"

#include <fmt/format.h>

namespace kestrel::control {

std::optional<HostRoute> host_route_ahead(const Router& router, const Prefix& target,
                                          const std::optional<Prefix>& ours) {
  const NetworkView* host = router.host_view();
  const std::optional<FibConfig>& fib = router.config().fib;
  if (!fib || host == nullptr) return std::nullopt;
  const auto is_ahead = [&, &place = *fib](const auto& route) {
    if (!ours) return route.forwards || host->is_main_or_own(route.table);
    if (route.table != place.table)
      return host->turn_of(route, target) == NetworkView::Turn::earlier;
    return route.prefix == *ours ? route.metric < place.metric_for(target.family())
                                 : route.prefix.length() > ours->length();
  };
  if (const auto way = host->route_over(target, Defaults::used)) {
    if (!is_ahead(OtherRoute{way->prefix, way->table, way->metric})) return std::nullopt;
    const Address& gateway = way->gateway.address;
    const std::string link = host->name_of(way->gateway.interface);
    return HostRoute{way->prefix, true,
                     gateway.is_unspecified()
                         ? fmt::format("leads onto {}", link)
                         : fmt::format("leads to {} on {}", to_string(gateway), link)};
  }
  std::optional<HostRoute> dead_end;
  for (const OtherRoute& route : host->routes()) {
    const bool drops = !route.forwards && !route.is_local && !route.throws;
    if (drops && route.table != local_table && route.prefix.contains(target) && is_ahead(route) &&
        (!dead_end || dead_end->prefix.contains(route.prefix))) {
      dead_end = HostRoute{route.prefix, false, "drops it"};
    }
  }
  return dead_end;
}

bool is_passed_over(const Router& router, const Prefix& prefix) {
  const std::optional<HostRoute> ahead = host_route_ahead(router, prefix, prefix);
  return ahead && ahead->forwards;
}

}  // namespace kestrel::control
