#pragma once

#include "shell/control/commands/arguments.hpp"

namespace kestrel::control {

Answer announce(Router& router, Request& request);
Answer withdraw(Router& router, Request& request);

// Why we originate the prefix, unless that is simply the file's list.
std::optional<std::string> cause_of_origination(const Router& router, const Prefix& prefix);

}  // namespace kestrel::control
