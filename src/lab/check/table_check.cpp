#include "lab/check/table_check.hpp"

#include <fmt/format.h>

namespace kestrel::lab {

TableCheck::TableCheck(const Oracle& oracle, const PathRules& rules,
                       const PrefixDirectory& directory, RouterIndex router)
    : oracle_{oracle},
      rules_{rules},
      directory_{directory},
      scenario_{oracle.conditions().scenario()},
      router_{router},
      seen_(scenario_.prefixes.size()) {}

void TableCheck::add(const RouteGroup& routes) {
  directory_.find_all(routes.family, routes.prefixes, found_);
  routes_seen_ += found_.size();
  std::optional<OriginClass> matched;
  for (const auto& prefix : found_) {
    if (prefix.index == PrefixDirectory::unknown || seen_[prefix.index]) {
      report(prefix, routes, prefix.index != PrefixDirectory::unknown);
      continue;
    }
    seen_[prefix.index] = true;
    const OriginClass origins = oracle_.class_of(prefix.index);
    if (origins == matched || is_expected(origins, routes)) {
      matched = origins;
      ++routes_right_;
    } else {
      report(prefix, routes, false);
    }
  }
}

Findings TableCheck::finish() {
  if (routes_right_ == oracle_.route_count(router_)) return findings_;
  for (PrefixIndex prefix = 0; prefix < seen_.size(); ++prefix) {
    if (seen_[prefix] || oracle_.next_hop(oracle_.class_of(prefix), router_) == Oracle::no_route) {
      continue;
    }
    findings_.add(Flaw::missing_route, [&] {
      return fmt::format("{} has no route to {}; expected {}", scenario_.routers[router_].name,
                         to_string(scenario_.prefixes[prefix]), describe_expected(prefix));
    });
  }
  return findings_;
}

bool TableCheck::is_expected(OriginClass origins, const RouteGroup& routes) const {
  const RouterIndex next_hop = oracle_.next_hop(origins, router_);
  return next_hop != Oracle::no_route &&
         routes.neighbor == (next_hop == router_ ? RouterId{} : router_id(next_hop)) &&
         std::ranges::equal(routes.path, oracle_.path(origins, router_));
}

std::string TableCheck::describe_expected(PrefixIndex prefix) const {
  if (prefix == PrefixDirectory::unknown) return "none";
  const OriginClass origins = oracle_.class_of(prefix);
  const RouterIndex next_hop = oracle_.next_hop(origins, router_);
  if (next_hop == Oracle::no_route) return "none";
  return describe_route(scenario_, next_hop == router_ ? RouterId{} : router_id(next_hop),
                        oracle_.path(origins, router_));
}

void TableCheck::report(const PrefixDirectory::Found& prefix, const RouteGroup& routes,
                        bool is_repeat) {
  const bool reachable =
      prefix.index != PrefixDirectory::unknown &&
      oracle_.next_hop(oracle_.class_of(prefix.index), router_) != Oracle::no_route;
  Flaw flaw = rules_.diagnose(router_, routes);
  if (flaw == Flaw::wrong_best_path && !reachable) flaw = Flaw::stale_route;
  findings_.add(flaw, [&] {
    return fmt::format(
        "{} has {} for {}{}; expected {}", scenario_.routers[router_].name,
        describe_route(scenario_, routes.neighbor, routes.path),
        to_string(first_prefix(routes.family, routes.prefixes.subspan(prefix.offset))),
        is_repeat ? " as a second route" : "", describe_expected(prefix.index));
  });
}

}  // namespace kestrel::lab
