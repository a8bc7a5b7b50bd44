// When a router may, and when it must, keep a link out of use while its session runs on.
#pragma once

#include "check/findings.hpp"
#include "check/timeline.hpp"

namespace history {

// From each cut that leaves that side's TCP unanswered until the link has had time to return.
Periods trace_doubts(const SessionLife& life, const Link& link, const Connection& connection);
// When the router may call the link poor for flapping.
Periods trace_penalties(const SessionLife& life, const Link& link);

// Whether the link had been cut for long enough when that period began, and stayed so.
bool must_be_suspect(const Timeline& timeline, RouterId router, const Link& link,
                     Periods::Period during);

// Whether, on top of that, it may not even be a last resort: it is cut both ways, carries traffic,
// has not flapped, and has had the time to bring BFD up.
bool must_be_withdrawn(const Record& record, const Timeline& timeline, RouterId router,
                       const Link& link, Periods::Period during);

// A suspicion may be too short for any table to show. So what a router says of its links is held
// against it, though it excuses nothing.
void judge_own_account(const Record& record, const Timeline& timeline, const Event& neighbors,
                       Millis started, Findings& findings);

}  // namespace history
