#pragma once

#include "shell/control/request.hpp"
#include "shell/monitor/monitors.hpp"
#include "shell/rpki/roa_feed.hpp"

// The servers that the daemon connects to, a line for each.

namespace kestrel::control {

Answer show_bmp(const monitor::Monitors& monitors, Request& request);
Answer show_rpki(const rpki::RoaFeed& feed, Request& request);

}  // namespace kestrel::control
