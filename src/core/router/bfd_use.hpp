#pragma once

#include <vector>

#include "core/router/neighbor.hpp"

namespace kestrel {

// For each neighbor, whether BFD is to run. Default BFD leaves out those whose packets it could
// not tell apart.
std::vector<bool> bfd_users(const std::vector<const NeighborConfig*>& neighbors);

// Both BGP and BFD are up.
bool is_under_bfd(const Neighbor& neighbor);
// Whether stopping BFD would end the session. RFC 5882 §4.2 says that AdminDown must not, but with
// BIRD 2.0 and FRR 8.4 it does. And another make runs BFD only where it was told to act on it.
bool depends_on_bfd(const Neighbor& neighbor);

}  // namespace kestrel
