#include "lab/check/latitude.hpp"

#include <algorithm>

namespace kestrel::lab {

Latitude::Latitude(const Oracle& oracle)
    : oracle_{oracle}, without_{oracle.conditions().without_lossy_links()} {
  for (WayIndex way = 0; way < oracle.conditions().scenario().ways(); ++way) {
    if (oracle.conditions().is_lossy(session_of(way))) lossy_ways_.push_back(way);
  }
}

bool Latitude::concerns(OriginClass origins) const {
  const Scenario& scenario = oracle_.conditions().scenario();
  return std::ranges::any_of(lossy_ways_, [&](WayIndex way) {
    return oracle_.next_hop(origins, scenario.receiver_of(way)) == scenario.sender_of(way);
  });
}

bool Latitude::leads_to(OriginClass origins, TailIndex tail, RouterIndex router,
                        std::span<const Asn> path) const {
  const Scenario& scenario = oracle_.conditions().scenario();
  const auto inside = without_tail(path);
  const Asn origin = inside.empty() ? scenario.routers[router].asn : inside.back();
  return std::ranges::equal(path.subspan(inside.size()), scenario.tails[tail]) &&
         std::ranges::any_of(oracle_.sources(origins), [&](const Source& source) {
           return scenario.members[source.member].asn == origin &&
                  (source.exported || inside.empty());
         });
}

}  // namespace kestrel::lab
