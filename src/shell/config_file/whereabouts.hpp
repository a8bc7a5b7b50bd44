#pragma once

#include "core/config/config.hpp"
#include "shell/config_file/section.hpp"

// Where a neighbor is: at an address, anywhere in a range, or at the far end of an interface.

namespace kestrel::config {

std::string read_text(const Value& value, std::size_t longest);
void read_whereabouts(const Section& section, NeighborConfig& neighbor);
// Gives each its default name, and refuses those that could not be told apart.
void name_and_tell_apart(std::vector<NeighborConfig>& neighbors, const std::vector<Value>& sources);

}  // namespace kestrel::config
