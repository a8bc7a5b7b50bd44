#pragma once

#include <string_view>
#include <vector>

#include "base/attributes.hpp"

// The small notations inside strings and list files. Each parser throws Error.

namespace kestrel::config {

Prefix parse_prefix(std::string_view text);

// Adds "100:7", "1:2:3" or a well-known name such as "no-export" to the list of its kind.
void parse_community(std::string_view text, std::vector<Community>& communities,
                     std::vector<LargeCommunity>& large_communities);

}  // namespace kestrel::config
