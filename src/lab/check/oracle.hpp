#pragma once

#include <limits>
#include <span>
#include <vector>

#include "lab/scenario/conditions.hpp"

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

  [[nodiscard]] const Conditions& conditions() const { return conditions_; }
  [[nodiscard]] OriginClass class_of(PrefixIndex prefix) const { return class_of_[prefix]; }
  // The neighbor that the route comes from, `router` itself for its own, or no_route.
  [[nodiscard]] RouterIndex next_hop(OriginClass origins, RouterIndex router) const {
    return classes_[origins].next_hop[router];
  }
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

  struct Source {
    MemberIndex member = 0;
    bool exported = true;
    bool is_fed = false;
    Marks marks = 0;

    auto operator<=>(const Source&) const = default;
  };
  struct Solution {
    std::vector<Source> sources;
    std::size_t prefixes = 0;
    std::vector<RouterIndex> next_hop;

    // A prefix with any has one source.
    [[nodiscard]] Marks marks() const { return sources.empty() ? 0 : sources.front().marks; }
  };

 private:
  void classify();

  Conditions conditions_;
  std::vector<bool> usable_;
  std::vector<OriginClass> class_of_;
  std::vector<Solution> classes_;
  std::vector<std::size_t> route_counts_;
};

}  // namespace kestrel::lab
