#pragma once

#include "check/findings.hpp"

namespace history {

Findings check_record(const Record& record, unsigned threads);

// All that a router did and suffered between two times, with the UPDATEs about one prefix.
void print_trace(const Record& record, RouterId router, PrefixId prefix, Millis from, Millis until);

}  // namespace history
