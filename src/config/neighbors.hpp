#pragma once

#include "config/config.hpp"
#include "config/section.hpp"

namespace kestrel::config {

// Reads [[neighbor]] and [group.NAME]. `config` holds what [router] says.
std::vector<NeighborConfig> read_neighbors(const Section& file, const Section& router,
                                           const Config& config);

}  // namespace kestrel::config
