#pragma once

#include "core/config/config.hpp"
#include "core/fib/network_view.hpp"

// A daemon serves one VRF, and the rest of the host is hidden from it.

namespace kestrel::kernel {

// The link to which `ip vrf exec` binds all sockets of this process, or 0.
unsigned own_vrf();
// The view must have the links.
bool is_in_own_vrf(const NetworkView& view, unsigned link);
// The table that the view should take this route to be in, if it is of our VRF. A VRF has no local
// table, and keeps such routes among its others.
std::optional<std::uint32_t> table_in_own_vrf(const OtherRoute& route, const FibConfig& fib);
// The [fib] by which to read the host's routes. Without one, the table is still our VRF's.
FibConfig fib_for_reading(const Config& config);
// Throws std::runtime_error if a VRF's routes would go to another table than its own.
void check_table_of_own_vrf(const FibConfig& fib);

}  // namespace kestrel::kernel
