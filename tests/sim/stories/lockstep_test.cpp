// Two providers that each take the other's route come to rest, however alike they are.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::array prefixes{prefix, "198.51.100.0/24"};

enum class Between : std::uint8_t { nothing, route_server, core_routers };

// The other parameters are the delay between the providers in ms, and whether there are catalogs.
struct Lockstep : testing::TestWithParam<std::tuple<Between, int, bool>> {
  Lockstep() {
    const Between between = get<0>(GetParam());
    std::array cores = edges;
    for (std::size_t side = 0; side < 2; ++side) {
      link(edges[side], shop, Relationship::customer);
      if (between != Between::core_routers) continue;
      cores[side] = net.add_router(net.node(edges[side]).blueprint().self.asn);
      link(edges[side], cores[side], Relationship::internal);
    }
    for (const RouterIndex core : cores) link(core, member, Relationship::peer);
    net.defaults.cable.delay = Milliseconds{get<1>(GetParam())};
    if (between == Between::route_server) {
      const RouterIndex server = net.add_router(Asn{900});
      for (const RouterIndex core : cores) link(server, core, Relationship::route_server_client);
    } else {
      link(cores[0], cores[1], Relationship::peer);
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
  void lower_both_preferences() {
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

  SimulatedExchange net{Seed{7}, {.hold_time = 90s}};
  std::array<RouterIndex, 2> edges = net.add_members(Asn{100}, Asn{200});
  RouterIndex member = net.add_router(Asn{300});
  RouterIndex shop = net.add_router(Asn{400});
};

TEST_P(Lockstep, EndsAfterBothLowerTheCustomersPreference) {
  lower_both_preferences();
  expect_rest();
}

// Neither has had a better route, so there is no detour to tell them apart.
TEST_P(Lockstep, EndsAfterBothLearnALowRouteTogether) {
  for (const auto* one : prefixes) net.withdraw(shop, one);
  lower_both_preferences();
  net.settle();
  originate();
  expect_rest();
}

INSTANTIATE_TEST_SUITE_P(Kinds, Lockstep,
                         testing::Combine(testing::Values(Between::nothing, Between::route_server,
                                                          Between::core_routers),
                                          testing::Values(10, 50, 200), testing::Bool()));

}  // namespace
}  // namespace kestrel::sim
