#pragma once

#include "shell/control/commands/filters.hpp"
#include "shell/control/daemon_hooks.hpp"
#include "shell/control/doctor/doctor.hpp"
#include "shell/monitor/monitors.hpp"
#include "shell/rpki/roa_feed.hpp"

// The doctor's checks. What they are given must outlive it.

namespace kestrel::control {

// Sessions, links, limits and slow readers.
void add_neighbor_checks(Doctor& doctor, Router& router, Host& host);
// Forwarding, the kernel, memory, reloads and prefixes that keep changing.
void add_router_checks(Doctor& doctor, const Router& router,
                       std::function<ReloadStatus()> reload_status);
// FlowSpec rules that are not used, or not enforced.
void add_filter_checks(Doctor& doctor, const Router& router, const EnforcerSlot& enforcer);
// RPKI sources and BMP collectors.
void add_server_checks(Doctor& doctor, const rpki::RoaFeed& feed,
                       const monitor::Monitors& monitors);

}  // namespace kestrel::control
