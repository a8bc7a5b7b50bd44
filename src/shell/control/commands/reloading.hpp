#pragma once

#include "shell/control/daemon_hooks.hpp"
#include "shell/control/request.hpp"

namespace kestrel::control {

Answer reload(const DaemonHooks& daemon, Request& request);
Answer confirm(const DaemonHooks& daemon, Request& request);
Answer roll_back(const DaemonHooks& daemon, Request& request);

}  // namespace kestrel::control
