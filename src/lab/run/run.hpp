#pragma once

#include "lab/report/record.hpp"
#include "lab/run/options.hpp"

namespace kestrel::lab {

// Runs the scenario, and hands over the record while the exchange is still up. Call it before any
// thread is started.
void run(const RunOptions& options, const std::function<void(const Record&)>& report);

}  // namespace kestrel::lab
