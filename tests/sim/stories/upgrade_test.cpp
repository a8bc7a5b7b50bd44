#include <fmt/format.h>

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::upgrade_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

struct Upgrade : Multihomed {
  // North's kernel has no backup ready, and is slow to take it.
  void withdraw_from_north_during_a_stall(Duration span) {
    net.edit(north, south).imports = {{.reject = true}};
    net.node(north).temper.kernel_time = 1ms;
    net.kill(north);
    net.restart(north);
    net.settle();
    net.node(north).stall_kernel(span);
    net.edit(north, south).imports = {};
    net.advance(10ms);
    net.edit(shop, north).exports = {{.reject = true}};
  }
  void upgrade_every_second(RouterIndex router, Seconds span) {
    for (; span > 0s; --span) {
      net.advance(1s);
      ASSERT_TRUE(net.node(router).upgrade());
    }
  }
  void originate_a_catalog() {
    for (int third = 0; third < 200; ++third)
      net.originate(shop, fmt::format("32.0.{}.0/24", third));
    net.settle();
    ASSERT_GT(net.tally(south).announced_by_name, 0);
  }
};

TEST_F(Upgrade, WithdrawsNoRouteBeforeItsDeadline) {
  withdraw_from_north_during_a_stall(9s);
  net.advance(1s);
  ASSERT_TRUE(net.node(north).upgrade());
  net.settle();
  EXPECT_EQ(net.total().last_resorts, 0);
}

TEST_F(Upgrade, PutsOffNoDeadline) {
  withdraw_from_north_during_a_stall(30s);
  upgrade_every_second(north, 9s + 5s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(Upgrade, PutsOffNoVerdictOnACutLink) {
  net.cut_link(north, shop);
  for (int step = 0; step < 20; ++step) {
    net.advance(50ms);
    net.node(north).upgrade();
  }
  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{200}, Asn{300}));
  net.settle();
}

TEST_F(Upgrade, AnswersAQuestionThatWasOpen) {
  originate_a_catalog();
  net.pause(shop, 2s);
  net.reset_link(north, shop);
  net.advance(200ms);
  ASSERT_GT(net.tally(north).questions, 0);
  ASSERT_TRUE(net.node(south).upgrade());
  net.settle();
}

TEST_F(Upgrade, KeepsNoUnusedCatalogForEver) {
  originate_a_catalog();
  net.node(shop).edit().originated.clear();
  upgrade_every_second(north, 3min);
  EXPECT_GT(net.tally(north).forgotten, 0);
}

// The provider is upgraded while its socket to the shop is full.
struct UpgradeWithABacklog : testing::Test {
  UpgradeWithABacklog() {
    net.sell_transit(provider, shop);
    net.originate(provider, prefix);
    net.settle();
    net.set_read_rate(shop, provider, 0);
    for (int second = 0; second < 20; ++second) originate_a_catalog(provider, second);
  }
  void originate_a_catalog(RouterIndex router, int second) {
    for (int third = 0; third < 100; ++third)
      net.originate(router, fmt::format("32.{}.{}.0/24", second, third));
    net.advance(10ms);
  }
  void upgrade_and_settle() {
    ASSERT_TRUE(net.node(provider).upgrade());
    net.set_read_rate(shop, provider, unlimited);
    net.settle();
  }

  SimulatedExchange net{Seed{7}, {.cable = {.buffer = 100}}};
  RouterIndex provider = net.add_router(Asn{100});
  RouterIndex shop = net.add_router(Asn{300});
};

TEST_F(UpgradeWithABacklog, AnswersANameThatItHasSinceCutItself) {
  originate_a_catalog(shop, 99);
  originate_a_catalog(provider, 99);
  upgrade_and_settle();
}

TEST_F(UpgradeWithABacklog, KeepsNoRowForAWithdrawalThatWasOwed) {
  net.set_read_rate(shop, provider, unlimited);
  net.node(provider).announce(Prefix::parse("2200:1::/32").value(), {}, {});  // in no catalog
  net.settle();
  net.set_read_rate(shop, provider, 0);
  for (int second = 20; second < 40; ++second) originate_a_catalog(provider, second);
  net.node(provider).withdraw_all();
  net.node(provider).edit().originated.clear();
  net.advance(10ms);
  upgrade_and_settle();
  net.check_nothing_leaked();
}

// The old program's call would win the collision, and the neighbor has yet to take it.
TEST(UpgradeInAHandshake, LetsNoSessionComeUpOnlyToBeClosed) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedExchange net{Seed{seed}, {.cable = {.delay = 3ms}}};
    const auto [low, high] = net.add_members(Asn{100}, Asn{200});
    net.peer(low, high);
    net.advance(1ms);
    net.pause(low, 13ms + seed * 1ms);
    net.advance(8ms);
    ASSERT_TRUE(net.node(high).upgrade());
    net.advance(100ms);
    EXPECT_TRUE(net.is_established(low, high)) << seed;
  }
}

}  // namespace
}  // namespace kestrel::sim::upgrade_test
