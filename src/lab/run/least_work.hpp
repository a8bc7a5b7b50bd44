#pragma once

#include "lab/report/record.hpp"
#include "lab/run/steps.hpp"
#include "lab/scenario/conditions.hpp"

// The least work of an event is the difference between the stable states before and after it.

namespace kestrel::lab {

// Without `before`, no router has a route yet. Each of `parts` callers gets a share of the
// prefixes. A session that returns needs no new table if it is usable in `unsilenced`: it may never
// have ended.
LeastWork least_work(const std::optional<Conditions>& before, const Conditions& after,
                     std::size_t part = 0, std::size_t parts = 1,
                     const Conditions* unsilenced = nullptr);

// Adds this host's share to each episode that began and ended in a stable state. Beside a lossy
// link, there is none.
void count_least_work(const Scenario& scenario, const std::vector<Step>& steps, Record& record);

}  // namespace kestrel::lab
