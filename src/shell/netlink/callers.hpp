#pragma once

#include <set>
#include <span>

#include "shell/netlink/netlink.hpp"

// Linux hands a listener only finished handshakes. These find the callers that cannot finish one.

namespace kestrel::kernel {

// Those who have called at one of these ports, and have missed our answer. `sockets` is of
// NETLINK_SOCK_DIAG.
std::set<Address> unanswered_callers(Netlink& sockets, std::span<const Endpoint> listening);
// Whether a host has claimed the address by ARP or NDP. If none has, Linux is made to ask.
bool is_on_link(Netlink& netlink, const Address& address, unsigned link);

}  // namespace kestrel::kernel
