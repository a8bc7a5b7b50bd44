#include "lab/generate/as_graph.hpp"

#include "fuzz/fuzzing.hpp"
#include "lab/support/refusal.hpp"

namespace kestrel::fuzz {

void try_input(Bytes input) {
  for (const std::size_t largest : {0, 3}) {
    lab::ScenarioText text;
    try {
      text = lab::as_graph_topology("graph", as_text(input), largest);
    } catch (const lab::Refusal& refusal) {
      require(std::string_view{refusal.what()}.contains("graph"), "the refusal names the file");
      continue;
    }
    const lab::Scenario scenario = lab::parse_scenario(text);
    require(largest == 0 || scenario.routers.size() <= largest, "only the largest are taken");
    for (lab::RouterIndex router = 0; router < scenario.routers.size(); ++router) {
      for (const lab::Link& link : scenario.routers[router].links) {
        require(link.relationship != Relationship::customer || link.neighbor > router,
                "providers come before their customers");
      }
    }
  }
}

}  // namespace kestrel::fuzz
