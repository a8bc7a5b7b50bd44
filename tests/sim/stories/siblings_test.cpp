// Networks that all give each other transit do not hunt a dead prefix for long.

#include <random>
#include <set>

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::siblings_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;

constexpr std::array prefixes{prefix, "198.51.100.0/24"};

// The parameters are the number of routers, the delay in ms, and whether there are catalogs.
struct Siblings : testing::TestWithParam<std::tuple<RouterIndex, int, bool>> {
  static constexpr std::size_t links = 8;

  Siblings() {
    std::minstd_rand dice{origin};
    net.defaults.cable.delay = Milliseconds{get<1>(GetParam())};
    for (RouterIndex router = 0; router <= origin; ++router) {
      net.add_router(Asn{1000U + router});
      neighbors.clear();
      while (neighbors.size() < std::min<std::size_t>(links, router))
        neighbors.insert(static_cast<RouterIndex>(dice() % router));
      for (const RouterIndex neighbor : neighbors) {
        net.connect(router, neighbor, Relationship::sibling);
        net.edit(router, neighbor).route_groups = get<2>(GetParam());
      }
    }
    for (const auto* one : prefixes) net.originate(origin, one);
    net.advance(20s);
  }
  [[nodiscard]] RouterIndex routers_with_a_route() const {
    RouterIndex count = 0;
    for (RouterIndex router = 0; router < origin; ++router)
      count += net.route(router, prefix) ? 1 : 0;
    return count;
  }
  // Promise 3 allows twice as long.
  void repair() {
    const Instant began = net.world().now();
    Instant last = began;
    net.witness().on_route_change = [&](RouterIndex /*router*/) { last = net.world().now(); };
    net.advance(30s);
    net.witness().on_route_change = {};
    RecordProperty("last_change_ms", static_cast<int>((last - began) / 1ms));
    net.check_converged();
  }

  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex origin = get<0>(GetParam()) - 1;
  std::set<RouterIndex> neighbors;  // the origin's, in the end
};

TEST_P(Siblings, ForgetAWithdrawnPrefix) {
  ASSERT_EQ(routers_with_a_route(), origin);
  for (const auto* one : prefixes) net.withdraw(origin, one);
  repair();
  EXPECT_EQ(routers_with_a_route(), 0);
}

TEST_P(Siblings, FindALongPathAmongTheDeadOnes) {
  const RouterIndex last = neighbors.extract(neighbors.begin()).value();
  net.edit(origin, last).exports = {{.prepend = 8}};
  net.advance(20s);
  for (const RouterIndex neighbor : neighbors) net.set_configured(origin, neighbor, false);
  repair();
  EXPECT_EQ(routers_with_a_route(), origin);
}

INSTANTIATE_TEST_SUITE_P(Meshes, Siblings,
                         testing::Values(std::tuple{100, 1, false}, std::tuple{100, 1, true},
                                         std::tuple{360, 50, true}));

}  // namespace
}  // namespace kestrel::sim::siblings_test
