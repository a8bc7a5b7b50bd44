#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

Section fib_section(const Value& value);
// All but `install`, which FilterReader adds.
FibConfig read_fib(const Section& section);
void check_install(const Section& section, const FibConfig& fib);

}  // namespace kestrel::config
