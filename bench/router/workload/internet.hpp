#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <random>

#include "workload/workload.hpp"

// The parts of a made-up Internet. The distributions follow RIS and RouteViews tables: about 12
// prefixes an origin AS and 6 an attribute set, both heavy-tailed, with half the sets holding one
// prefix.

namespace kestrel::bench {

using Random = std::mt19937_64;

inline double uniform(Random& random) { return std::uniform_real_distribution{}(random); }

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

// Prefixes that one feed gives the same attributes.
struct Group {
  const Origin* origin = nullptr;
  std::vector<PrefixId> ids;
};

// Adds the shape's prefixes to the workload.
std::vector<Origin> make_origins(const Shape& shape, Random& random, KeyMaker& maker,
                                 Workload& workload);
// In random order. `placement` maps the places in the origins' runs to prefixes.
std::vector<Group> make_groups(const std::vector<Origin>& origins,
                               const std::vector<PrefixId>& placement, Random& random);
Route make_route(const Peer& peer, const Origin& origin, bool heavy, Random& random);

// For a shape with clients, whose closing prefixes count among the shape's.
Workload synthesize_clients(Shape shape, Random& random);

}  // namespace kestrel::bench
