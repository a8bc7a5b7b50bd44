#pragma once

#include <limits>
#include <span>
#include <vector>

#include "lab/check/solver.hpp"

namespace kestrel::lab {

// Prefixes that the same members originate in the same way take the same routes, so they are solved
// together.
using OriginClass = std::uint32_t;

// The route that every router must end up with, worked out from the scenario alone.
class Oracle {
 public:
  static constexpr RouterIndex no_route = std::numeric_limits<RouterIndex>::max();

  static constexpr OriginClass without_origin = 0;

  explicit Oracle(const Conditions& conditions);
  // Knows only the routes of `routers`, and those along their paths.
  Oracle(const Conditions& conditions, std::vector<RouterIndex> routers);

  [[nodiscard]] const std::vector<RouterIndex>& routers() const { return routers_; }
  [[nodiscard]] const Conditions& conditions() const { return conditions_; }
  [[nodiscard]] OriginClass class_of(PrefixIndex prefix) const { return class_of_[prefix]; }
  [[nodiscard]] std::span<const Source> sources(OriginClass origins) const {
    return classes_[origins].sources;
  }
  // The neighbor that the route comes from, `router` itself for its own, or no_route.
  [[nodiscard]] RouterIndex next_hop(OriginClass origins, RouterIndex router) const;
  // The same as a router reports it: 0 for its own route, and nothing if it has none.
  [[nodiscard]] std::optional<RouterId> neighbor_id(OriginClass origins, RouterIndex router) const;
  // How often the next hop's ASN stands in front of that router's path. There must be a route.
  [[nodiscard]] unsigned copies(OriginClass origins, RouterIndex router) const;
  // Without the tail.
  [[nodiscard]] std::vector<Asn> path(OriginClass origins, RouterIndex router) const;
  [[nodiscard]] std::size_t route_count(RouterIndex router) const { return route_counts_[router]; }
  // How many sessions carry the route, each direction counted apart. Withdrawing it takes at
  // least that many UPDATEs.
  [[nodiscard]] std::size_t advertisements(OriginClass origins) const;

 private:
  // There are tens of millions of next hops.
  using Short = std::uint16_t;
  static constexpr Short absent = std::numeric_limits<Short>::max();
  static_assert(max_routers < absent);
  using Hop = std::pair<Short, Short>;  // a router and its next hop

  struct Solution {
    std::vector<Source> sources;
    std::size_t prefixes = 0;
    std::vector<Short> next_hops;  // by place in the solver's scope
    std::vector<Hop> outside;      // in order: those beyond it with their own or a customer's route
  };

  void classify();
  void solve(Solver& solver, Solution& solution) const;

  Conditions conditions_;
  std::vector<RouterIndex> routers_;
  std::vector<Short> places_;  // by router
  Short scope_size_ = 0;
  std::vector<OriginClass> class_of_;
  std::vector<Solution> classes_;
  std::vector<std::size_t> route_counts_;
};

}  // namespace kestrel::lab
