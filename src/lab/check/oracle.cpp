#include "lab/check/oracle.hpp"

#include <algorithm>
#include <map>
#include <queue>

#include "lab/support/parallel.hpp"

// Passing a route on always makes it worse: its standing never rises, and it either grows longer
// or turns internal. So, as in Dijkstra's algorithm, the best offer not yet taken is final, and an
// exchange has exactly one stable state.

namespace kestrel::lab {
namespace {

enum class Standing : std::uint8_t { own, customer, peer, provider };

// The fields are in the order of the decision, and the least offer wins.
struct Offer {
  Standing standing = Standing::own;
  std::uint32_t length = 0;
  bool internal = false;
  RouterIndex from = 0;
  RouterIndex to = 0;

  // One word in the same order, which is all that the queue holds.
  [[nodiscard]] std::uint64_t key() const {
    static_assert(max_routers <= 0xffff);
    return std::uint64_t{std::to_underlying(standing)} << 62U | std::uint64_t{length} << 33U |
           std::uint64_t{internal} << 32U | from << 16U | to;
  }
  static RouterIndex receiver_of(std::uint64_t key) { return key & 0xffffU; }
};

// The standing of a route at a neighbor that is our `relationship`.
Standing standing_at(Relationship relationship) {
  if (relationship == Relationship::provider) return Standing::customer;
  return relationship == Relationship::peer ? Standing::peer : Standing::provider;
}

class Solver {
 public:
  Solver(const Conditions& conditions, const std::vector<bool>& usable, Oracle::Solution& solution)
      : conditions_{conditions},
        scenario_{conditions.scenario()},
        usable_{usable},
        solution_{solution},
        best_(scenario_.routers.size(), {.standing = Standing::provider, .length = 1U << 28U}) {}

  void solve() {
    solution_.next_hop.assign(scenario_.routers.size(), Oracle::no_route);
    for (const auto& source : solution_.sources) {
      for (const RouterIndex router : scenario_.members[source.member].routers) {
        if (!conditions_.is_present(router)) continue;
        if (source.is_fed && router != scenario_.members[source.member].routers.front()) continue;
        solution_.next_hop[router] = router;
        best_[router] = {.from = router, .to = router};
        if (source.exported) pass_on(router);
      }
    }
    while (!offers_.empty()) {
      const RouterIndex router = Offer::receiver_of(offers_.top());
      offers_.pop();
      if (solution_.next_hop[router] != Oracle::no_route) continue;
      solution_.next_hop[router] = best_[router].from;
      pass_on(router);
    }
  }

  // Call after solve().
  [[nodiscard]] std::size_t count_advertisements() const {
    std::size_t count = 0;
    for (const RouterIndex router : senders_) {
      count += std::ranges::count_if(scenario_.routers[router].links, [&](const Link& link) {
        return usable_[link.session] && may_send(best_[router], link);
      });
    }
    return count;
  }

 private:
  void pass_on(RouterIndex router) {
    senders_.push_back(router);
    const Offer best = best_[router];
    const unsigned length_outside =
        best.length + 1 + scenario_.routers[router].prepends(solution_.marks());
    for (const Link& link : scenario_.routers[router].links) {
      if (solution_.next_hop[link.neighbor] != Oracle::no_route) continue;
      const bool internal = link.relationship == Relationship::internal;
      const Offer offer{internal ? best.standing : standing_at(link.relationship),
                        internal ? best.length : length_outside, internal, router, link.neighbor};
      if (offer.key() > best_[link.neighbor].key() || !usable_[link.session] ||
          !may_send(best, link) ||
          (!internal && scenario_.routers[link.neighbor].rejects(solution_.marks()))) {
        continue;
      }
      best_[link.neighbor] = offer;
      offers_.push(offer.key());
    }
  }

  [[nodiscard]] bool may_send(const Offer& best, const Link& link) const {
    if (link.relationship == Relationship::internal) return !best.internal;
    if (link.relationship != Relationship::customer && best.standing > Standing::customer) {
      return false;
    }
    return !crosses(best.to, scenario_.routers[link.neighbor].member);
  }

  [[nodiscard]] bool crosses(RouterIndex router, MemberIndex member) const {
    while (scenario_.routers[router].member != member) {
      if (solution_.next_hop[router] == router) return false;
      router = solution_.next_hop[router];
    }
    return true;
  }

  const Conditions& conditions_;
  const Scenario& scenario_;
  const std::vector<bool>& usable_;
  Oracle::Solution& solution_;
  std::vector<Offer> best_;  // by router, so far
  std::vector<RouterIndex> senders_;
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> offers_;
};

}  // namespace

Oracle::Oracle(const Conditions& conditions) : conditions_{conditions} {
  const Scenario& scenario = conditions.scenario();
  classify();
  for (SessionIndex session = 0; session < scenario.sessions.size(); ++session) {
    usable_.push_back(conditions.is_usable(session));
  }
  parallel_for(classes_.size(), [&](std::size_t origins) {
    if (origins == without_origin || classes_[origins].prefixes > 0) {
      Solver{conditions_, usable_, classes_[origins]}.solve();
    }
  });
  route_counts_.resize(scenario.routers.size());
  for (const Solution& solution : classes_) {
    for (RouterIndex router = 0; router < solution.next_hop.size(); ++router) {
      if (solution.next_hop[router] != no_route) route_counts_[router] += solution.prefixes;
    }
  }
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
      const Source source{member, origination.exported, scenario.is_fed(origination),
                          origination.marks};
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
  Solution solution{.sources = classes_[origins].sources};
  Solver solver{conditions_, usable_, solution};
  solver.solve();
  return solver.count_advertisements();
}

unsigned Oracle::copies(OriginClass origins, RouterIndex router) const {
  const auto& routers = conditions_.scenario().routers;
  const Router& next = routers[next_hop(origins, router)];
  return next.asn == routers[router].asn ? 0 : 1 + next.prepends(classes_[origins].marks());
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
