#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <future>
#include <numeric>
#include <random>

#include "workload/workload.hpp"

// The distributions follow RIS and RouteViews tables: about 12 prefixes an origin AS and 6 an
// attribute set, both heavy-tailed, with half the sets holding one prefix.

namespace kestrel::bench {
namespace {

using Random = std::mt19937_64;

double uniform(Random& random) { return std::uniform_real_distribution{}(random); }

// Small values are much the most common.
std::uint32_t skewed(Random& random, std::uint32_t limit) {
  return static_cast<std::uint32_t>(limit * std::pow(uniform(random), 3));
}

class KeyMaker {
 public:
  Key fresh(Family family, Random& random) {
    while (true) {
      const Key key = family == Family::ipv4 ? ipv4(random) : ipv6(random);
      if (used_.insert(key).second) return key;
    }
  }

 private:
  Key ipv4(Random& random) {
    // These first bytes have reserved space under them.
    constexpr std::array<unsigned, 9> reserved{0, 10, 100, 127, 169, 172, 192, 198, 203};
    std::uint64_t bits = random();
    while (bits >> 56U >= 224 || std::ranges::binary_search(reserved, bits >> 56U)) bits = random();
    return make_key(Family::ipv4, bits, 15 + ipv4_lengths_(random));
  }
  Key ipv6(Random& random) {
    constexpr std::array<unsigned, 8> lengths{48, 32, 44, 40, 36, 29, 46, 47};
    constexpr std::uint64_t registries = 0x2400'0000'0000'0000;
    return make_key(Family::ipv6, registries + (random() >> 5U), lengths[ipv6_lengths_(random)]);
  }

  std::discrete_distribution<unsigned> ipv4_lengths_{5, 15, 9, 15, 28, 47, 56, 120, 107, 596, 1};
  std::discrete_distribution<unsigned> ipv6_lengths_{471, 141, 90, 84, 37, 27, 75, 75};
  boost::unordered_flat_set<Key> used_;
};

// An AS and its run of prefixes, all of one family.
struct Origin {
  std::uint32_t asn = 0;
  PrefixId first = 0;
  std::uint32_t count = 0;
  unsigned distance = 0;  // ASes that every feed has between itself and this one
};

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

// Prefixes that one feed gives the same attributes.
struct Group {
  const Origin* origin = nullptr;
  std::vector<PrefixId> ids;
};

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

std::vector<PrefixId> make_placement(const Shape& shape, Random& random) {
  std::vector<PrefixId> ids(shape.prefixes.ipv4 + shape.prefixes.ipv6);
  std::iota(ids.begin(), ids.end(), 0);
  if (shape.independent) {
    std::ranges::shuffle(std::span{ids}.first(shape.prefixes.ipv4), random);
    std::ranges::shuffle(std::span{ids}.last(shape.prefixes.ipv6), random);
  }
  return ids;
}

Feed make_feed(std::uint32_t index, const Shape& shape, const std::vector<Key>& keys,
               const std::vector<Origin>& origins, Random random) {
  Feed feed{.peer = provider(index), .offers = std::vector<Offer>(keys.size())};
  std::vector<Group> groups = make_groups(origins, make_placement(shape, random), random);
  if (shape.watched_apart) {
    for (Group& group : groups) {
      std::erase_if(group.ids, [&](PrefixId id) { return is_watched(id) != (index == 0); });
    }
    std::erase_if(groups, [](const Group& group) { return group.ids.empty(); });
  }
  groups.push_back({&origins.front(), {static_cast<PrefixId>(keys.size() - shape.feeds + index)}});
  feed.attribute_sets = groups.size();
  std::vector<Key> members;
  for (const Group& group : groups) {
    Route route = make_route(feed.peer, *group.origin, shape.heavy_attributes, random);
    if (shape.first_feed_wins && index == 0) {
      route.origin = 0;
      route.path = {feed.peer.asn, group.origin->asn};
    }
    const Offer offer = Offer::of(route);
    members.clear();
    for (const PrefixId id : group.ids) {
      feed.offers[id] = offer;
      members.push_back(keys[id]);
    }
    const std::size_t step = shape.one_prefix_an_update ? 1 : members.size();
    for (std::size_t first = 0; first < members.size(); first += step) {
      append_announcement(feed.stream, route, feed.peer.host,
                          std::span{members}.subspan(first, step));
    }
  }
  for (const Family family : all_families) {
    if (shape.prefixes[family] > 0) append_end_of_rib(feed.stream, family);
  }
  feed.stream.shrink_to_fit();
  return feed;
}

}  // namespace

Workload synthesize(const Shape& shape, std::uint64_t seed) {
  Random random{seed};
  KeyMaker maker;
  Workload workload{.families = {shape.prefixes.ipv4 > 0, shape.prefixes.ipv6 > 0}};
  const std::vector<Origin> origins = make_origins(shape, random, maker, workload);
  for (std::uint32_t index = 0; index < shape.feeds; ++index) {
    workload.keys.push_back(maker.fresh(family_of(workload.keys.front()), random));
    workload.origin_asns.push_back(origins.front().asn);
  }
  std::vector<std::future<Feed>> feeds;
  feeds.reserve(shape.feeds);
  for (std::uint32_t index = 0; index < shape.feeds; ++index) {
    feeds.push_back(std::async(std::launch::async, make_feed, index, shape,
                               std::cref(workload.keys), std::cref(origins), Random{random()}));
  }
  for (auto& feed : feeds) workload.feeds.push_back(feed.get());
  return workload;
}

}  // namespace kestrel::bench
