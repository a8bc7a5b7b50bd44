#pragma once

#include "lab/generate/random.hpp"
#include "lab/generate/recipe.hpp"

// Each part of the generator fills in its files. Members are listed from the core to the edge.

namespace kestrel::lab {

void generate_topology(const Recipe& recipe, Random& random, ScenarioText& text);
std::string generate_prefixes(const Recipe& recipe, Random& random, const Scenario& topology);
std::string generate_real_prefixes(const Recipe& recipe, Random& random, const Scenario& topology);
std::string generate_policies(Random& random, const Scenario& topology);
std::string generate_events(const Recipe& recipe, Random& random, const Scenario& scenario);

// How many prefixes each member owns: by Zipf's law in a random order, except that from ten
// members on the last one has exactly a tenth.
std::vector<std::size_t> share_out(std::size_t prefixes, std::size_t members, Random& random);

}  // namespace kestrel::lab
