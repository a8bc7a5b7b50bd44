#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// Reads `originate` and `originate_file` into `config`, with a warning if that file is empty.
// `running` may be null, and only saves work.
void read_originated(const Section& router, const Config* running, Config& config);

// Communities, separated by spaces. Throws Error.
Attributes parse_own_attributes(std::string_view text);

// Reads each [[originate]], but for its policy.
std::vector<Origination> read_originations(const Section& file);
Section origination_section(const Value& value);

}  // namespace kestrel::config
