#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::slow_kernel_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

// North has no route through its peer yet, so its kernel has no backup ready.
struct SlowNorth : Multihomed {
  SlowNorth() {
    net.edit(north, south).imports = {{.reject = true}};
    net.node(north).temper.kernel_time = 1ms;
    net.kill(north);
    net.restart(north);
    net.settle();
  }

  void stall_and_accept_the_backup(Duration span, std::uint32_t preference = 200) {
    net.node(north).stall_kernel(span);
    net.edit(north, south).imports = {{.preference = preference}};
    net.advance(10ms);
  }
};

TEST_F(SlowNorth, CustomersKeepALostRouteUntilTheKernelHasItsBackup) {
  stall_and_accept_the_backup(8s);
  net.set_configured(north, shop, false);
  net.advance(7s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.advance(2s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
  EXPECT_EQ(net.total().last_resorts, 0);
}

TEST_F(SlowNorth, ItIsWithdrawnAsALastResortIfThePromiseCannotWait) {
  stall_and_accept_the_backup(20s);
  net.set_configured(north, shop, false);
  net.advance(9s + 5s);
  EXPECT_FALSE(net.route(reader, prefix));
  EXPECT_EQ(net.total().last_resorts, 1);
  net.settle();
}

TEST_F(SlowNorth, ARouteThatIsBeatenWhileItsSourceIsSilentKeepsTheDeadlineOfThatSilence) {
  net.pause(shop, 30s);
  net.advance(5s);
  stall_and_accept_the_backup(30s, 310);
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.originate(south, prefix);
  net.advance(9s);
  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(SlowNorth, ARouteThatIsReplacedDuringACutKeepsTheDeadlineOfThatCut) {
  stall_and_accept_the_backup(30s);
  net.cut_link(north, shop);
  net.originate(shop, prefix, {community(1, 1)});
  net.advance(4s);
  net.restore_link(north, shop);
  net.advance(4s);
  ASSERT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));
  EXPECT_TRUE(net.route(reader, prefix));
  net.advance(6s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(SlowNorth, ARouteThatReturnsUnchangedFromACutHasNoDeadline) {
  stall_and_accept_the_backup(30s);
  net.cut_link(north, shop);
  net.advance(4s);
  net.restore_link(north, shop);
  net.settle();
  EXPECT_EQ(net.total().last_resorts, 0);
}

TEST_F(SlowNorth, ANewExportRuleWithdrawsARouteWhoseReplacementWaitsForTheKernel) {
  stall_and_accept_the_backup(20s, 310);
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.edit(north, reader).exports = {{.reject = true}};
  net.advance(1s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(SlowNorth, ARouteThatIsWithdrawnAndComesBackStillWaitsForTheKernel) {
  constexpr auto other = "198.51.100.0/24";
  net.node(north).stall_kernel(5s);
  for (int round = 0; round < 2; ++round) {
    net.withdraw(shop, other);
    net.advance(500ms);
    net.originate(shop, other);
    net.advance(500ms);
  }
  EXPECT_FALSE(net.route(reader, other));
  net.settle();
}

TEST_F(SlowNorth, PromiseTwoHoldsForARouteThatWasBeatenBeforeItWasLost) {
  stall_and_accept_the_backup(30s, 310);
  net.advance(1s);
  net.set_configured(north, shop, false);
  net.advance(9s + 5s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(SlowNorth, PromiseTwoHoldsForARouteThatIsBeatenAndLostInOneTurn) {
  net.edit(north, south).imports = {{.preference = 310}};
  net.edit(south, shop).imports = {{.reject = true}};
  net.settle();

  net.node(north).stall_kernel(30s);
  net.pause(north, 1s);
  net.edit(south, shop).imports = {};
  net.advance(500ms);
  net.set_configured(shop, north, false);
  net.advance(1s + 9s + 5s);
  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(SlowNorth, ACustomerThatReadNothingUntilAfterTheDeadlineDoesNotWaitForTheKernelToo) {
  stall_and_accept_the_backup(0s);
  net.kill(reader);
  net.edit(reader, north).route_groups = false;
  net.restart(reader);
  net.settle();
  net.set_read_rate(reader, north, 0);
  for (std::uint32_t number = 0; number < 6000; ++number) {
    const Prefix own{Address::ipv4(0x0b000000 + (number << 8U)), 24};
    net.node(north).edit().originated[own] = {community(2, number)};
  }
  net.advance(3s);
  net.set_configured(north, shop, false);
  net.advance(9s + 5s + 2s);
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));

  net.node(north).stall_kernel(30s);
  net.originate(north, prefix);
  net.advance(9s + 5s);
  net.set_read_rate(reader, north, unlimited);
  net.advance(1s);
  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(SlowNorth, AReplacementThatTheFilterRefusesDoesNotDelayTheWithdrawal) {
  net.edit(north, reader).exports = {{.path_contains = Asn{200}, .reject = true}};
  net.settle();
  stall_and_accept_the_backup(5s, 310);
  net.advance(100ms);
  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(SlowNorth, NorDoesOneThatBeatsARouteThatIsAlive) {
  net.edit(north, reader).exports = {{.has_community = CommunityRange{}, .reject = true}};
  net.settle();
  net.node(north).stall_kernel(5s);
  net.originate(north, prefix, {community(1, 1)});
  net.advance(100ms);
  EXPECT_FALSE(net.route(reader, prefix));
}

}  // namespace
}  // namespace kestrel::sim::slow_kernel_test
