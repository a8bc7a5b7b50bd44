#pragma once

#include "lab/check/oracle.hpp"

namespace kestrel::lab {

// A router may use a lossy link, rank it lower or give it up, so the routes that could cross one
// have no single right state. All others still have.
class Latitude {
 public:
  // `oracle` takes the lossy links for sound, and must know every router.
  explicit Latitude(const Oracle& oracle);

  // Whether the oracle sends these routes over a lossy link anywhere.
  [[nodiscard]] bool concerns(OriginClass origins) const;
  // Whether the router, to which the oracle gives such a route, has none without the lossy links.
  [[nodiscard]] bool may_lack(OriginClass origins, RouterIndex router) const {
    return without_.next_hop(origins, router) == Oracle::no_route;
  }
  // Whether this path of the router's ends at a member that originates the routes, and the tail.
  [[nodiscard]] bool leads_to(OriginClass origins, TailIndex tail, RouterIndex router,
                              std::span<const Asn> path) const;

 private:
  const Oracle& oracle_;
  Oracle without_;  // its classes are the same, as they follow from the originations
  std::vector<WayIndex> lossy_ways_;
};

}  // namespace kestrel::lab
