#pragma once

#include "config/config.hpp"
#include "config/section.hpp"

namespace kestrel::config {

// Reads `originate` and `originate_file`.
std::vector<OriginatedGroup> read_originated(const Section& router);

}  // namespace kestrel::config
