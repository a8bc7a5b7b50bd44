#pragma once

#include "check/findings.hpp"
#include "check/timeline.hpp"

namespace history {

// Checks that the session ended only when a fault gave it cause, and came back in time.
Findings check_session(const Record& record, const SessionLife& life, SessionId session);

}  // namespace history
