#include "lab/check/table_digest.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <random>

#include "lab/check/nlri.hpp"

namespace kestrel::lab {

TableDigests::TableDigests(const Oracle& oracle) : oracle_{oracle}, seed_{std::random_device{}()} {
  const Scenario& scenario = oracle.conditions().scenario();
  const auto& prefixes = scenario.prefixes;
  for (PrefixIndex index = 0; index < prefixes.size(); ++index) {
    const Prefix& prefix = prefixes[index];
    prefix_sums_[oracle.class_of(index)] +=
        hash(prefix.family(), prefix.length(), significant_bytes(prefix)) *
        hash(feeder_id, scenario.tails[scenario.tail_of[index]]);
  }
}

std::uint64_t TableDigests::of(const RouteGroup& routes) const {
  std::uint64_t sum = 0;
  for_each_prefix(routes.family, routes.prefixes, [&](unsigned length, Bytes address) {
    sum += hash(routes.family, length, address);
  });
  const auto inside = without_tail(routes.path);
  return sum * hash(feeder_id, routes.path.subspan(inside.size())) * hash(routes.neighbor, inside);
}

std::uint64_t TableDigests::expected(RouterIndex router) const {
  std::uint64_t digest = 0;
  for (const auto& [origins, sum] : prefix_sums_) {
    if (const auto neighbor = oracle_.neighbor_id(origins, router)) {
      digest += sum * hash(*neighbor, oracle_.path(origins, router));
    }
  }
  return digest;
}

// xxHash folds its seed into short inputs, so the length and family are mixed in afterwards.
std::uint64_t TableDigests::hash(Family family, unsigned length, Bytes address) const {
  const std::array<std::uint64_t, 2> words{
      XXH3_64bits_withSeed(address.data(), address.size(), seed_),
      length << 1U | std::to_underlying(family)};
  return XXH3_64bits(words.data(), sizeof(words));
}

// Odd, so that multiplying by it loses nothing.
std::uint64_t TableDigests::hash(RouterId neighbor, std::span<const Asn> path) const {
  const std::array<std::uint64_t, 2> words{
      XXH3_64bits_withSeed(path.data(), path.size_bytes(), seed_), std::to_underlying(neighbor)};
  return XXH3_64bits(words.data(), sizeof(words)) | 1U;
}

}  // namespace kestrel::lab
