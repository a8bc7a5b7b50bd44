// Providers that each take another's route come to rest, however alike they are.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::lockstep_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;

constexpr std::array prefixes{prefix, "198.51.100.0/24"};

enum class Between : std::uint8_t { nothing, route_server, core_routers, every_way };

// The other parameters are the delay between the providers in ms, whether there are catalogs, and
// the number of providers.
struct Lockstep : testing::TestWithParam<std::tuple<Between, int, bool, unsigned>> {
  explicit Lockstep(Order::Sizes sizes = {})
      : net{Seed{7}, {.hold_time = 90s, .temper = {.sizes = sizes}}} {
    const Between between = get<0>(GetParam());
    std::vector<RouterIndex> cores;
    for (unsigned side = 1; side <= get<3>(GetParam()); ++side) {
      const Asn asn{100 * side};
      edges.push_back(net.add_router(asn));
      link(edges.back(), shop, Relationship::customer);
      cores.push_back(between == Between::core_routers ? net.add_router(asn) : edges.back());
      if (cores.back() != edges.back()) link(edges.back(), cores.back(), Relationship::internal);
      link(cores.back(), member, Relationship::peer);
    }
    net.defaults.cable.delay = Milliseconds{get<1>(GetParam())};
    const auto link_all = [&](Asn asn, Relationship cores_are) {
      const RouterIndex hub = net.add_router(asn);
      for (const RouterIndex core : cores) link(hub, core, cores_are);
    };
    if (between == Between::route_server || between == Between::every_way)
      link_all(Asn{9000}, Relationship::route_server_client);
    if (between == Between::every_way) link_all(Asn{9001}, Relationship::customer);
    for (const RouterIndex one : cores) {
      for (const RouterIndex other : cores)
        if (one < other && between != Between::route_server) link(one, other, Relationship::peer);
    }
    originate();
    net.settle();
  }

  void link(RouterIndex router, RouterIndex neighbor, Relationship neighbor_is) {
    net.connect(router, neighbor, neighbor_is);
    net.edit(router, neighbor).route_groups = get<2>(GetParam());
  }
  void originate() {
    for (const auto* one : prefixes) net.originate(shop, one);
  }
  void lower_all_preferences() {
    for (const RouterIndex edge : edges) net.edit(edge, shop).imports = {{.preference = 80}};
  }
  void expect_rest() {
    net.advance(30s);
    int changes = 0;
    net.witness().on_route_change = [&](RouterIndex /*router*/) { ++changes; };
    net.advance(10s);
    net.witness().on_route_change = {};
    EXPECT_EQ(changes, 0);
    EXPECT_TRUE(net.route(member, prefix));
  }

  void expect_no_gap(Duration time) {
    int gaps = 0;
    net.witness().on_route_change = [&](RouterIndex router) {
      gaps += router == member && !net.route(member, prefix) ? 1 : 0;
    };
    net.advance(time);
    net.witness().on_route_change = {};
    EXPECT_EQ(gaps, 0);
  }

  SimulatedExchange net;
  std::vector<RouterIndex> edges;
  RouterIndex member = net.add_router(Asn{30});
  RouterIndex shop = net.add_router(Asn{40});
};

TEST_P(Lockstep, EndsAfterAllLowerTheCustomersPreference) {
  lower_all_preferences();
  expect_rest();
}

// None has had a better route, so there is no detour to tell them apart.
TEST_P(Lockstep, EndsAfterAllLearnALowRouteTogether) {
  for (const auto* one : prefixes) net.withdraw(shop, one);
  lower_all_preferences();
  net.settle();
  originate();
  expect_rest();
}

INSTANTIATE_TEST_SUITE_P(Kinds, Lockstep,
                         testing::Combine(testing::Values(Between::nothing, Between::route_server,
                                                          Between::core_routers,
                                                          Between::every_way),
                                          testing::Values(10, 50, 200), testing::Bool(),
                                          testing::Values(2U, 3U, 4U)));
INSTANTIATE_TEST_SUITE_P(Crowd, Lockstep,
                         testing::Values(std::tuple{Between::route_server, 200, false, 16U}));
INSTANTIATE_TEST_SUITE_P(CrowdWithCores, Lockstep,
                         testing::Values(std::tuple{Between::core_routers, 200, false, 16U}));

// As if the customer had a large table.
struct LockstepInWaves : Lockstep {
  LockstepInWaves() : Lockstep{{.large = 0, .round_trips = 0}} {}
};

TEST_P(LockstepInWaves, EndsAndLeavesNoGapBetweenTwoProviders) {
  lower_all_preferences();
  if (edges.size() == 2) expect_no_gap(30s);  // bug 1200, the rest
  expect_rest();
}

INSTANTIATE_TEST_SUITE_P(Kinds, LockstepInWaves,
                         testing::Combine(testing::Values(Between::nothing, Between::core_routers),
                                          testing::Values(10, 200), testing::Values(true),
                                          testing::Values(2U, 4U)));

using RepeatedLockstep = Lockstep;

// It ends by chance, so the worst of many counts.
TEST_P(RepeatedLockstep, NeverTakesHalfOfTheTimeAllowed) {
  for (int round = 0; round < 100; ++round) {
    lower_all_preferences();
    expect_rest();
    for (const RouterIndex edge : edges) net.edit(edge, shop).imports = {};
    net.advance(15s);
  }
}
INSTANTIATE_TEST_SUITE_P(Crowd, RepeatedLockstep,
                         testing::Values(std::tuple{Between::route_server, 200, false, 16U}));

INSTANTIATE_TEST_SUITE_P(DistantCrowd, RepeatedLockstep,
                         testing::Values(std::tuple{Between::route_server, 400, false, 16U}));
// Bug 312: news takes longer than a route may stay, and a route server shows one rival at a time.
INSTANTIATE_TEST_SUITE_P(DISABLED_RoundTripsOfSeconds, RepeatedLockstep,
                         testing::Values(std::tuple{Between::route_server, 1000, false, 16U}));

using LeavingInTurn = Lockstep;

TEST_P(LeavingInTurn, TakesNoRouteFromAMemberWhenAllLowerThePreference) {
  lower_all_preferences();
  expect_no_gap(30s);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, LeavingInTurn,
    testing::Combine(testing::Values(Between::nothing, Between::core_routers, Between::every_way),
                     testing::Values(50, 200), testing::Bool(), testing::Values(2U, 4U, 8U)));
INSTANTIATE_TEST_SUITE_P(Distant, LeavingInTurn,
                         testing::Combine(testing::Values(Between::nothing, Between::core_routers),
                                          testing::Values(400), testing::Bool(),
                                          testing::Values(2U, 4U)));
INSTANTIATE_TEST_SUITE_P(DistantPair, LeavingInTurn,
                         testing::Combine(testing::Values(Between::every_way), testing::Values(400),
                                          testing::Bool(), testing::Values(2U)));
// Bug 680, the rest: the last news takes longer than a route may stay.
INSTANTIATE_TEST_SUITE_P(DISABLED_DistantCrowd, LeavingInTurn,
                         testing::Values(std::tuple{Between::every_way, 400, false, 4U},
                                         std::tuple{Between::every_way, 400, true, 4U},
                                         std::tuple{Between::every_way, 400, true, 8U},
                                         std::tuple{Between::route_server, 200, false, 4U}));

}  // namespace
}  // namespace kestrel::sim::lockstep_test
