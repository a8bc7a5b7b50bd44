#pragma once

#include "model/bgp.hpp"
#include "model/record.hpp"

namespace history {

// What is wrong with the attributes that a router puts on an announcement, or null.
const char* fault_in_attributes(const Record& record, RouterId router, const Link& to,
                                const Update& update);

}  // namespace history
