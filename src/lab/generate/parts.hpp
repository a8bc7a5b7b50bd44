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

// Takes nine attribute sets in ten from each member, and returns them as the provider's lines.
std::string take_providers_share(std::string& prefixes);
// It speaks standard BGP, and sells transit to every member that has no other provider.
void add_provider(const Scenario& topology, const std::string& prefixes, ScenarioText& text);

// How many prefixes each member owns: by Zipf's law in a random order, except that from ten
// members on the last one has exactly a tenth.
std::vector<std::size_t> share_out(std::size_t prefixes, std::size_t members, Random& random);

}  // namespace kestrel::lab
