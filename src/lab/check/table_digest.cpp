#include "lab/check/table_digest.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <random>
#include <ranges>

#include "lab/check/nlri.hpp"
#include "lab/support/parallel.hpp"

namespace kestrel::lab {
namespace {

std::uint64_t mix(std::uint64_t hash, std::uint64_t more) {
  const std::array words{hash, more};
  return XXH3_64bits(words.data(), sizeof(words));
}

// Odd, so that multiplying by it loses nothing.
std::uint64_t factor(RouterId neighbor, std::uint64_t path_hash) {
  return mix(path_hash, std::to_underlying(neighbor)) | 1U;
}

}  // namespace

TableDigests::TableDigests(const Oracle& oracle) : seed_{std::random_device{}()} {
  const Scenario& scenario = oracle.conditions().scenario();
  std::vector<std::uint64_t> prefix_sums;  // by class
  for (PrefixIndex index = 0; index < scenario.prefixes.size(); ++index) {
    const Prefix& prefix = scenario.prefixes[index];
    const OriginClass origins = oracle.class_of(index);
    if (origins >= prefix_sums.size()) prefix_sums.resize(origins + 1);
    prefix_sums[origins] += hash(prefix.family(), prefix.length(), significant_bytes(prefix)) *
                            factor(feeder_id, hash(scenario.tails[scenario.tail_of[index]]));
  }
  std::vector<std::vector<std::uint64_t>> parts(usable_cores());
  parallel_for(parts.size(), [&](std::size_t part) {
    parts[part].resize(scenario.routers.size());
    std::vector<KnownPath> paths(scenario.routers.size());
    for (OriginClass origins = part; origins < prefix_sums.size(); origins += parts.size()) {
      if (prefix_sums[origins] != 0)
        add_class(oracle, origins, prefix_sums[origins], paths, parts[part]);
    }
  });
  expected_.resize(scenario.routers.size());
  for (const auto& part : parts)
    std::ranges::transform(expected_, part, expected_.begin(), std::plus{});
}

// A router's path is its next hop's with a little in front, so each takes one step.
void TableDigests::add_class(const Oracle& oracle, OriginClass origins, std::uint64_t prefix_sum,
                             std::vector<KnownPath>& paths,
                             std::vector<std::uint64_t>& digests) const {
  const auto& routers = oracle.conditions().scenario().routers;
  const auto path_of = [&](const auto& self, RouterIndex router) -> std::uint64_t {
    if (paths[router].origins == origins) return paths[router].hash;
    const RouterIndex next = oracle.next_hop(origins, router);
    std::uint64_t path = next == router ? seed_ : self(self, next);
    for (unsigned copy = oracle.copies(origins, router); copy > 0; --copy)
      path = mix(path, std::to_underlying(routers[next].asn));
    paths[router] = {origins, path};
    return path;
  };
  for (const RouterIndex router : oracle.routers()) {
    if (const auto neighbor = oracle.neighbor_id(origins, router)) {
      digests[router] += prefix_sum * factor(*neighbor, path_of(path_of, router));
    }
  }
}

std::uint64_t TableDigests::of(const AlikeRoutes& routes) const {
  std::uint64_t sum = 0;
  for_each_prefix(routes.family, routes.prefixes, [&](unsigned length, Bytes address) {
    sum += hash(routes.family, length, address);
  });
  const auto inside = without_tail(routes.path);
  return sum * factor(feeder_id, hash(routes.path.subspan(inside.size()))) *
         factor(routes.neighbor, hash(inside));
}

// xxHash folds its seed into short inputs, so the length and family are mixed in afterwards.
std::uint64_t TableDigests::hash(Family family, unsigned length, Bytes address) const {
  return mix(XXH3_64bits_withSeed(address.data(), address.size(), seed_),
             length << 1U | std::to_underlying(family));
}

std::uint64_t TableDigests::hash(std::span<const Asn> path) const {
  std::uint64_t value = seed_;
  for (const Asn asn : std::views::reverse(path)) value = mix(value, std::to_underlying(asn));
  return value;
}

}  // namespace kestrel::lab
