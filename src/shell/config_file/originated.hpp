#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// Reads `originate` and `originate_file`.
std::vector<OriginatedGroup> read_originated(const Section& router,
                                             std::vector<std::string>& warnings);

// Communities, separated by spaces. Throws Error.
Attributes parse_own_attributes(std::string_view text);

// Reads each [[originate]], but for its policy.
std::vector<Origination> read_originations(const Section& file);
Section origination_section(const Value& value);

}  // namespace kestrel::config
