#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/change_tracker.hpp"

namespace kestrel::control {

Answer show_summary(const Router& router, const ChangeTracker& tracker, bool is_settled,
                    Request& request);
Answer show_neighbors(const Router& router, Request& request);
Answer show_neighbor(const Router& router, Request& request);

}  // namespace kestrel::control
