#pragma once

#include "check/periods.hpp"

namespace history {

// What was done to a whole host from outside, as its recorder witnessed it.
struct HostLife {
  Periods frozen;
  Periods off;
  std::vector<Periods> deaf_to;  // by host
};

std::vector<HostLife> trace_host_lives(const Record& record);
// These faults excuse routers, so the report lists them, to be compared with what was inflicted.
std::string describe_hosts(const Record& record);

}  // namespace history
