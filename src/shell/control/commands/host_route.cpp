#include "shell/control/commands/host_route.hpp"

#include <fmt/format.h>

#include <system_error>

#include "core/fib/prefix_extents.hpp"
#include "shell/netlink/route_query.hpp"
#include "shell/netlink/writer.hpp"

namespace kestrel::control {
namespace {

// Linux takes only an address, for which it may have a longer route. It names none that drops.
std::optional<OtherRoute> ask_linux(const Prefix& target) try {
  kernel::Netlink netlink;
  for (const std::uint8_t filling : {0x55, 0xaa}) {
    const Address probe = address_within(target, filling);
    if (!probe.is_routable()) continue;
    const auto paths = kernel::route_picked_for(netlink, probe);
    const auto path = std::ranges::find(paths, false, &OtherRoute::is_dead);
    if (path != paths.end() && path->prefix.contains(target)) return *path;
  }
  return std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;  // no descriptor is free
}

HostRoute forwarding(const NetworkView& host, const Prefix& prefix, const Gateway& gateway) {
  const std::string link = host.name_of(gateway.interface);
  return {prefix, true,
          gateway.address.is_unspecified()
              ? fmt::format("leads onto {}", link)
              : fmt::format("leads to {} on {}", to_string(gateway.address), link)};
}

std::uint32_t metric_of(const Router& router, const FibConfig& fib, const Prefix& ours) {
  const auto choice = router.selection().find(ours);
  const std::optional<Route> route = choice ? choice->forwarded() : std::nullopt;
  return route && route->is_own() ? kernel::unreachable_metric : fib.metric_for(ours.family());
}

std::optional<HostRoute> predict(const Router& router, const NetworkView& host,
                                 const FibConfig& place, const Prefix& target,
                                 const std::optional<Prefix>& ours) {
  const auto is_ahead = [&](const auto& route) {
    if (!ours) return route.forwards || host.is_main_or_own(route.table);
    if (route.table != place.table)
      return host.turn_of(route, target) == NetworkView::Turn::earlier;
    return route.prefix == *ours ? route.metric < metric_of(router, place, *ours)
                                 : route.prefix.length() > ours->length();
  };
  if (const auto way = host.route_over(target, Defaults::used)) {
    if (!is_ahead(OtherRoute{way->prefix, way->table, way->metric})) return std::nullopt;
    return forwarding(host, way->prefix, way->gateway);
  }
  std::optional<HostRoute> dead_end;
  for (const OtherRoute& route : host.routes()) {
    const bool drops = !route.forwards && !route.is_local && !route.throws;
    if (drops && route.table != local_table && route.prefix.contains(target) && is_ahead(route) &&
        (!dead_end || dead_end->prefix.contains(route.prefix))) {
      dead_end = HostRoute{route.prefix, false, "drops it"};
    }
  }
  return dead_end;
}

}  // namespace

std::optional<HostRoute> host_route_ahead(const Router& router, const Prefix& target,
                                          const std::optional<Prefix>& ours) {
  const NetworkView* host = router.host_view();
  const std::optional<FibConfig>& fib = router.config().fib;
  if (!fib || host == nullptr) return std::nullopt;
  // Until ours is written, Linux cannot tell which will win.
  const bool is_written =
      !ours || (router.kernel() != nullptr && router.kernel()->has_caught_up(*ours));
  const std::optional<OtherRoute> picked = is_written ? ask_linux(target) : std::nullopt;
  if (!picked) return predict(router, *host, *fib, target, ours);
  if (picked->is_local) return HostRoute{picked->prefix, true, "leads to the host itself"};
  // It answers for a packet of the host's own, which a rule may keep from our table.
  if (fib->table != main_table && picked->table != fib->table && picked->prefix != ours)
    return predict(router, *host, *fib, target, ours);
  if (!kernel::is_ours(*picked, *fib))
    return forwarding(*host, picked->prefix, host->live_gateway(*picked).value_or(picked->gateway));
  const bool is_exemption = picked->metric == kernel::auxiliary_metric &&
                            picked->nexthop == no_nexthop &&
                            picked->prefix == Prefix::host(target.address());
  return is_exemption ? predict(router, *host, *fib, target, std::nullopt) : std::nullopt;
}

bool is_passed_over(const Router& router, const Prefix& prefix) {
  const std::optional<HostRoute> ahead = host_route_ahead(router, prefix, prefix);
  return ahead && ahead->forwards;
}

}  // namespace kestrel::control
