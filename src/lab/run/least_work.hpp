#pragma once

#include "lab/report/record.hpp"
#include "lab/run/steps.hpp"
#include "lab/scenario/conditions.hpp"

// The least work of an event is the difference between the stable states before and after it.

namespace kestrel::lab {

// Without `before`, no router has a route yet. Each of `parts` callers gets a share of the
// prefixes.
LeastWork least_work(const std::optional<Conditions>& before, const Conditions& after,
                     std::size_t part = 0, std::size_t parts = 1);

// Adds this host's share to each episode that began and ended in a stable state.
void count_least_work(const Scenario& scenario, const std::vector<Step>& steps, Record& record);

}  // namespace kestrel::lab
