#pragma once

#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

// Reports sessions, and installed routes or offers, as they change, until the client leaves.
Answer watch(Router& router, Request& request);

}  // namespace kestrel::control
