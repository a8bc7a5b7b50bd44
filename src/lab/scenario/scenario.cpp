#include "lab/scenario/scenario.hpp"

#include <algorithm>

#include "lab/support/text.hpp"

namespace kestrel::lab {

const Link* Scenario::link_between(RouterIndex router, RouterIndex neighbor) const {
  const auto& links = routers[router].links;
  const auto found = std::ranges::find(links, neighbor, &Link::neighbor);
  return found == links.end() ? nullptr : &*found;
}

std::string Scenario::session_name(SessionIndex session) const {
  return routers[sessions[session].a].name + " - " + routers[sessions[session].b].name;
}

ScenarioText ScenarioText::read(const std::filesystem::path& folder) {
  return {.routers = read_file(folder / "routers"),
          .sessions = read_file(folder / "sessions"),
          .prefixes = read_file(folder / "prefixes"),
          .events = read_file(folder / "events")};
}

void ScenarioText::write(const std::filesystem::path& folder) const {
  std::filesystem::create_directories(folder);
  write_file(folder / "routers", routers);
  write_file(folder / "sessions", sessions);
  write_file(folder / "prefixes", prefixes);
  write_file(folder / "events", events);
}

}  // namespace kestrel::lab
