#include "shell/control/commands/own_blackhole.hpp"

#include "core/fib/own_links.hpp"
#include "shell/control/commands/host_route.hpp"
#include "shell/control/commands/owed_route.hpp"

namespace kestrel::control {

HostForwarding host_forwarding(const Router& router, const Prefix& prefix) {
  const NetworkView* host = router.host_view();
  if (!router.config().fib || host == nullptr) {
    return {true, "without [fib], this host's routes still forward it as before"};
  }
  const bool is_own_address = std::ranges::any_of(host->addresses(), [&](const LinkAddress& own) {
    return prefix.contains(Prefix::host(own.local));
  });
  if (is_own_address) return {true, "this host has the address, and still takes its traffic"};
  OwnLinks::Neighbors neighbors;
  for (const auto& neighbor : router.neighbors()) {
    neighbors.known.push_back({neighbor->config().session.address});
  }
  // Our unreachable route beats a covering one, but is never put on a connected link.
  const bool has_route = is_passed_over(router, prefix) ||
                         OwnLinks{*host, neighbors, *router.config().fib}.contain(prefix) ||
                         std::ranges::any_of(host->routes(), [&](const OtherRoute& route) {
                           return prefix.contains(route.prefix) && host->is_live(route);
                         });
  if (has_route) return {true, "a route of this host still forwards it"};
  return {false, "no route of this host forwards it"};
}

std::vector<std::string> recipients_of(const Router& router, const Prefix& prefix) {
  std::vector<std::string> names;
  const auto choice = router.selection().find(prefix);
  if (!choice) return names;
  const PrefixId id = router.selection().prefixes().find(prefix);
  ExportedRoute scratch;
  for (const auto& neighbor : router.neighbors()) {
    if (owed_route(router.output(), *choice, id, neighbor->slot(), scratch).route) {
      names.push_back(neighbor->config().name);
    }
  }
  return names;
}

}  // namespace kestrel::control
