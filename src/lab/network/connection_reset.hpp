#pragma once

#include <functional>

#include "core/base/address.hpp"
#include "lab/support/wall_clock.hpp"

namespace kestrel::lab {

using ConnectionFilter = std::function<bool(const Endpoint& local, const Endpoint& remote)>;

// Aborts the matching IPv4 TCP connections of this network namespace, as `ss --kill` does.
// Returns the time of the first abort.
UnixTime reset_connections(const ConnectionFilter& matches);

}  // namespace kestrel::lab
