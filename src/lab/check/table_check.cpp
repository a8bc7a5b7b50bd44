#include "lab/check/table_check.hpp"

#include "lab/check/nlri.hpp"

namespace kestrel::lab {

TableCheck::TableCheck(const Oracle& oracle, const PathRules& rules, RouterIndex router,
                       const Latitude* latitude)
    : oracle_{oracle},
      rules_{rules},
      latitude_{latitude},
      scenario_{oracle.conditions().scenario()},
      router_{router},
      seen_(scenario_.prefixes.size()) {}

void TableCheck::add(const AlikeRoutes& routes) {
  verdict_.reset();
  flaw_.reset();
  for_each_prefix(routes.family, routes.prefixes, [&](unsigned length, Bytes address) {
    add(Prefix{Address{routes.family, address}, length}, routes);
  });
}

void TableCheck::add(const Prefix& prefix, const AlikeRoutes& routes) {
  ++routes_seen_;
  OriginClass origins = Oracle::without_origin;
  TailIndex tail = 0;
  bool is_repeat = false;
  if (const auto known = scenario_.prefix_indexes.find(prefix);
      known != scenario_.prefix_indexes.end()) {
    origins = oracle_.class_of(known->second);
    tail = scenario_.tail_of[known->second];
    is_repeat = seen_[known->second];
    seen_[known->second] = true;
  }
  const auto expected = oracle_.neighbor_id(origins, router_);
  if (!verdict_ || verdict_->origins != origins || verdict_->tail != tail) {
    verdict_ = {origins, tail,
                (expected == routes.neighbor &&
                 std::ranges::equal(routes.path, expected_path(origins, tail))) ||
                    is_tolerated(origins, tail, routes)};
  }
  if (!is_repeat && verdict_->is_right) return;
  if (!flaw_) flaw_ = rules_.diagnose(router_, routes);
  findings_.add(flaw_ == Flaw::wrong_best_path && !expected ? Flaw::stale_route : *flaw_, [&] {
    return fmt::format("{} has {} for {}{}; expected {}", scenario_.routers[router_].name,
                       describe_route(scenario_, routes.neighbor, routes.path), to_string(prefix),
                       is_repeat ? " as a second route" : "", describe_expected(origins, tail));
  });
}

// It need not be the best, but must be a lawful way to the prefix.
bool TableCheck::is_tolerated(OriginClass origins, TailIndex tail,
                              const AlikeRoutes& routes) const {
  return latitude_ != nullptr && latitude_->concerns(origins) &&
         latitude_->leads_to(origins, tail, router_, routes.path) &&
         rules_.diagnose(router_, routes) == Flaw::wrong_best_path;
}

Findings TableCheck::finish() {
  for (PrefixIndex prefix = 0; prefix < seen_.size(); ++prefix) {
    const OriginClass origins = oracle_.class_of(prefix);
    if (seen_[prefix] || !oracle_.neighbor_id(origins, router_)) continue;
    if (latitude_ != nullptr && latitude_->may_lack(origins, router_)) continue;
    findings_.add(Flaw::missing_route, [&] {
      return fmt::format("{} has no route to {}; expected {}", scenario_.routers[router_].name,
                         to_string(scenario_.prefixes[prefix]),
                         describe_expected(origins, scenario_.tail_of[prefix]));
    });
  }
  return findings_;
}

std::vector<Asn> TableCheck::expected_path(OriginClass origins, TailIndex tail) const {
  std::vector<Asn> path = oracle_.path(origins, router_);
  path.insert(path.end(), scenario_.tails[tail].begin(), scenario_.tails[tail].end());
  return path;
}

std::string TableCheck::describe_expected(OriginClass origins, TailIndex tail) const {
  const auto neighbor = oracle_.neighbor_id(origins, router_);
  return neighbor ? describe_route(scenario_, *neighbor, expected_path(origins, tail)) : "none";
}

void PathCheck::add(const AlikeRoutes& routes) {
  path_.assign(routes.path.begin(), routes.path.end());
  if (!seen_.insert(path_).second) return;
  const Flaw flaw = rules_.diagnose(router_, routes);
  if (flaw != Flaw::loop && flaw != Flaw::leak) return;
  findings_.note(flaw, fmt::format("{} has {}", scenario_.routers[router_].name,
                                   describe_route(scenario_, routes.neighbor, routes.path)));
}

}  // namespace kestrel::lab
