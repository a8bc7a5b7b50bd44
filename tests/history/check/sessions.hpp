#pragma once

#include "check/findings.hpp"
#include "check/timeline.hpp"

namespace history {

// Until when the router must have counted the offers that this connection brought.
Millis surely_up_until(const Record& record, const Timeline& timeline, RouterId router,
                       const Link& link, const Connection& connection);

// Checks that the session ended only when a fault gave it cause, and came back in time.
Findings check_session(const Record& record, const SessionLife& life, SessionId session);

}  // namespace history
