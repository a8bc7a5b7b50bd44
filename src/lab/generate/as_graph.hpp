#pragma once

#include <string_view>

#include "lab/scenario/scenario.hpp"

namespace kestrel::lab {

// The Internet has about 80,000.
inline constexpr std::size_t max_graph_ases = 250'000;

// The routers and sessions for a file in CAIDA's format of AS relationships, with one router for
// each of the `largest` ASes by customer cone, or for each AS if that is 0. Providers are listed
// before their customers. `file` is for refusals.
ScenarioText as_graph_topology(std::string_view file, std::string_view text, std::size_t largest);

}  // namespace kestrel::lab
