#pragma once

#include "core/config/config.hpp"

// A list that has entries now and would have none is usually a failed download.

namespace kestrel {

// One member's failed download must not hold up the others. So a route server's client whose own
// list would become empty keeps its import policy instead. Returns a warning for each.
std::vector<std::string> keep_emptied_client_lists(const Config& running, Config& candidate);

// Describes any other such list. The reload is then refused unless forced.
std::optional<std::string> emptied_list(const Config& running, const Config& candidate);

}  // namespace kestrel
