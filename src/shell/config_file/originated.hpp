#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// Reads `originate` and `originate_file`.
std::vector<OriginatedGroup> read_originated(const Section& router,
                                             std::vector<std::string>& warnings);

}  // namespace kestrel::config
