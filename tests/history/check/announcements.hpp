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
  // The requests' own times, since a table may have been read earlier in the same millisecond.
  Nanos asked_at;
  std::optional<Nanos> ended_at{};  // unless its lease ran out
};

// In order of `from`. Commands that failed are added to the findings.
std::vector<Announcement> trace_announcements(const Record& record, RouterId router,
                                              Findings& findings);

}  // namespace history
