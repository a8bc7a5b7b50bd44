#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

namespace kestrel::config {

// Reads [route_server], and gives each client the next hops of its AS. `sections` are those of
// `neighbors`.
void read_route_server(const Section& file, const std::vector<Section>& sections,
                       std::vector<NeighborConfig>& neighbors, Config& config);

}  // namespace kestrel::config
