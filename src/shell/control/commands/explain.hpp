#pragma once

#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

Answer show_route(const Router& router, Request& request);
// The offers, and for each neighbor whether it gets the route. Nothing is stored for this.
Answer explain(const Router& router, Request& request);

}  // namespace kestrel::control
