#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::heavy_loss_test {
namespace {

using namespace std::chrono_literals;

Config four_customers_and_an_internal_neighbor() {
  Config config = customers(5);
  config.neighbors.back().session.asn = config.asn;
  config.neighbors.back().session.relationship = Relationship::internal;
  return config;
}

// One neighbor flaps 300 routes all the time. Two others offer one more prefix, which a
// bystander and an internal neighbor are told of.
class HeavyLoss : public testing::Test {
 protected:
  static constexpr std::uint32_t flapping_routes = 300;
  static constexpr std::uint32_t watched = 1U << 14;

  static Buffer nlri_of(std::uint32_t route) {
    Buffer nlri;
    encode(Prefix{Address::ipv4(0x0a000000 + (route << 8)), 24}, nlri);
    return nlri;
  }

  void announce(std::uint32_t neighbor, std::uint32_t route, Attributes attributes = {}) {
    attributes.path = {Asn{neighbor + 1}, Asn{100'000 + route}};
    attributes.next_hop = Address::ipv4(neighbor + 1);
    UpdateTemplate update;
    update.set(attributes, Family::ipv4, true);
    Buffer message;
    update.write(nlri_of(route).bytes(), classic_message_limit, message);
    stage.router.received(lines.at(neighbor), message.bytes(), stage.now);
  }

  void withdraw(std::uint32_t neighbor, std::uint32_t route) {
    Buffer message;
    encode_withdrawals({Family::ipv4, nlri_of(route).bytes()}, message);
    stage.router.received(lines.at(neighbor), message.bytes(), stage.now);
  }

  void flap(std::uint32_t routes) {
    for (std::uint32_t route = 0; route < routes; ++route) announce(flapper, route);
    for (std::uint32_t route = 0; route < routes; ++route) withdraw(flapper, route);
  }

  // The route is not lost, but the backup is now better.
  void worsen_the_primary() { announce(primary, watched, {.origin = Origin::incomplete}); }

  // Each turn comes 200 ms late.
  void rage(Duration span) {
    for (const Instant end = stage.now + span; stage.now < end; stage.now += 200ms) {
      flap(flapping_routes);
      stage.run();
    }
  }

  // Each announcement or withdrawal counts. The flapping routes never last until a turn.
  [[nodiscard]] std::uint64_t told() const { return bystander().history().sent.prefixes; }
  [[nodiscard]] const Neighbor& bystander() const { return *stage.router.neighbors()[3]; }
  [[nodiscard]] const Neighbor& internal() const { return *stage.router.neighbors()[4]; }
  [[nodiscard]] bool bystander_has_the_dead_route(std::uint64_t told_before) const {
    return bystander().advertised() == 1 && told() == told_before;
  }
  // The primary withdraws the watched route, and the losses go on.
  bool dead_route_outlasts_more_raging() {
    const std::uint64_t before = told();
    withdraw(primary, watched);
    rage(1500ms);
    return bystander_has_the_dead_route(before);
  }

  static constexpr std::uint32_t primary = 0;
  static constexpr std::uint32_t backup = 1;
  static constexpr std::uint32_t flapper = 2;
  ScriptedRouter stage{four_customers_and_an_internal_neighbor()};
  std::array<ConnectionId, 5> lines{};

  void SetUp() override {
    for (std::size_t at = 0; at < lines.size(); ++at) lines.at(at) = stage.establish(at);
    announce(primary, watched);
    announce(backup, watched);
    stage.run();
    ASSERT_EQ(bystander().advertised(), 1);
  }
};

TEST_F(HeavyLoss, ALostRouteDoesNotStay) {
  rage(2s);
  EXPECT_FALSE(dead_route_outlasts_more_raging());
}

TEST_F(HeavyLoss, ARouteLostAfterAChangeThatNeighborsCannotSeeDoesNotStay) {
  rage(2s);
  announce(primary, watched, {.med = 7});
  rage(200ms);
  EXPECT_FALSE(dead_route_outlasts_more_raging());
}

TEST_F(HeavyLoss, AnInternalNeighborLosesALostRouteAtOnce) {
  rage(400ms);
  worsen_the_primary();
  rage(400ms);
  withdraw(backup, watched);
  stage.run();
  EXPECT_EQ(internal().advertised(), 0);
}

TEST_F(HeavyLoss, AFarNeighborDoesNotMakeAPromptRouterWithdrawWhatHasABackup) {
  stage.round_trip = 150ms;
  for (int turn = 0; turn < 50; ++turn) {
    flap(flapping_routes);
    if (turn == 40) withdraw(primary, watched);
    stage.run();
    stage.advance(100ms);
    ASSERT_EQ(bystander().advertised(), 1) << turn;
  }
}

}  // namespace
}  // namespace kestrel::sim::heavy_loss_test
