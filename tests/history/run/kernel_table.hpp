#pragma once

#include "run/network.hpp"

namespace history {

// Where the kernel would really send each BGP route's packets, in the form of `dump table`
// without paths. A route that leads to no neighbor has `nowhere` or `discarded` for an identifier,
// and one that shares its traffic is listed for each neighbor.
Bytes read_kernel_table(const Scenario& scenario, const Network& network, RouterId router);

}  // namespace history
