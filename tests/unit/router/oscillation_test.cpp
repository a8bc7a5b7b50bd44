#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

// A reflector. Another reflector has the lower identifier, and so wins ties against our client.
struct Reflector : testing::Test {
  static Config config() {
    Config config = customers(2);
    for (NeighborConfig& neighbor : config.neighbors) {
      neighbor.session.asn = config.asn;
      neighbor.session.relationship = Relationship::internal;
      neighbor.session.hold_time = 0s;
    }
    config.neighbors[1].reflector_client = true;
    return config;
  }
  static Attributes route(std::uint32_t asn, std::uint32_t med) {
    Attributes route{.path = {Asn{asn}}, .next_hop = Address::ipv4(9)};
    route.med = med;
    route.local_pref = 100;
    return route;
  }

  Reflector() { stage.announce(client, prefix, route(64501, 10)); }

  // The other reflector offers a tie, after each of some times that it offers `between`.
  void alternate(const Attributes& between, int times, Duration cycle) {
    for (; times > 0; --times) {
      stage.announce(other, prefix, between);
      stage.advance(cycle);
      stage.announce(other, prefix, route(64502, 0));
    }
  }
  bool has_clients_route() {
    return stage.router.selection().find(prefix)->installed()->source().reflector_client;
  }

  const Prefix prefix{Address::ipv4(0x0b000000), 24};
  ScriptedRouter stage{config()};
  ConnectionId other = stage.establish(0);
  ConnectionId client = stage.establish(1);
};

TEST_F(Reflector, KeepsAClientsRouteThatOscillatesOnMeds) {
  alternate(route(64501, 20), 5, 10ms);
  EXPECT_FALSE(has_clients_route());
  alternate(route(64501, 20), 10, 10ms);
  EXPECT_TRUE(has_clients_route());
}

TEST_F(Reflector, DecidesAsEverIfTheOtherRouteOnlyFlaps) {
  Attributes longer = route(64502, 0);
  longer.path.push_back(Asn{7});
  alternate(longer, 50, 10ms);
  EXPECT_FALSE(has_clients_route());
}

TEST_F(Reflector, DecidesAsEverIfChangesAreFarApart) {
  alternate(route(64501, 20), 20, 60s);
  EXPECT_FALSE(has_clients_route());
}

}  // namespace
}  // namespace kestrel::sim
