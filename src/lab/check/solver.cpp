#include "lab/check/solver.hpp"

#include <algorithm>

// Passing a route on always makes it worse: its preference never rises, and it either grows longer
// or turns internal. So, as in Dijkstra's algorithm, the best offers not yet taken are final, and
// an exchange has exactly one stable state.

namespace kestrel::lab {

Solver::Solver(const Conditions& conditions, const std::vector<bool>& scope)
    : conditions_{conditions}, scenario_{conditions.scenario()} {
  for (const Router& router : scenario_.routers) {
    nodes_.push_back({.member = router.member});
    first_links_.push_back(links_.size());
    std::ranges::copy_if(router.links, std::back_inserter(links_), [&](const Link& link) {
      return conditions.is_usable(link.session) &&
             (scope[link.neighbor] || link.relationship == Relationship::provider ||
              link.relationship == Relationship::internal);
    });
  }
  first_links_.push_back(links_.size());
}

std::span<const RouterIndex> Solver::solve(std::span<const Source> sources) {
  for (const RouterIndex router : routed_) nodes_[router] = {.member = nodes_[router].member};
  routed_.clear();
  marks_ = marks_of(sources);
  is_own_default_ = std::ranges::any_of(sources, &Source::is_own_default);
  for (const Source& source : sources) originate(source);
  for (auto& levels : offered_) {
    // By index, since taking an offer may add levels.
    for (std::size_t level = 0; level != levels.size();) {
      if (levels[level].empty()) {
        ++level;
        continue;
      }
      const RouterIndex router = levels[level].back();
      levels[level].pop_back();
      if (!nodes_[router].is_final) take(router, true);
    }
  }
  return routed_;
}

std::size_t Solver::count_advertisements() const {
  std::size_t count = 0;
  for (const RouterIndex router : routed_) {
    if (!nodes_[router].passes_on) continue;
    count += std::ranges::count_if(links_of(router),
                                   [&](const Link& link) { return may_send(router, link); });
  }
  return count;
}

std::span<const Link> Solver::links_of(RouterIndex router) const {
  return std::span{links_}.first(first_links_[router + 1]).subspan(first_links_[router]);
}

void Solver::originate(const Source& source) {
  const std::span routers{scenario_.members[source.member].routers};
  for (const RouterIndex router : source.is_fed ? routers.first(1) : routers) {
    if (!conditions_.is_present(router)) continue;
    nodes_[router].best = {.preference = Preference::own, .from = router};
    take(router, source.exported);
  }
}

void Solver::take(RouterIndex router, bool passes_on) {
  routed_.push_back(router);
  nodes_[router].is_final = true;
  nodes_[router].passes_on = passes_on;
  if (passes_on) pass_on(router);
}

void Solver::pass_on(RouterIndex router) {
  const Offer best = nodes_[router].best;
  const unsigned prepends = marks_ == 0 ? 0 : scenario_.routers[router].prepends(marks_);
  const std::uint32_t distance_outside = 2 * (best.distance / 2 + 1 + prepends);
  for (const Link& link : links_of(router)) {
    Node& neighbor = nodes_[link.neighbor];
    if (neighbor.is_final) continue;
    Offer offer{Preference::provider, distance_outside, router};
    if (link.relationship == Relationship::provider) offer.preference = Preference::customer;
    if (link.relationship == Relationship::peer) offer.preference = Preference::peer;
    if (link.relationship == Relationship::internal)
      offer = {best.preference, best.distance + 1, router};
    if (offer > neighbor.best || !may_send(router, link)) continue;
    if (marks_ != 0 && !offer.is_internal() && scenario_.routers[link.neighbor].rejects(marks_))
      continue;
    neighbor.best = offer;
    auto& levels = offered_[std::to_underlying(offer.preference)];
    if (offer.distance >= levels.size()) levels.resize(offer.distance + 1);
    levels[offer.distance].push_back(link.neighbor);
  }
}

bool Solver::may_send(RouterIndex router, const Link& link) const {
  const Offer& best = nodes_[router].best;
  if (link.relationship == Relationship::internal) return !best.is_internal();
  if (link.relationship != Relationship::customer &&
      (is_own_default_ || best.preference > Preference::customer)) {
    return false;
  }
  return !crosses(router, nodes_[link.neighbor].member);
}

bool Solver::crosses(RouterIndex router, MemberIndex member) const {
  for (; nodes_[router].member != member; router = next_hop(router)) {
    if (next_hop(router) == router) return false;
  }
  return true;
}

}  // namespace kestrel::lab
