#include "lab/generate/as_graph.hpp"
#include "lab/generate/parts.hpp"
#include "lab/support/text.hpp"

namespace kestrel::lab {

ScenarioText generate(const Recipe& recipe) {
  Random random{recipe.seed};
  ScenarioText text;
  if (recipe.as_graph.empty()) {
    generate_topology(recipe, random, text);
  } else {
    text = as_graph_topology(recipe.as_graph.string(), read_file(recipe.as_graph), recipe.largest);
  }
  const Scenario topology = parse_scenario(text);
  if (recipe.real_table.empty()) {
    text.prefixes = generate_prefixes(recipe, random, topology);
  } else {
    text.prefixes = generate_real_prefixes(recipe, random, topology);
    text.policies = generate_policies(random, topology);
  }
  const std::string provided = recipe.from_provider ? take_providers_share(text.prefixes) : "";
  text.events = generate_events(recipe, random, parse_scenario(text));
  if (recipe.from_provider) add_provider(topology, provided, text);
  return text;
}

}  // namespace kestrel::lab
