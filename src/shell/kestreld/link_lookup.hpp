#pragma once

#include "core/fib/network_view.hpp"
#include "core/session/host.hpp"

namespace kestrel {

// A connected socket's ends, and the other addresses of the interface that it uses. A router that
// `forwards` takes only the families that have a real next hop there. Throws std::system_error.
Link link_of(int socket, const NetworkView& view, bool forwards);

// The same link, with the addresses that its interface has now.
Link refreshed(const Link& link, const NetworkView& view, bool forwards);

}  // namespace kestrel
