#pragma once

#include <optional>

#include "core/fib/network_view.hpp"
#include "shell/netlink/netlink.hpp"

namespace kestrel::kernel {

// A TCP connection's packets. An unspecified address, or a port or link of 0, is left to Linux.
struct Flow {
  Endpoint local;
  Endpoint remote;
  unsigned bound_link = 0;
};

struct Exit {
  unsigned link = 0;
  bool is_direct = false;     // its route has no gateway
  bool is_by_remote = false;  // its gateway is the remote address
  bool is_local = false;      // the packets do not leave the host
};

// Where Linux would send them now, as `ip route get` tells. It waits for no lock.
std::optional<Exit> exit_of(Netlink& netlink, const Flow& flow);
// Whether the route that it would take is for that one address.
bool has_host_route(Netlink& netlink, const Flow& flow);
// The paths of the route that it picks. None if that leads nowhere.
std::vector<OtherRoute> route_picked_for(Netlink& netlink, const Address& address);

// Whether it has answered ARP or NDP, if Linux knows. Linux then asks again, if that is due.
std::optional<bool> probe_gateway(Netlink& netlink, const Gateway& gateway);

}  // namespace kestrel::kernel
