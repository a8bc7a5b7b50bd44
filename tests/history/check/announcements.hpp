// What a router was told with `announce` and `withdraw`, as stretches of time.
#pragma once

#include "check/findings.hpp"
#include "model/bgp.hpp"

namespace history {

// One prefix with the same communities, through all renewals of its lease.
struct Announcement {
  PrefixId prefix;
  std::vector<Community> communities;
  // A command takes effect, and a lease starts, between the request and its answer.
  Millis from, surely_from;
  Millis until, surely_over;
};

// In order of `from`. Commands that failed are added to the findings.
std::vector<Announcement> trace_announcements(const Record& record, RouterId router,
                                              Findings& findings);

}  // namespace history
