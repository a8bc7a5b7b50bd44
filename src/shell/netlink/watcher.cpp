#include "shell/netlink/watcher.hpp"

#include <arpa/inet.h>
#include <linux/ethtool.h>
#include <linux/filter.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <array>

#include "shell/io/background.hpp"
#include "shell/io/socket_address.hpp"
#include "shell/io/system_error.hpp"
#include "shell/netlink/messages.hpp"

namespace kestrel::kernel {
namespace {

constexpr int reads_per_turn = 256;
constexpr int receive_buffer = 4 << 20;  // a limit, not an allocation

bool is_ours(const RouteMessage& read, const FibConfig& fib) {
  return read.protocol == fib.protocol && read.route.table == fib.table;
}

void record_route(NetworkView& view, const nlmsghdr& message, const FibConfig& fib) {
  const std::optional<RouteMessage> read = read_route(message);
  if (!read || is_ours(*read, fib) || read->type_of_service != 0) return;
  OtherRoute route = read->route;
  if (route.table != RT_TABLE_MAIN && route.table != fib.table) return;
  if ((message.nlmsg_flags & NLM_F_REPLACE) != 0) {
    view.remove_routes(route.prefix, route.table, route.metric);
  }
  for (const Gateway& gateway : read_gateways(message)) {
    if (route.nexthop == no_nexthop) {
      route.gateway = gateway;
      route.gateway.onlink |= route.table != RT_TABLE_MAIN;
    }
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

// Blocks, for as long as the kernel takes to list its routes.
NetworkView read_view(Netlink& netlink, const std::optional<FibConfig>& fib) {
  while (true) {
    NetworkView view;
    const MessageHandler keep = [&](const nlmsghdr& message) { record(view, message, fib); };
    if (netlink.dump(RTM_GETLINK, sizeof(ifinfomsg), keep) &&
        netlink.dump(RTM_GETADDR, sizeof(ifaddrmsg), keep) &&
        (!fib || (netlink.dump(RTM_GETNEXTHOP, sizeof(nhmsg), keep) &&
                  netlink.dump(RTM_GETROUTE, sizeof(rtmsg), keep)))) {
      return view;
    }
  }
}

// Has the kernel drop the echoes of our own work, which come by the million: whatever our writer
// asked for, and the removal of our routes along with their nexthop.
void ignore_echoes(int socket, std::uint32_t writer_port, std::uint8_t protocol) {
  std::array<sock_filter, 9> code{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(writer_port), 5, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 5),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htons(RTM_DELROUTE), 0, 3),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(nlmsghdr) + offsetof(rtmsg, rtm_protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, protocol, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, 0xffffffff),
  }};
  const sock_fprog program{code.size(), code.data()};
  checked(set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, program) ? 0 : -1, "netlink filter");
}

}  // namespace

Watcher::Watcher(EventLoop& loop, NetworkView& view, const std::optional<FibConfig>& fib,
                 std::uint32_t writer_port, Events events)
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
    ignore_echoes(netlink_.descriptor(), writer_port, fib->protocol);
    for (const int group : {RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE, RTNLGRP_NEXTHOP}) {
      netlink_.subscribe(group);
    }
  }
  view_ = read_view(listing_, fib);
}

bool Watcher::has_carrier_now(unsigned interface) const {
  ethtool_value link{.cmd = ETHTOOL_GLINK};
  ifreq request{};
  view_.name_of(interface).copy(&request.ifr_name[0], IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&link);
  return ioctl(netlink_.descriptor(), SIOCETHTOOL, &request) == 0 && link.data != 0;
}

void Watcher::read() {
  if (is_rereading_) return;
  const MessageHandler handler = [this](const nlmsghdr& message) { notice(message); };
  Netlink::Read result = Netlink::Read::messages;
  for (int reads = 0; reads < reads_per_turn && result == Netlink::Read::messages; ++reads) {
    result = netlink_.read(handler);
  }
  if (fib_) events_.changed();
  if (result == Netlink::Read::overrun) {
    while (netlink_.read(handler) != Netlink::Read::nothing) {
      // What is still queued is older than the gap, so it must not be applied to the new view.
    }
    reread(true);
  } else if (view_is_doubtful_) {
    reread(false);
  }
}

void Watcher::notice(const nlmsghdr& message) {
  const unsigned type = message.nlmsg_type;
  if (type == RTM_NEWLINK || type == RTM_DELLINK) {
    const std::optional<Interface> link = read_link(message);
    const bool works = link && link->carrier && type == RTM_NEWLINK;
    if (link && !works && view_.has_carrier(link->index)) events_.carrier_lost(link->index);
    // A link that comes up revives the paths of multipath routes without a word.
    if (fib_ && works && !view_.is_up(link->index)) view_is_doubtful_ = true;
  }
  record(view_, message, fib_);
  if (type == RTM_NEWADDR || type == RTM_DELADDR) events_.addresses_changed();
  if (!fib_) return;
  // IPv4 routes that depended on an address go without a word too.
  if (type == RTM_DELADDR) view_is_doubtful_ = true;
  if (type == RTM_DELNEXTHOP) events_.nexthop_removed(read_nexthop(message).id);
  if (type != RTM_NEWROUTE && type != RTM_DELROUTE) return;
  const std::optional<RouteMessage> read = read_route(message);
  if (!read || read->route.table != fib_->table) return;
  const bool has_our_metric = read->route.metric == fib_->metric_for(read->route.prefix.family());
  if (is_ours(*read, *fib_) || (type == RTM_NEWROUTE && has_our_metric)) {
    events_.route_disturbed(read->route.prefix);
  }
}

// Notifications wait in the socket meanwhile. Applying one that the new view has seen is harmless.
void Watcher::reread(bool missed_some) {
  view_is_doubtful_ = false;
  is_rereading_ = true;
  watch_.set_events(EPOLLONESHOT);
  rereader_ = run_in_background([this, missed_some] {
    loop_.post([this, missed_some, view = read_view(listing_, fib_)] { adopt(view, missed_some); });
  });
}

void Watcher::adopt(NetworkView view, bool missed_some) {
  rereader_ = {};
  is_rereading_ = false;
  for (const unsigned link : view_.links_with_carrier()) {
    if (!view.has_carrier(link)) events_.carrier_lost(link);
  }
  view_ = std::move(view);
  events_.addresses_changed();
  watch_.set_events(EPOLLIN);
  if (fib_) events_.changed();
  if (fib_ && missed_some) events_.missed_some();
}

}  // namespace kestrel::kernel
