#pragma once

#include <functional>
#include <string>

#include "sim/model/blueprint.hpp"

// Import, the decision and export as the manual describes them: one route at a time, and with none
// of the router's code.

namespace kestrel::sim {

struct Route {
  const NeighborPlan* from = nullptr;  // null for the router's own
  std::uint32_t preference = 0;
  Attributes attributes;
  bool is_request = false;  // for a blackhole, and honored
  bool discards = false;
  // A client's route that a well-known community keeps from all others. Like a rule's verdict,
  // this is judged on import, and so follows a reload only as its walk goes on.
  bool stays_at_server = false;
  bool is_last_resort = false;  // its link is suspect

  [[nodiscard]] bool is_served() const {
    return from != nullptr && from->relationship == Relationship::route_server_client;
  }
  bool operator==(const Route&) const = default;
};

// One router's side of a session.
struct Side {
  const Blueprint& router;
  const NeighborPlan& neighbor;
  bool is_draining = false;
  bool is_antique = false;  // with two-byte ASes, and messages of 4,096 bytes
  bool removes_meds = false;
  const std::function<bool(const Prefix&)>* hides = nullptr;  // inside an aggregate
  bool is_poor = false;
};

// It may not fit in every UPDATE.
inline bool is_bulky(const Attributes& route) { return route.communities.size() > 500; }

bool passes(const Blueprint& router, const Policy& policy, const Prefix& prefix, Asn prepended,
            Attributes& route);
std::optional<Route> own_route(const Blueprint& router, const Prefix& prefix);
// Those that it may originate, other than by its list.
std::vector<Prefix> live_prefixes(const Blueprint& router);
std::optional<Route> imported(Side side, const Prefix& prefix, const Attributes& received);
std::optional<Route> best_of(const Blueprint& router, std::vector<Route> routes,
                             bool removes_meds = false);
// The next hops that share the traffic.
std::vector<Address> ecmp_set_of(const Blueprint& router, std::vector<Route> routes,
                                 bool removes_meds);
std::optional<Attributes> exported(Side side, const Prefix& prefix, const Route& route);

// For a route server: a client's route as another neighbor gets it, whatever its size.
std::optional<Attributes> served(Side side, const Prefix& prefix, const Route& route);
// What stands in for the installed route towards a client, given all eligible offers.
std::optional<Route> best_for_client(Side side, const Prefix& prefix,
                                     std::optional<Route> installed, std::vector<Route> offers);

std::string describe(const Attributes* attributes);
std::string describe(const std::optional<Route>& route);

}  // namespace kestrel::sim
