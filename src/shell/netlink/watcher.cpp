#include "shell/netlink/watcher.hpp"

#include <linux/ethtool.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <utility>

#include "shell/io/background.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/netlink/messages.hpp"
#include "shell/netlink/noise_filter.hpp"

namespace kestrel::kernel {
namespace {

constexpr unsigned loopback_index = 1;
constexpr int reads_per_turn = 256;
constexpr int receive_buffer = 4 << 20;  // a limit, not an allocation

bool is_ours(const RouteMessage& read, const FibConfig& fib) {
  return read.route.protocol == fib.protocol && read.route.table == fib.table;
}

void record_route(NetworkView& view, const nlmsghdr& message, const FibConfig& fib) {
  const std::optional<RouteMessage> read = read_route(message);
  if (!read || is_ours(*read, fib) || read->type_of_service != 0) return;
  OtherRoute route = read->route;
  if (route.table != RT_TABLE_MAIN && route.table != local_table && route.table != fib.table)
    return;
  if ((message.nlmsg_flags & NLM_F_REPLACE) != 0) {
    view.remove_routes(route.prefix, route.table, route.metric);
  }
  for (const Gateway& gateway : read_gateways(message)) {
    if (route.nexthop == no_nexthop) route.gateway = gateway;
    if (message.nlmsg_type == RTM_NEWROUTE) {
      view.add_route(route);
    } else {
      view.remove_route(route);
    }
  }
}

void record(NetworkView& view, const nlmsghdr& message, const std::optional<FibConfig>& fib) {
  const unsigned type = message.nlmsg_type;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) {
    const std::optional<Interface> link = read_link(message);
    if (link) type == RTM_NEWLINK ? view.set_link(*link) : view.remove_link(link->index);
  } else if (type == RTM_NEWADDR || type == RTM_DELADDR) {
    const std::optional<LinkAddress> address = read_address(message);
    const bool is_held = type == RTM_NEWADDR && !is_duplicate_address(message);
    if (address) is_held ? view.add_address(*address) : view.remove_address(*address);
  } else if (type == RTM_NEWNEXTHOP || type == RTM_DELNEXTHOP) {
    const NexthopMessage read = read_nexthop(message);
    type == RTM_NEWNEXTHOP ? view.set_nexthop(read.id, read.nexthop) : view.remove_nexthop(read.id);
  } else if (fib) {
    record_route(view, message, *fib);
  }
}

NetworkView list_links(Netlink& netlink) {
  while (true) {
    NetworkView view;
    const MessageHandler keep = [&](const nlmsghdr& message) { record(view, message, {}); };
    if (netlink.dump(RTM_GETLINK, sizeof(ifinfomsg), keep) &&
        netlink.dump(RTM_GETADDR, sizeof(ifaddrmsg), keep)) {
      return view;
    }
  }
}

// Blocks, for a second with a full table.
NetworkView list_everything(Netlink& netlink, const std::optional<FibConfig>& fib) {
  while (true) {
    NetworkView view = list_links(netlink);
    const MessageHandler keep = [&](const nlmsghdr& message) { record(view, message, fib); };
    if (netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), keep) && netlink.dump_routes(keep)) {
      return view;
    }
  }
}

}  // namespace

NetworkView list_host(const FibConfig& fib) {
  Netlink netlink;
  return list_everything(netlink, fib);
}

Watcher::Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
                 std::optional<std::uint32_t> writer_port, Events events)
    : loop_{loop},
      view_{view},
      fib_{fib},
      events_{std::move(events)},
      watch_{loop, netlink_.descriptor(), EPOLLIN, [this](std::uint32_t) { read(); }} {
  for (const int group : {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR}) {
    netlink_.subscribe(group);
  }
  if (fib) {
    set_option(netlink_.descriptor(), SOL_SOCKET, SO_RCVBUF, receive_buffer);
    // No message comes from our own port, whereas 0 is the kernel's.
    ignore_noise(netlink_.descriptor(), writer_port.value_or(netlink_.port()), *fib);
    for (const int group : {RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE, RTNLGRP_NEXTHOP}) {
      netlink_.subscribe(group);
    }
  }
  view_ = fib ? list_everything(route_listing_.emplace(), fib) : list_links(link_listing_);
}

bool Watcher::has_carrier_now(unsigned interface) const {
  ethtool_value link{.cmd = ETHTOOL_GLINK};
  ifreq request{};
  view_.name_of(interface).copy(&request.ifr_name[0], IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&link);
  return ioctl(netlink_.descriptor(), SIOCETHTOOL, &request) == 0 && link.data != 0;
}

void Watcher::read() {
  const MessageHandler handler = [this](const nlmsghdr& message) { notice(message); };
  Netlink::Read result = Netlink::Read::messages;
  for (int reads = 0; reads < reads_per_turn && result == Netlink::Read::messages; ++reads) {
    result = netlink_.read(handler);
  }
  if (result == Netlink::Read::overrun) {
    while (netlink_.read(handler) != Netlink::Read::nothing) {
      // What is still queued is older than the gap, so it must not be applied to the new view.
    }
    relist_links();
    routes_are_doubtful_ = missed_some_ = true;
  }
  if (std::exchange(addresses_have_changed_, false)) events_.addresses_changed();
  if (!fib_) return;
  events_.changed();
  relist_routes_if_doubtful();
}

void Watcher::notice(const nlmsghdr& message) {
  const unsigned type = message.nlmsg_type;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) notice_link(message);
  if (type == RTM_NEWADDR || type == RTM_DELADDR) notice_address(message);
  record(view_, message, fib_);
  if (!fib_) return;
  if (type == RTM_DELADDR) events_.address_removed();
  if (const unsigned link = link_losing_ipv6(message)) notice_ipv6_loss(link);
  if (is_listing_) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(&message);
    since_listing_.emplace_back(bytes, bytes + message.nlmsg_len);
  }
  const bool is_replaced = type == RTM_NEWNEXTHOP && (message.nlmsg_flags & NLM_F_REPLACE) != 0;
  if (type == RTM_DELNEXTHOP || is_replaced) events_.nexthop_removed(read_nexthop(message).id);
  if (type != RTM_NEWROUTE && type != RTM_DELROUTE) return;
  const std::optional<RouteMessage> read = read_route(message);
  if (!read || read->route.table != fib_->table) return;
  const bool has_our_metric = read->route.metric == fib_->metric_for(read->route.prefix.family());
  if (is_ours(*read, *fib_) || has_our_metric) events_.route_disturbed(read->route.prefix);
}

void Watcher::notice_link(const nlmsghdr& message) {
  const std::optional<Interface> link = read_link(message);
  if (!link) return;
  const bool exists = message.nlmsg_type == RTM_NEWLINK;
  if (!(exists && link->carrier) && view_.has_carrier(link->index))
    events_.carrier_lost(link->index);
  if (fib_ && link->index == loopback_index) notice_ipv6_loss(link->index);  // it may lack ::1
  // A link that comes up revives the paths of multipath routes without a word.
  if (exists && link->up && !view_.is_up(link->index)) routes_are_doubtful_ = true;
  if (exists && link->carrier && !view_.has_carrier(link->index)) routes_are_doubtful_ = true;
}

// IPv4 routes go without a word with their source or their link's last address, and a link's first
// address revives paths. An anycast address on the loopback does neither, and may change often.
void Watcher::notice_address(const nlmsghdr& message) {
  addresses_have_changed_ = true;
  const std::optional<LinkAddress> address = read_address(message);
  if (!address || address->local.family() != Family::ipv4) return;
  const bool is_on_loopback = address->interface == loopback_index;  // which keeps 127.0.0.1
  if (message.nlmsg_type == RTM_NEWADDR) {
    routes_are_doubtful_ |= !is_on_loopback && !view_.has_ipv4_address(address->interface);
    return;
  }
  // The address's own route is removed with a notification.
  const auto depends_on_it = [&](const OtherRoute& route) {
    return route.source == address->local &&
           (route.table != local_table || route.prefix != Prefix::host(address->local));
  };
  routes_are_doubtful_ |=
      !is_on_loopback || is_listing_ || std::ranges::any_of(view_.routes(), depends_on_it);
}

// A link may have lost IPv6: by going down, by `disable_ipv6` or by too small an MTU. Its routes
// then go, without a word under `skip_notify_on_dev_down`. Those that lead nowhere hang on the
// loopback.
void Watcher::notice_ipv6_loss(unsigned interface) {
  routes_are_doubtful_ = true;
  if (interface == loopback_index) events_.dead_ends_lost();
}

void Watcher::relist_links() {
  NetworkView view = list_links(link_listing_);
  for (const unsigned link : view_.links_with_carrier()) {
    if (!view.has_carrier(link)) events_.carrier_lost(link);
  }
  view_.take_links_from(std::move(view));
  addresses_have_changed_ = true;
}

void Watcher::relist_routes_if_doubtful() {
  if (is_listing_ || !std::exchange(routes_are_doubtful_, false)) return;
  is_listing_ = true;
  route_lister_ = run_in_background([this, missed_some = std::exchange(missed_some_, false)] {
    loop_.post([this, missed_some, view = list_everything(*route_listing_, fib_)] {
      adopt_routes(view, missed_some);
    });
  });
}

// Applying a notification that the listing has already seen is harmless.
void Watcher::adopt_routes(NetworkView view, bool missed_some) {
  route_lister_ = {};
  is_listing_ = false;
  for (const std::vector<std::uint8_t>& message : std::exchange(since_listing_, {})) {
    record(view, *reinterpret_cast<const nlmsghdr*>(message.data()), fib_);
  }
  view_.take_routes_from(std::move(view));
  events_.changed();
  if (missed_some) events_.missed_some();
  relist_routes_if_doubtful();
}

}  // namespace kestrel::kernel
