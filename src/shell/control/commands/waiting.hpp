#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/daemon_hooks.hpp"

namespace kestrel::control {

Answer wait_settled(const DaemonHooks& daemon, Request& request);
// For one neighbor, or else for all that are enabled.
Answer wait_established(const Router& router, Request& request);

}  // namespace kestrel::control
