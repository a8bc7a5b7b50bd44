#pragma once

#include "control/commands/arguments.hpp"
#include "control/daemon_hooks.hpp"
#include "control/plan/candidate.hpp"

namespace kestrel::control {

// Says what a reload would do, and changes nothing.
Answer plan(const Router& router, const DaemonHooks& daemon, CandidateReader& reader,
            Request& request);

}  // namespace kestrel::control
