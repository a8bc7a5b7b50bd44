#pragma once

#include "shell/control/commands/arguments.hpp"

// `announce --file` and `withdraw --file`. The lines are the request's input, and `name` is only
// for messages. All of them take effect, or none (journal/bulk-announcements.md).

namespace kestrel::control {

Answer announce_file(Router& router, std::string_view name, Instant lease_ends, Request& request);
Answer withdraw_file(Router& router, std::string_view name, Request& request);

}  // namespace kestrel::control
