#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// Reads [[neighbor]] and [group.NAME]. `config` holds what [router] and [rpki] say, and gains
// the prefix lists' sizes.
std::vector<NeighborConfig> read_neighbors(const Section& file, const Section& router,
                                           Config& config);

}  // namespace kestrel::config
