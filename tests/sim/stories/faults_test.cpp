#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::faults_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

TEST_F(Multihomed, AfterASilentCutTheProviderFallsBackToItsPeer) {
  ASSERT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));

  net.cut_link(north, shop);
  net.advance(9s + 5s);

  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
}

TEST_F(Multihomed, AOneWayCutEndsTheSessionAtBothEnds) {
  net.cut_one_way(north, shop);
  net.advance(9s + 1s);

  EXPECT_FALSE(net.is_established(shop, north));
  EXPECT_FALSE(net.is_established(north, shop));
}

TEST_F(Multihomed, ARestartedRouterServesNothingFromBeforeItsCrash) {
  net.cut_power(north);
  net.withdraw(shop, prefix);
  net.advance(1s);
  net.restart(north);
  net.advance(5s);

  EXPECT_TRUE(net.is_established(reader, north));
  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(Multihomed, APauseShorterThanTheHoldTimeGoesUnnoticed) {
  net.pause(north, 5900ms);  // its last keepalive is up to 3 s old
  net.settle();

  EXPECT_EQ(net.tally(north).sessions_lost, 0);
}

TEST_F(Multihomed, PausesAroundTheHoldTimeCostAtMostOneResetEach) {
  for (auto span = 6000ms; span <= 10s; span += 250ms) {
    const std::uint64_t before = net.tally(reader).sessions_lost;
    net.pause(north, span);
    net.settle();

    EXPECT_LE(net.tally(reader).sessions_lost - before, 1);
    EXPECT_GE(net.tally(reader).sessions_lost - before, span > 9s ? 1 : 0);
  }
}

TEST_F(Multihomed, AfterALongPauseAnOldKeepaliveIsNoSignOfLife) {
  net.pause(north, 30s);
  net.advance(4s);
  net.cut_power(shop);
  net.advance(26s + 10ms);

  EXPECT_FALSE(net.is_established(north, shop));
}

TEST(Pause, NorIsAnOldHandshake) {
  SimulatedExchange net{Seed{1}, {.cable = {.delay = 100ms}}};
  const auto [provider, shop] = net.add_members(Asn{100}, Asn{300});
  net.sell_transit(provider, shop);
  net.edit(provider, shop).passive = true;
  net.set_read_rate(provider, shop, 0);
  net.advance(2s);
  net.cut_power(shop);
  net.advance(11s);

  net.set_read_rate(provider, shop, unlimited);
  net.advance(10ms);

  EXPECT_EQ(net.tally(provider).sessions_lost, 1);
}

// Two routers dial each other at nearly the same time. Stops at a random point of that.
std::array<RouterIndex, 2> begin_a_collision(SimulatedExchange& net, std::size_t buffer = 65536) {
  net.defaults = {.cable = {.delay = 10ms, .buffer = buffer}, .temper = {.lag = 20ms}};
  const auto [low, high] = net.add_members(Asn{100}, Asn{200});
  net.peer(low, high);
  net.edit(high, low).passive = true;
  net.advance(net.world().dice.up_to(60ms));
  net.edit(high, low).passive = false;
  net.advance(net.world().dice.up_to(100ms));
  return {low, high};
}

TEST(Pause, InTheMiddleOfACollisionResetsNoSession) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    SimulatedExchange net{Seed{seed}};
    const auto [low, high] = begin_a_collision(net);

    net.pause(seed % 2 == 0 ? low : high, 4s);
    net.settle();

    ASSERT_EQ(net.tally(low).sessions_lost + net.tally(high).sessions_lost, 0);
  }
}

// One end closes the loser, and the cut hides both that and its answer on the winner. The other end
// falls back on the loser, which only its hold timer can end.
unsigned sessions_on_the_closed_loser(std::size_t buffer, bool both_ways) {
  unsigned on_the_loser = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SimulatedExchange net{Seed{seed}};
    const auto [low, high] = begin_a_collision(net, buffer);

    net.cut_one_way(low, high);
    if (both_ways) net.cut_one_way(high, low);
    net.advance(7s);
    const Socket* socket = net.node(high).monitor().session_with(low);
    if (socket != nullptr && socket->missed_the_close) ++on_the_loser;
    net.advance(3s);

    EXPECT_FALSE(net.is_established(high, low));
  }
  return on_the_loser;
}

TEST(OneWayCut, InTheMiddleOfACollisionMayLeaveASessionOnTheClosedLoser) {
  EXPECT_GT(sessions_on_the_closed_loser(65536, false), 0);
}

TEST(FiberCut, MayAlsoStrandTheLosersCloseBehindASmallWindow) {
  EXPECT_GT(sessions_on_the_closed_loser(32, true), 0);
}

TEST_F(Multihomed, ACutThatHidesTheCloseOfAHealthySessionDoesNotExcuseIt) {
  Network& network = net.witness().network;
  network.close(network.socket(net.node(north).monitor().session_with(shop)->id));
  net.kill(north);  // so that only the shop is left to notice
  net.cut_one_way(north, shop);

  EXPECT_THAT([&] { net.advance(10s); },
              testing::ThrowsMessage<BrokenPromise>(testing::HasSubstr("healthy session")));
}

TEST_F(Multihomed, AFullBufferExcusesSilenceOnlyUntilItIsRead) {
  net.edit(north, shop).route_groups = false;  // a catalog's name fills no buffer
  net.expect_reset(north, shop);
  net.settle();
  net.set_read_rate(north, shop, 0);
  for (std::uint32_t number = 0; number < 6000; ++number) {
    const Prefix own{Address::ipv4(0x0b000000 + (number << 8U)), 24};
    net.originate(shop, to_string(own), {community(2, number)});
  }
  net.advance(1s);
  net.cut_power(shop);
  net.advance(20s);
  ASSERT_TRUE(net.is_established(north, shop));

  net.set_read_rate(north, shop, unlimited);
  net.advance(1500ms);

  EXPECT_FALSE(net.is_established(north, shop));
}

TEST_F(Multihomed, AFewUnreadBytesExcuseNoSilence) {
  net.set_read_rate(north, shop, 0);
  net.advance(4s);
  net.cut_power(shop);
  net.advance(9s + 100ms);

  EXPECT_FALSE(net.is_established(north, shop));
}

TEST_F(Multihomed, ASlowReaderDelaysNobodyElse) {
  net.set_read_rate(reader, north, 100);
  for (int third = 0; third < 250; ++third) {
    net.originate(shop, "10.0." + std::to_string(third) + ".0/24");
  }
  net.cut_link(south, shop);
  net.reset_link(south, shop);
  net.advance(500ms);

  EXPECT_TRUE(net.route(south, "10.0.249.0/24"));
  EXPECT_FALSE(net.route(reader, "10.0.249.0/24"));
  net.settle();
  EXPECT_TRUE(net.route(reader, "10.0.249.0/24"));
}

}  // namespace
}  // namespace kestrel::sim::faults_test
