#include "lab/scenario/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "lab/support/text.hpp"

namespace kestrel::lab {

bool Router::rejects(Marks marks) const {
  return std::ranges::any_of(rejections,
                             [&](const Rule& rule) { return (rule.mark & marks) != 0; });
}

unsigned Router::prepends(Marks marks) const {
  unsigned count = 0;
  for (const Rule& rule : prependings) count += (rule.mark & marks) != 0 ? rule.count : 0;
  return count;
}

std::string community_text(Community community) {
  const std::uint32_t value = std::to_underlying(community);
  return fmt::format("{}:{}", value >> 16U, value & 0xffffU);
}

std::span<const Asn> without_tail(std::span<const Asn> path) {
  return {path.begin(), std::ranges::find(path, feeder_asn)};
}

Marks Scenario::mark_of(Community community) const {
  const auto found = std::ranges::find(marked, community);
  return found == marked.end() ? 0 : Marks{1} << static_cast<unsigned>(found - marked.begin());
}

const Link* Scenario::link_between(RouterIndex router, RouterIndex neighbor) const {
  const auto& links = routers[router].links;
  const auto found = std::ranges::find(links, neighbor, &Link::neighbor);
  return found == links.end() ? nullptr : &*found;
}

bool Scenario::has_impaired_links() const {
  return std::ranges::any_of(is_impaired, std::identity{});
}

std::string Scenario::session_name(SessionIndex session) const {
  return routers[sessions[session].a].name + " - " + routers[sessions[session].b].name;
}

ScenarioText ScenarioText::read(const std::filesystem::path& folder) {
  return {.routers = read_file(folder / "routers"),
          .sessions = read_file(folder / "sessions"),
          .prefixes = read_file(folder / "prefixes"),
          .events = read_file(folder / "events"),
          .policies =
              std::filesystem::exists(folder / "policies") ? read_file(folder / "policies") : ""};
}

void ScenarioText::write(const std::filesystem::path& folder) const {
  std::filesystem::create_directories(folder);
  write_file(folder / "routers", routers);
  write_file(folder / "sessions", sessions);
  write_file(folder / "prefixes", prefixes);
  write_file(folder / "events", events);
  std::filesystem::remove(folder / "policies");
  if (!policies.empty()) write_file(folder / "policies", policies);
}

}  // namespace kestrel::lab
