#include "lab/scenario/placement.hpp"

#include <algorithm>

namespace kestrel::lab {

std::vector<HostIndex> place_routers(const Scenario& scenario, std::size_t hosts) {
  // Holding a table costs about as much as this many sessions do.
  constexpr std::size_t table_load = 6;
  std::vector<std::pair<std::size_t, MemberIndex>> members;
  for (MemberIndex member = 0; member < scenario.members.size(); ++member) {
    std::size_t load = 0;
    for (const RouterIndex router : scenario.members[member].routers) {
      load += table_load + scenario.routers[router].links.size();
    }
    members.emplace_back(load, member);
  }
  std::ranges::sort(members, std::greater{});

  std::vector<std::size_t> loads(hosts);
  std::vector<HostIndex> host_of(scenario.routers.size());
  for (const auto& [load, member] : members) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += load;
    for (const RouterIndex router : scenario.members[member].routers) {
      host_of[router] = static_cast<HostIndex>(lightest - loads.begin());
    }
  }
  return host_of;
}

}  // namespace kestrel::lab
