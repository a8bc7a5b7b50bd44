#include "lab/generate/parts.hpp"

namespace kestrel::lab {

ScenarioText generate(const Recipe& recipe) {
  Random random{recipe.seed};
  ScenarioText text;
  generate_topology(recipe, random, text);
  text.prefixes = generate_prefixes(recipe, random, parse_scenario(text));
  text.events = generate_events(recipe, random, parse_scenario(text));
  return text;
}

}  // namespace kestrel::lab
