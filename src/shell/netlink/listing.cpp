#include "shell/netlink/listing.hpp"

#include <linux/fib_rules.h>
#include <linux/netconf.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <fstream>
#include <system_error>

#include "shell/netlink/messages.hpp"
#include "shell/netlink/vrf.hpp"
#include "shell/netlink/writer.hpp"

namespace kestrel::kernel {
namespace {

constexpr Duration wait_for_renewal = Seconds{3};  // of a route that has expired
constexpr Duration tick = Milliseconds{50};        // at least one of the kernel's clock

NetworkView::Place place_of(const nlmsghdr& message, Family family) {
  using enum NetworkView::Place;
  const unsigned flags = message.nlmsg_flags;
  if ((flags & NLM_F_REPLACE) != 0) return instead;
  if ((flags & NLM_F_EXCL) != 0) return alone;
  const bool is_prepended = (flags & (NLM_F_CREATE | NLM_F_APPEND)) == NLM_F_CREATE;
  return is_prepended && family == Family::ipv4 ? first : last;
}

// Every link has fe80::/64 and ff00::/8, and no next hop is looked up in them.
bool is_on_every_link(const Prefix& prefix) {
  const Address& first = prefix.address();
  return first.is_link_local() || (first.family() == Family::ipv6 && first.is_multicast());
}

Instant when_to_list_again(Duration time_left) {
  return Clock::now() + (time_left < Duration{} ? wait_for_renewal : time_left + tick);
}

std::optional<Prefix> record_route(NetworkView& view, const nlmsghdr& message,
                                   const FibConfig& fib) {
  std::optional<RouteMessage> read = read_route(message);
  if (!read || is_ours(read->route, fib) || read->type_of_service != 0 ||
      !view.reads_table(read->route.table) || is_on_every_link(read->route.prefix)) {
    return {};
  }
  const std::optional<std::uint32_t> table = table_in_own_vrf(read->route, fib);
  if (!table) return {};
  read->route.table = *table;
  const Prefix& prefix = read->route.prefix;
  std::vector<OtherRoute> paths = read_paths(message, read->route);
  // Each path has a time of its own, and Linux tells the first one's.
  if (read->time_left && message.nlmsg_type == RTM_NEWROUTE) {
    paths.front().is_dead |= *read->time_left < Duration{};
    view.note_lifetime(read->route.protocol);
    view.note_expiry(when_to_list_again(*read->time_left));
  }
  const bool is_clear = message.nlmsg_type == RTM_NEWROUTE
                            ? view.add_route(paths, place_of(message, prefix.family()))
                            : view.remove_route(paths);
  return !is_clear && read->route.table != local_table ? std::optional{prefix} : std::nullopt;
}

bool list_links_into(NetworkView& view, Netlink& netlink) {
  const MessageHandler keep = [&](const nlmsghdr& message) { record(view, message, {}); };
  return netlink.dump(RTM_GETLINK, sizeof(ifinfomsg), keep) &&
         netlink.dump(RTM_GETADDR, sizeof(ifaddrmsg), keep);
}

bool list_rules_into(NetworkView& view, Netlink& netlink) {
  if (own_vrf() != 0) return true;  // its packets go by its table
  return list_rules(netlink, [&](const nlmsghdr& message) {
    if (const std::optional<RoutingRule> rule = read_rule(message)) view.add_rule(*rule);
  });
}

// Linux 6.17 has this setting. It reports that it has changed, but not its value.
void look_up_forced_forwarding(NetworkView& view, unsigned link) {
  std::ifstream file{"/proc/sys/net/ipv6/conf/" + view.name_of(link) + "/force_forwarding"};
  if (file && link != loopback_index) view.forwarding().set(Family::ipv6, link, file.get() == '1');
}

// For IPv4, each link's switch decides on the packets that come by it, and `ip_forward` only sets
// them all. For IPv6 the one for all links decides, unless a link's is forced.
void record_forwarding(NetworkView& view, const ForwardingSetting& setting) {
  if (setting.family == Family::ipv6 && setting.interface != NetworkView::all_links) {
    look_up_forced_forwarding(view, setting.interface);
  } else if (setting.is_on && setting.interface != loopback_index) {
    view.forwarding().set(setting.family, setting.interface, *setting.is_on);
  }
}

void record_settings(NetworkView& view, const nlmsghdr& message) {
  if (const std::optional<LinkdownSetting> setting = read_linkdown_setting(message))
    view.set_skips_dead_routes(setting->family, setting->interface, setting->is_on);
  if (const std::optional<RpFilterSetting> setting = read_rp_filter(message))
    view.set_rp_filter(setting->interface, setting->mode);
  if (const std::optional<ForwardingSetting> setting = read_forwarding(message))
    record_forwarding(view, *setting);
}

}  // namespace

bool list_rules(Netlink& netlink, const MessageHandler& handler) {
  try {
    return netlink.dump(RTM_GETRULE, sizeof(fib_rule_hdr), handler);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_supported) throw;
    return true;  // the kernel was built without them
  }
}

std::optional<Prefix> record(NetworkView& view, const nlmsghdr& message,
                             const std::optional<FibConfig>& fib) {
  const unsigned type = message.nlmsg_type;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) {
    const std::optional<Interface> link = read_link(message);
    if (link) type == RTM_NEWLINK ? view.set_link(*link) : view.remove_link(link->index);
    if (link && fib && type == RTM_NEWLINK) look_up_forced_forwarding(view, link->index);
  } else if (type == RTM_NEWADDR || type == RTM_DELADDR) {
    const std::optional<LinkAddress> address = read_address(message);
    const bool is_held = type == RTM_NEWADDR && !is_duplicate_address(message);
    if (address && is_in_own_vrf(view, address->interface))
      is_held ? view.add_address(*address) : view.remove_address(*address);
  } else if (type == RTM_NEWNEXTHOP || type == RTM_DELNEXTHOP) {
    const NexthopMessage read = read_nexthop(message);
    type == RTM_NEWNEXTHOP ? view.set_nexthop(read.id, read.nexthop) : view.remove_nexthop(read.id);
  } else if (type == RTM_NEWNETCONF) {
    record_settings(view, message);
  } else if (fib && (type == RTM_NEWROUTE || type == RTM_DELROUTE)) {
    return record_route(view, message, *fib);
  }
  return {};
}

Instant find_next_expiry(const std::set<std::uint8_t>& protocols) try {
  Instant next = never;
  for (const std::uint8_t protocol : protocols) {
    Netlink{}.dump_routes_of(protocol, Family::ipv6, [&](const nlmsghdr& message) {
      const std::optional<RouteMessage> read = read_route(message);
      if (read && read->time_left) next = std::min(next, when_to_list_again(*read->time_left));
    });
  }
  return next;
} catch (const std::system_error&) {
  return never;  // the next look may find a free descriptor
}

NetworkView list_links(Netlink& netlink, std::uint32_t own_table) {
  while (true) {
    NetworkView view{own_table};
    if (list_links_into(view, netlink)) return view;
  }
}

RouteProtocols protocols_in(const NetworkView& view) {
  std::set<std::uint8_t> protocols;
  for (const OtherRoute& route : view.routes()) protocols.insert(route.protocol);
  return {protocols.begin(), protocols.end()};
}

NetworkView list_everything(Netlink& netlink, const FibConfig& fib, const ListingAids& aids) {
  while (true) {
    NetworkView view{fib.table};
    const MessageHandler keep = [&](const nlmsghdr& message) { record(view, message, fib); };
    const auto list_routes = [&](Family family) {
      if (aids.protocols.empty()) return netlink.dump_routes(family, keep);
      return std::ranges::all_of(aids.protocols, [&](std::uint8_t protocol) {
        return Netlink{}.dump_routes_of(protocol, family, keep);
      });
    };
    if (!list_links_into(view, netlink) || !list_rules_into(view, netlink)) continue;
    if (aids.knows_tables) aids.knows_tables(view);
    if (!netlink.dump(RTM_GETNETCONF, sizeof(netconfmsg), keep) ||
        !netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), keep) || !list_routes(Family::ipv4)) {
      continue;
    }
    std::unique_lock<std::mutex> pause;
    if (aids.pause != nullptr) pause = std::unique_lock{*aids.pause};
    if (list_routes(Family::ipv6)) return view;
  }
}

}  // namespace kestrel::kernel
