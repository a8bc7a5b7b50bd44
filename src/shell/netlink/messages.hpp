#pragma once

#include <libmnl/libmnl.h>

#include <optional>
#include <vector>

#include "core/fib/network_view.hpp"

// Reads rtnetlink messages. Nothing comes back for the kinds that do not concern us.

namespace kestrel::kernel {

struct RouteMessage {
  OtherRoute route;  // without a gateway
  std::uint8_t type_of_service = 0;
  std::optional<Duration> time_left;  // below 0 until Linux has collected it
};

struct NexthopMessage {
  NexthopId id{};
  std::uint8_t protocol = 0;
  OtherNexthop nexthop;
  std::vector<unsigned> weights{};  // of a group's members
};

struct ForwardingSetting {
  Family family{};
  unsigned interface = 0;     // or NetworkView::all_links
  std::optional<bool> is_on;  // unless the message is about another setting
};

// `ignore_routes_with_linkdown`.
struct LinkdownSetting {
  Family family{};
  unsigned interface = 0;  // or NetworkView::all_links
  bool is_on = false;
};

struct RpFilterSetting {
  unsigned interface = 0;  // or NetworkView::all_links
  RpFilter mode{};
};

std::optional<Interface> read_link(const nlmsghdr& message);
std::optional<LinkAddress> read_address(const nlmsghdr& message);
// Whether another host turned out to have that IPv6 address. Linux goes on listing it.
bool is_duplicate_address(const nlmsghdr& message);
// The link from which ::1 or an IPv6 link-local address has gone, or 0.
unsigned link_losing_ipv6(const nlmsghdr& message);
std::optional<RouteMessage> read_route(const nlmsghdr& message);
// `route` once for each of its paths.
std::vector<OtherRoute> read_paths(const nlmsghdr& message, const OtherRoute& route);
std::optional<RoutingRule> read_rule(const nlmsghdr& message);
// Only if it picks that table.
std::optional<CallersRule> read_callers_rule(const nlmsghdr& message, std::uint32_t table);
std::optional<LinkdownSetting> read_linkdown_setting(const nlmsghdr& message);
std::optional<RpFilterSetting> read_rp_filter(const nlmsghdr& message);
std::optional<ForwardingSetting> read_forwarding(const nlmsghdr& message);
// One that has just failed to answer ARP or NDP.
std::optional<Gateway> read_unreachable_gateway(const nlmsghdr& message);
NexthopMessage read_nexthop(const nlmsghdr& message);
NexthopId read_bucket_owner(const nlmsghdr& message);

}  // namespace kestrel::kernel
