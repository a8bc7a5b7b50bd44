#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/change_tracker.hpp"
#include "shell/control/daemon_hooks.hpp"

namespace kestrel::control {

Answer show_summary(const Router& router, const ChangeTracker& tracker, const DaemonHooks& daemon,
                    Request& request);
Answer show_neighbors(const Router& router, Request& request);
Answer show_neighbor(const Router& router, Request& request);

// It is down, and this host has no interface of the name in its settings.
bool lacks_its_interface(const Neighbor& neighbor);

}  // namespace kestrel::control
