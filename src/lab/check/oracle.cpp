#include "lab/check/oracle.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <stdexcept>

#include "lab/support/parallel.hpp"

namespace kestrel::lab {
namespace {

std::vector<RouterIndex> all_routers(const Scenario& scenario) {
  std::vector<RouterIndex> routers(scenario.routers.size());
  std::iota(routers.begin(), routers.end(), 0);
  return routers;
}

// The routers, their providers and internal neighbors, theirs, and so on.
std::vector<bool> scope_of(const Scenario& scenario, std::vector<RouterIndex> routers) {
  std::vector<bool> scope(scenario.routers.size());
  while (!routers.empty()) {
    const RouterIndex router = routers.back();
    routers.pop_back();
    if (scope[router]) continue;
    scope[router] = true;
    for (const Link& link : scenario.routers[router].links) {
      if (link.relationship == Relationship::provider ||
          link.relationship == Relationship::internal) {
        routers.push_back(link.neighbor);
      }
    }
  }
  return scope;
}

}  // namespace

Oracle::Oracle(const Conditions& conditions)
    : Oracle{conditions, all_routers(conditions.scenario())} {}

Oracle::Oracle(const Conditions& conditions, std::vector<RouterIndex> routers)
    : conditions_{conditions}, routers_{std::move(routers)} {
  classify();
  const std::vector<bool> scope = scope_of(conditions.scenario(), routers_);
  for (const bool is_in_scope : scope) places_.push_back(is_in_scope ? scope_size_++ : absent);
  const std::size_t parts = usable_cores();
  parallel_for(parts, [&](std::size_t part) {
    Solver solver{conditions_, scope};
    for (std::size_t origins = part; origins < classes_.size(); origins += parts) {
      if (origins == without_origin || classes_[origins].prefixes > 0)
        solve(solver, classes_[origins]);
    }
  });
  route_counts_.resize(scope.size());
  for (const Solution& solution : classes_) {
    if (solution.prefixes == 0) continue;
    for (const RouterIndex router : routers_) {
      if (solution.next_hops[places_[router]] != absent) route_counts_[router] += solution.prefixes;
    }
  }
}

void Oracle::solve(Solver& solver, Solution& solution) const {
  solution.next_hops.assign(scope_size_, absent);
  for (const RouterIndex router : solver.solve(solution.sources)) {
    const auto next = static_cast<Short>(solver.next_hop(router));
    if (places_[router] == absent) {
      solution.outside.emplace_back(router, next);
    } else {
      solution.next_hops[places_[router]] = next;
    }
  }
  std::ranges::sort(solution.outside);
}

RouterIndex Oracle::next_hop(OriginClass origins, RouterIndex router) const {
  const Solution& solution = classes_[origins];
  if (places_[router] != absent) {
    const Short next = solution.next_hops[places_[router]];
    return next == absent ? no_route : next;
  }
  const auto found = std::ranges::lower_bound(solution.outside, router, {}, &Hop::first);
  if (found == solution.outside.end() || found->first != router)
    throw std::logic_error{"the oracle was not solved for this router"};
  return found->second;
}

// Each prefix starts in the class without sources, and each origination moves it on to the class
// with one more.
void Oracle::classify() {
  const Scenario& scenario = conditions_.scenario();
  class_of_.assign(scenario.prefixes.size(), without_origin);
  classes_.resize(1);
  for (MemberIndex member = 0; member < scenario.members.size(); ++member) {
    std::map<std::pair<OriginClass, Source>, OriginClass> successors;
    for (const OriginationIndex index : scenario.members[member].originations) {
      if (conditions_.is_withdrawn(index)) continue;
      const Origination& origination = scenario.originations[index];
      OriginClass& origins = class_of_[origination.prefix];
      const bool is_fed = scenario.is_fed(origination);
      const Source source{member, origination.exported, is_fed, origination.marks,
                          !is_fed && scenario.prefixes[origination.prefix].length() == 0};
      const auto [next, is_new] = successors.try_emplace({origins, source}, classes_.size());
      if (is_new) {
        classes_.push_back({.sources = classes_[origins].sources});
        classes_.back().sources.push_back(source);
      }
      origins = next->second;
    }
  }
  for (const OriginClass origins : class_of_) ++classes_[origins].prefixes;
}

std::size_t Oracle::advertisements(OriginClass origins) const {
  Solver solver{conditions_, std::vector(places_.size(), true)};
  solver.solve(classes_[origins].sources);
  return solver.count_advertisements();
}

unsigned Oracle::copies(OriginClass origins, RouterIndex router) const {
  const auto& routers = conditions_.scenario().routers;
  const Router& next = routers[next_hop(origins, router)];
  return next.asn == routers[router].asn ? 0
                                         : 1 + next.prepends(marks_of(classes_[origins].sources));
}

std::optional<RouterId> Oracle::neighbor_id(OriginClass origins, RouterIndex router) const {
  const RouterIndex next = next_hop(origins, router);
  if (next == no_route) return std::nullopt;
  return next == router ? RouterId{} : router_id(next);
}

std::vector<Asn> Oracle::path(OriginClass origins, RouterIndex router) const {
  const auto& routers = conditions_.scenario().routers;
  std::vector<Asn> path;
  for (RouterIndex next = next_hop(origins, router); next != router && next != no_route;
       next = next_hop(origins, router)) {
    path.insert(path.end(), copies(origins, router), routers[next].asn);
    router = next;
  }
  return path;
}

}  // namespace kestrel::lab
