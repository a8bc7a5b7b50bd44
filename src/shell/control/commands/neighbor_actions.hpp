#pragma once

#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

Answer enable_neighbor(Router& router, Request& request);
Answer disable_neighbor(Router& router, Request& request);
Answer reset_neighbor(Router& router, Request& request);
Answer refresh_neighbor(Router& router, Request& request);
// RFC 8326. If the client leaves early, the routes stay tagged and the session stays up.
Answer drain_neighbor(Router& router, Request& request);

}  // namespace kestrel::control
