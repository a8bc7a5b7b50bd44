#pragma once

#include <mutex>

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"
#include "shell/netlink/netlink.hpp"

// Builds a NetworkView from the kernel's messages.

namespace kestrel::kernel {

// Applies a notification, or a part of a listing. Without `fib`, routes are left out. Returns the
// prefix of a route that could not be told from others, and so may have been mistaken.
std::optional<Prefix> record(NetworkView& view, const nlmsghdr& message,
                             const std::optional<FibConfig>& fib);

// A router advertisement shortens a route's lifetime without a notification. This has Linux walk
// all its IPv6 routes, so keep it off the routing thread.
Instant find_next_expiry(const std::set<std::uint8_t>& protocols);

NetworkView list_links(Netlink& netlink, std::uint32_t own_table = main_table);
// False if they changed meanwhile.
bool list_rules(Netlink& netlink, const MessageHandler& handler);

using RouteProtocols = std::vector<std::uint8_t>;
RouteProtocols protocols_in(const NetworkView& view);

struct ListingAids {
  std::function<void(const NetworkView&)> knows_tables;  // called before their routes are listed
  std::mutex* pause = nullptr;                           // held while IPv6 routes are
  RouteProtocols protocols{};  // if there are any, only their routes are listed
};

// Blocks, for a second with a full table. If IPv6 routes are removed meanwhile, Linux may leave out
// as many others without a sign: fib6_dump_table() resumes by counting from the root.
NetworkView list_everything(Netlink& netlink, const FibConfig& fib, const ListingAids& aids = {});

}  // namespace kestrel::kernel
