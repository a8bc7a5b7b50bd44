#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/daemon_hooks.hpp"
#include "shell/control/plan/candidate.hpp"

namespace kestrel::control {

// Says what a reload would do, and changes nothing.
Answer plan(const Router& router, const DaemonHooks& daemon, CandidateReader& reader,
            Request& request);

}  // namespace kestrel::control
