#pragma once

#include <string>

#include "sim/model/blueprint.hpp"

// Import, the decision and export as the manual describes them: one route at a time, and with none
// of the router's code.

namespace kestrel::sim {

struct Route {
  const NeighborPlan* from = nullptr;  // null for the router's own
  std::uint32_t preference = 0;
  Attributes attributes;

  bool operator==(const Route&) const = default;
};

// One router's side of a session.
struct Side {
  const Identity& self;
  const NeighborPlan& neighbor;
  bool is_draining = false;
};

Route own_route(std::optional<Community> community);
std::optional<Route> imported(Side side, const Prefix& prefix, const Attributes& received);
std::optional<Route> best_of(std::vector<Route> routes);
std::optional<Attributes> exported(Side side, const Prefix& prefix, const Route& route);

std::string describe(const Attributes* attributes);
std::string describe(const std::optional<Route>& route);

}  // namespace kestrel::sim
