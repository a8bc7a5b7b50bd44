#pragma once

#include "model/bgp.hpp"

namespace history {

// What is wrong with the attributes that a router puts on an announcement, or null.
const char* fault_in_attributes(const Scenario& scenario, RouterId router, const Link& to,
                                const Update& update);

}  // namespace history
