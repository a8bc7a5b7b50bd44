#include "lab/check/path_rules.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel::lab {
namespace {

RouterIndex router_with(RouterId id) { return std::to_underlying(id) - first_router_id; }

}  // namespace

PathRules::PathRules(const Conditions& conditions) : conditions_{conditions} {
  const auto& routers = conditions.scenario().routers;
  for (const Router& router : routers) {
    for (const Link& link : router.links) {
      Adjacency& entry = adjacencies_[{router.asn, routers[link.neighbor].asn}];
      entry.from_customer |= link.relationship == Relationship::customer;
      entry.from_provider |= link.relationship == Relationship::provider;
      entry.usable |= conditions.is_usable(link.session);
    }
  }
}

Flaw PathRules::diagnose(RouterIndex router, const AlikeRoutes& routes) const {
  const Asn holder = conditions_.scenario().routers[router].asn;
  if (std::ranges::find(routes.path, holder) != routes.path.end()) return Flaw::loop;
  std::vector<Asn> members;
  std::ranges::unique_copy(without_tail(routes.path), std::back_inserter(members));
  if (is_leak(holder, members)) return Flaw::leak;
  return is_dead(router, {.neighbor = routes.neighbor, .path = members}) ? Flaw::stale_route
                                                                         : Flaw::wrong_best_path;
}

bool PathRules::are_connected(Asn a, Asn b) const { return adjacency(a, b).usable; }

PathRules::Adjacency PathRules::adjacency(Asn receiver, Asn sender) const {
  const auto found = adjacencies_.find({receiver, sender});
  return found == adjacencies_.end() ? Adjacency{} : found->second;
}

// A member in the middle of a path must have a customer on at least one side.
bool PathRules::is_leak(Asn holder, std::span<const Asn> path) const {
  for (Asn receiver = holder; path.size() >= 2; path = path.subspan(1)) {
    const Asn carrier = path[0];
    if (!adjacency(receiver, carrier).from_provider && !adjacency(carrier, path[1]).from_customer) {
      return true;
    }
    receiver = carrier;
  }
  return false;
}

bool PathRules::is_dead(RouterIndex router, const AlikeRoutes& routes) const {
  if (routes.neighbor == RouterId{}) return true;  // no longer originated
  const Link* link = conditions_.scenario().link_between(router, router_with(routes.neighbor));
  if (link == nullptr || !conditions_.is_usable(link->session)) return true;
  Asn receiver = conditions_.scenario().routers[router].asn;
  return std::ranges::any_of(routes.path, [&](Asn sender) {
    return !are_connected(std::exchange(receiver, sender), sender);
  });
}

std::string describe_route(const Scenario& scenario, RouterId neighbor, std::span<const Asn> path) {
  if (neighbor == RouterId{} && path.empty()) return "its own route";
  std::string text = path.empty() ? "an empty path" : "path";
  for (const Asn asn : path) text += fmt::format(" {}", std::to_underlying(asn));
  if (neighbor == RouterId{}) return text + " from its feeder";
  const RouterIndex index = router_with(neighbor);
  return fmt::format(
      "{} from {}", text,
      index < scenario.routers.size() ? scenario.routers[index].name : to_string(neighbor));
}

}  // namespace kestrel::lab
