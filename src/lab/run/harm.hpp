#pragma once

#include "lab/run/exchange.hpp"

// What faults did to bystanders. Both take the episodes since the last check, so that no daemon is
// asked anything while it repairs.

namespace kestrel::lab {

void measure_harm(Exchange& exchange, std::span<Episode> episodes);
void count_false_suspicions(const std::vector<UnixTime>& times, std::span<Episode> episodes);

}  // namespace kestrel::lab
