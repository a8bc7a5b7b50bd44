#pragma once

#include "core/config/config.hpp"

namespace kestrel::kernel {

// Has the kernel drop the notifications that come by the million and tell us nothing: whatever our
// writer asked for, the removal of our routes along with their nexthop, and other tables' routes.
void ignore_noise(int socket, std::uint32_t writer_port, const FibConfig& fib);

}  // namespace kestrel::kernel
