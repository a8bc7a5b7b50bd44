#pragma once

#include "lab/generate/random.hpp"
#include "lab/generate/recipe.hpp"

// Each part of the generator fills in its files. Members are listed from the core to the edge.

namespace kestrel::lab {

void generate_topology(const Recipe& recipe, Random& random, ScenarioText& text);
std::string generate_prefixes(const Recipe& recipe, Random& random, const Scenario& topology);
std::string generate_events(const Recipe& recipe, Random& random, const Scenario& scenario);

}  // namespace kestrel::lab
