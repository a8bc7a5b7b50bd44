#include "lab/forwarding/kernel_check.hpp"

#include <fmt/format.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include "core/config/config.hpp"
#include "lab/forwarding/cabling.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel::lab {
namespace {

// The neighbor to which each nexthop object sends. A group sends to its first member.
std::map<NexthopId, RouterIndex> read_nexthops(kernel::Netlink& netlink,
                                               const Conditions& conditions, RouterIndex router,
                                               Findings& findings) {
  const Scenario& scenario = conditions.scenario();
  std::map<NexthopId, RouterIndex> neighbors;
  std::map<NexthopId, NexthopId> groups;
  netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), [&](const nlmsghdr& message) {
    const kernel::NexthopMessage read = kernel::read_nexthop(message);
    if (!read.nexthop.members.empty()) groups[read.id] = read.nexthop.members.front();
    for (const Link& link : scenario.routers[router].links) {
      if (CableEnd{scenario, link.session, router}.interface() != read.nexthop.gateway.interface)
        continue;
      neighbors[read.id] = link.neighbor;
      if (conditions.is_usable(link.session)) continue;
      findings.note(
          Flaw::wrong_kernel_route,
          fmt::format("{} keeps a nexthop over the lost session {}", scenario.routers[router].name,
                      scenario.session_name(link.session)));
    }
  });
  for (const auto& [group, first] : groups) neighbors[group] = neighbors[first];
  return neighbors;
}

}  // namespace

Findings check_kernel(const Oracle& oracle, const Destinations& destinations, RouterIndex router) {
  const Scenario& scenario = oracle.conditions().scenario();
  Findings findings;
  const auto compare = [&](const Prefix& prefix, RouterIndex found, RouterIndex expected) {
    const auto describe = [&](RouterIndex next) {
      return next == Oracle::no_route ? "no route" : "a route to " + scenario.routers[next].name;
    };
    if (found == expected) return;
    findings.add(Flaw::wrong_kernel_route, [&] {
      return fmt::format("{}'s kernel has {} for {}, and should have {}",
                         scenario.routers[router].name, describe(found), to_string(prefix),
                         describe(expected));
    });
  };

  kernel::Netlink netlink;
  std::map<NexthopId, RouterIndex> neighbors =
      read_nexthops(netlink, oracle.conditions(), router, findings);
  std::vector found(scenario.prefixes.size(), Oracle::no_route);
  netlink.dump(RTM_GETROUTE, sizeof(rtmsg), [&](const nlmsghdr& message) {
    const auto read = kernel::read_route(message);
    if (!read || read->route.protocol != FibConfig{}.protocol) return;
    const RouterIndex next = read->route.forwards ? neighbors[read->route.nexthop] : router;
    const auto prefix = destinations.find(read->route.prefix);
    if (prefix && found[*prefix] == Oracle::no_route) {
      found[*prefix] = next;
    } else {
      compare(read->route.prefix, next, Oracle::no_route);
    }
  });
  for (PrefixIndex prefix = 0; prefix < found.size(); ++prefix) {
    const RouterIndex next = oracle.next_hop(oracle.class_of(prefix), router);
    const bool is_own_default =
        next == router && oracle.sources(oracle.class_of(prefix)).front().is_own_default;
    const bool is_left_out = is_own_default ||
                             destinations.is_delivered_by_a_wider(oracle, router, prefix) ||
                             destinations.is_in_a_customers_route(oracle, router, prefix);
    compare(scenario.prefixes[prefix], found[prefix], is_left_out ? Oracle::no_route : next);
  }
  return findings;
}

}  // namespace kestrel::lab
