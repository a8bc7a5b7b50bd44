#pragma once

#include "shell/control/commands/arguments.hpp"
#include "shell/control/commands/staged_files.hpp"

// `announce --file` and `withdraw --file`. The lines are the request's input, and `name` is only
// for messages. All of them take effect, or none (journal/bulk-announcements.md).

namespace kestrel::control {

// The lease counts from the answer.
Answer announce_file(Router& router, StagedFiles& files, std::string_view name,
                     std::optional<Duration> lease, Request& request);
Answer withdraw_file(Router& router, StagedFiles& files, std::string_view name, Request& request);

}  // namespace kestrel::control
