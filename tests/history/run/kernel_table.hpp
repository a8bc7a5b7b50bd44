#pragma once

#include "run/network.hpp"

namespace history {

// Where the kernel would really send each BGP route's packets, in the form of `dump table`
// without paths. A route that leads to no neighbor has `nowhere` for an identifier.
Bytes read_kernel_table(const Scenario& scenario, const Network& network, RouterId router);

}  // namespace history
