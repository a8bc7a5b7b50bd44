// The reference's own routes, as docs/origination.md ranks the ways to them.

#include "sim/model/reference.hpp"

namespace kestrel::sim {
namespace {

bool has(const HostState& host, const Prefix& prefix) {
  return host.has_carrier && (host.subnets.contains(prefix) || host.statics.contains(prefix));
}

std::optional<Attributes> from_the_host(const Blueprint& router, const Prefix& prefix) {
  const auto is_had = [&](const Prefix& witness) { return has(router.host, witness); };
  for (const auto& [prefixes, witnesses] : router.conditional) {
    const bool holds = witnesses.empty() ? is_had(prefix) : std::ranges::any_of(witnesses, is_had);
    if (holds && prefixes.contains(prefix)) return Attributes{.communities = prefixes.at(prefix)};
  }
  Attributes route{.origin = Origin::incomplete};
  if (router.host_policy && is_had(prefix) &&
      passes(router, *router.host_policy, prefix, {}, route)) {
    return route;
  }
  return std::nullopt;
}

std::optional<Attributes> own_attributes(const Blueprint& router, const Prefix& prefix) {
  if (const auto listed = router.originated.find(prefix); listed != router.originated.end()) {
    return Attributes{.communities = listed->second};
  }
  if (const auto told = router.announced.find(prefix); told != router.announced.end()) {
    return Attributes{.communities = told->second.communities};
  }
  return from_the_host(router, prefix);
}

}  // namespace

std::optional<Route> own_route(const Blueprint& router, const Prefix& prefix) {
  // Both beat any learned route. A default route's own value marks it for export.
  const std::uint32_t preference =
      std::numeric_limits<std::uint32_t>::max() - (prefix.length() == 0 ? 1 : 0);
  return own_attributes(router, prefix).transform([&](Attributes attributes) {
    return Route{.preference = preference, .attributes = std::move(attributes)};
  });
}

std::vector<Prefix> live_prefixes(const Blueprint& router) {
  std::vector<Prefix> prefixes{router.host.subnets.begin(), router.host.subnets.end()};
  prefixes.insert(prefixes.end(), router.host.statics.begin(), router.host.statics.end());
  for (const auto& [prefix, announcement] : router.announced) prefixes.push_back(prefix);
  for (const Conditional& table : router.conditional) {
    for (const auto& [prefix, communities] : table.prefixes) prefixes.push_back(prefix);
  }
  return prefixes;
}

}  // namespace kestrel::sim
