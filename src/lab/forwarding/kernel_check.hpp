#pragma once

#include "lab/check/findings.hpp"
#include "lab/forwarding/destinations.hpp"

namespace kestrel::lab {

// Compares the whole kernel table of the calling thread's namespace with what `router` must have.
Findings check_kernel(const Oracle& oracle, const Destinations& destinations, RouterIndex router);

}  // namespace kestrel::lab
