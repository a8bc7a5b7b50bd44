#pragma once

#include "model/bgp.hpp"
#include "model/record.hpp"

namespace history {

// Inside a member, on own and customers' routes, and on requests for a blackhole.
constexpr Community member_tag(Asn own) { return {own, 1, 1}; }
constexpr Community request_tag(Asn own) { return {own, 1, 666}; }

// What is wrong with the attributes that a router puts on an announcement, or null.
const char* fault_in_attributes(const Record& record, RouterId router, const Link& to,
                                const Update& update);

}  // namespace history
