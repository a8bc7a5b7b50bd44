#pragma once

#include "config/config.hpp"
#include "config/section.hpp"

namespace kestrel::config {

// Reads [[neighbor]] and [group.NAME]. `config` holds what [router] and [rpki] say, and gains
// the prefix lists' sizes.
std::vector<NeighborConfig> read_neighbors(const Section& file, const Section& router,
                                           Config& config);

}  // namespace kestrel::config
