#include "workload/internet.hpp"

#include <cmath>

namespace kestrel::bench {
namespace {

// Small values are much the most common.
std::uint32_t skewed(Random& random, std::uint32_t limit) {
  return static_cast<std::uint32_t>(limit * std::pow(uniform(random), 3));
}

}  // namespace

std::vector<Origin> make_origins(const Shape& shape, Random& random, KeyMaker& maker,
                                 Workload& workload) {
  std::lognormal_distribution size{1.08, 1.7};
  std::discrete_distribution<unsigned> distance{30, 45, 20, 5};
  std::vector<Origin> origins;
  for (const Family family : all_families) {
    for (std::uint32_t left = shape.prefixes[family]; left > 0; left -= origins.back().count) {
      const auto wanted = static_cast<std::uint32_t>(std::clamp(size(random) + 0.5, 1.0, 6000.0));
      origins.push_back({.asn = static_cast<std::uint32_t>(140'000 + origins.size()),
                         .first = static_cast<PrefixId>(workload.keys.size()),
                         .count = std::min(wanted, left),
                         .distance = distance(random)});
      for (std::uint32_t made = 0; made < origins.back().count; ++made) {
        workload.keys.push_back(maker.fresh(family, random));
        workload.origin_asns.push_back(origins.back().asn);
      }
    }
  }
  return origins;
}

// A Chinese restaurant process: a prefix mostly joins the group of an earlier one.
std::vector<Group> make_groups(const std::vector<Origin>& origins,
                               const std::vector<PrefixId>& placement, Random& random) {
  constexpr double restlessness = 1.05;
  std::vector<Group> groups;
  std::vector<std::size_t> seats;
  for (const Origin& origin : origins) {
    seats.clear();
    for (std::uint32_t index = 0; index < origin.count; ++index) {
      const auto earlier = static_cast<std::size_t>(uniform(random) * (index + restlessness));
      if (earlier >= index) groups.push_back({.origin = &origin});
      seats.push_back(earlier >= index ? groups.size() - 1 : seats[earlier]);
      groups[seats.back()].ids.push_back(placement[origin.first + index]);
    }
  }
  std::ranges::shuffle(groups, random);
  for (Group& group : groups) std::ranges::shuffle(group.ids, random);
  return groups;
}

Route make_route(const Peer& peer, const Origin& origin, bool heavy, Random& random) {
  using Geometric = std::geometric_distribution<unsigned>;
  Route route{.origin = static_cast<std::uint8_t>(uniform(random) < 0.88 ? 0 : 2),
              .path = {peer.asn},
              .med = uniform(random) < 0.25 ? 1 + skewed(random, 1000) : 0};
  const unsigned hops = heavy ? 18 + (random() % 21) : origin.distance + Geometric{0.5}(random);
  for (unsigned hop = 0; hop < hops; ++hop) route.path.push_back(4000 + skewed(random, 12'000));
  const unsigned prepends = uniform(random) < 0.2 ? 1 + Geometric{0.4}(random) : 0;
  route.path.insert(route.path.end(), 1 + prepends, origin.asn);

  const unsigned count = heavy ? 100 : std::min(Geometric{0.19}(random), 150U);
  std::uint32_t value = 0;
  for (unsigned index = 0; index < count; ++index) {
    value += 1 + skewed(random, 300);
    route.communities.push_back((peer.asn << 16U) | value);
  }
  return route;
}

}  // namespace kestrel::bench
