// When a router may, and when it must, keep a link out of use while its session runs on.
#pragma once

#include "check/timeline.hpp"

namespace history {

// From each cut that leaves that side's TCP unanswered until the link has had time to return.
Periods trace_doubts(const Record& record, const SessionLife& life, SessionId session, Side side);

// Whether the link had been cut for long enough at `from`, and stayed so.
bool must_be_suspect(const Record& record, const Timeline& timeline, RouterId router,
                     const Link& link, Periods::Period during);

}  // namespace history
