// Earlier outages delay no withdrawal of a multi-homed customer's routes: see docs/links.md.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::blips_test {
namespace {

using namespace std::chrono_literals;
using multihomed::prefix;

// The upstream prefers the main provider, which so never hears of the shop's way through the spare.
struct Blips : testing::Test {
  void build(Relationship providers_are, const char* spares_prefix = prefix) {
    net.connect(upstream, main, providers_are);
    net.connect(upstream, spare, providers_are);
    net.sell_transit(main, shop);
    net.originate(shop, prefix);
    if (spares_prefix == nullptr) return;
    net.sell_transit(spare, spares_prefix == prefix ? shop : other_site);
    if (spares_prefix != prefix) net.originate(other_site, spares_prefix);
  }
  void speak_standard_bgp() {
    net.edit(upstream, main).route_groups = false;
    net.edit(upstream, spare).route_groups = false;
  }
  [[nodiscard]] bool uses_main() const {
    const std::vector<Asn> path = net.path(upstream, prefix);
    return !path.empty() && path.front() == Asn{100};
  }
  void blip(Duration down, Duration up) {
    for (const RouterIndex site : flapping) net.cut_link(main, site);
    net.advance(down);
    for (const RouterIndex site : flapping) net.restore_link(main, site);
    net.advance(up);
  }
  void expect_a_prompt_withdrawal_after_blips(Duration down) {
    net.settle();
    for (int times = 0; times < 2; ++times) blip(down, 10s);
    ASSERT_TRUE(uses_main());
    net.cut_link(main, shop);
    net.advance(1200ms);
    EXPECT_FALSE(uses_main());
  }
  // How many routes the router withdraws from a link's third outage on.
  std::uint64_t withdrawn_while_flapping(RouterIndex router, Duration first_two = 2s) {
    net.settle();
    for (int times = 0; times < 2; ++times) blip(first_two, 5s);
    const std::uint64_t before = net.tally(router).withdrawn;
    for (int times = 0; times < 20; ++times) blip(2s, 3s);
    return net.tally(router).withdrawn - before;
  }

  // On nearer links, even a blip of 0.6 s withdraws.
  SimulatedExchange net{Seed{7}, {.cable = {.delay = 10ms}}};
  RouterIndex upstream = net.add_router(Asn{50});
  RouterIndex main = net.add_router(Asn{100});
  RouterIndex spare = net.add_router(Asn{200});
  RouterIndex shop = net.add_router(Asn{300});
  RouterIndex other_site = net.add_router(Asn{300});
  std::vector<RouterIndex> flapping{shop};  // the far ends of the main provider's bad links
};

TEST_F(Blips, DelayNoWithdrawalOnceTheBackupHasShownItself) {
  build(Relationship::customer);
  speak_standard_bgp();
  expect_a_prompt_withdrawal_after_blips(1500ms);
}

// The shop's report of the loss says that it has another provider.
TEST_F(Blips, DelayNoneIfTheyWereTooShortToShowIt) {
  build(Relationship::customer);
  expect_a_prompt_withdrawal_after_blips(600ms);
}

TEST_F(Blips, DelayNoneIfTheBackupIsAnAggregate) {
  build(Relationship::customer, "192.0.0.0/16");
  speak_standard_bgp();
  expect_a_prompt_withdrawal_after_blips(1500ms);
}

// A peer passes on no route of another peer's, but it does pass on the shop's report of the loss.
TEST_F(Blips, DelayNoneIfTheBackupNeverReachesTheProvider) {
  build(Relationship::peer);
  expect_a_prompt_withdrawal_after_blips(1500ms);
}

TEST_F(Blips, DelayNoneIfAnotherOfTheCustomersRoutersHasTheSecondProvider) {
  build(Relationship::peer, nullptr);
  net.connect(shop, other_site, Relationship::internal);
  net.sell_transit(spare, other_site);
  expect_a_prompt_withdrawal_after_blips(1500ms);
}

TEST_F(Blips, CostASingleHomedCustomerTwoWithdrawalsInAll) {
  build(Relationship::customer, nullptr);
  net.settle();
  const std::uint64_t before = net.tally(main).withdrawn;
  for (int times = 0; times < 20; ++times) blip(2s, 3s);
  EXPECT_EQ(net.tally(main).withdrawn, before + 2);
}

// One of the provider's three prefixes has another way.
TEST_F(Blips, DoNotSendAProvidersTableAgainAndAgain) {
  net.sell_transit(main, shop);
  net.sell_transit(shop, spare);
  net.peer(shop, upstream);
  for (const char* one : {"10.0.0.0/24", "10.0.1.0/24", prefix}) net.originate(main, one);
  net.originate(upstream, prefix);
  EXPECT_EQ(withdrawn_while_flapping(shop), 0);
}

TEST_F(Blips, DoNotSendItAgainIfASecondProviderSendsOnlyADefault) {
  net.sell_transit(main, shop);
  net.sell_transit(spare, shop);
  net.sell_transit(shop, upstream);
  net.originate(main, prefix);
  net.originate(spare, "0.0.0.0/0");
  EXPECT_EQ(withdrawn_while_flapping(shop), 0);
}

TEST_F(Blips, CostASingleHomedCustomerNoWithdrawalAfterShortOnes) {
  build(Relationship::customer, nullptr);
  EXPECT_EQ(withdrawn_while_flapping(main, 600ms), 0);
}

TEST_F(Blips, SpareASingleHomedCustomerWhoseProviderHasOnlyADefault) {
  build(Relationship::customer, nullptr);
  net.originate(upstream, "0.0.0.0/0");
  EXPECT_EQ(withdrawn_while_flapping(main), 0);
}

// Its report of the loss reaches the provider by a way that its traffic cannot take.
TEST_F(Blips, SpareASingleHomedCustomerThatHasAPeer) {
  build(Relationship::customer, nullptr);
  net.peer(shop, spare);
  EXPECT_EQ(withdrawn_while_flapping(main), 0);
}

TEST_F(Blips, SpareACustomerWhoseTwoLinksToOneProviderFlapTogether) {
  build(Relationship::customer, nullptr);
  net.sell_transit(main, other_site);
  net.originate(other_site, prefix);
  flapping.push_back(other_site);
  EXPECT_EQ(withdrawn_while_flapping(main), 0);
}

TEST_F(Blips, SpareASingleHomedCustomerWhoseOwnCustomerIsMultihomed) {
  build(Relationship::customer, nullptr);
  const RouterIndex stall = net.add_router(Asn{400});
  net.sell_transit(shop, stall);
  net.sell_transit(spare, stall);
  net.originate(stall, "10.0.0.0/24");
  net.settle();
  for (int times = 0; times < 2; ++times) blip(2s, 5s);
  net.cut_link(main, shop);
  net.advance(3s);
  EXPECT_TRUE(uses_main());
  EXPECT_THAT(net.path(upstream, "10.0.0.0/24"), testing::ElementsAre(Asn{200}, Asn{400}));
}

}  // namespace
}  // namespace kestrel::sim::blips_test
