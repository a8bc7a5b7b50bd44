#pragma once

#include "check/findings.hpp"
#include "check/timeline.hpp"

namespace history {

// Checks what docs/catalogs.md asks of a sender. The routes themselves are judged in the
// replay.
Findings check_catalog_rules(const Record& record, const SessionLife& life, SessionId session);

}  // namespace history
