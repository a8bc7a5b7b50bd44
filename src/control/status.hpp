#pragma once

#include "control/change_tracker.hpp"
#include "control/request.hpp"
#include "monitor/monitors.hpp"

namespace kestrel::control {

Answer show_summary(const Router& router, const ChangeTracker& tracker, bool is_settled,
                    Request& request);
Answer show_bmp(const monitor::Monitors& monitors, Request& request);
Answer show_neighbors(const Router& router, Request& request);
Answer show_neighbor(const Router& router, Request& request);

}  // namespace kestrel::control
