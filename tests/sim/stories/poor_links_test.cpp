// Links that work badly, and hosts that do not forward: see docs/links.md.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::poor_links_test {
namespace {

using namespace std::chrono_literals;
using multihomed::prefix;
using testing::ElementsAre;

constexpr auto far_prefix = "198.51.100.0/24";
constexpr Asn by_main{100};
constexpr Asn by_spare{200};

// The upstream prefers the main provider, which so never hears of the shop's way through the spare.
struct PoorLinks : testing::Test {
  void build(bool has_spare = true) {
    net.sell_transit(upstream, main);
    net.sell_transit(upstream, spare);
    net.sell_transit(main, shop);
    if (has_spare) net.sell_transit(spare, shop);
    net.originate(shop, prefix);
    net.originate(upstream, far_prefix);
    net.settle();
  }
  [[nodiscard]] Asn way_in() const { return net.path(upstream, prefix).at(0); }
  [[nodiscard]] Asn way_out() const { return net.path(shop, far_prefix).at(0); }
  void blip(Duration down, Duration up) {
    net.cut_link(main, shop);
    net.advance(down);
    net.restore_link(main, shop);
    net.advance(up);
  }
  // For how long one finding keeps traffic away.
  Seconds penalty_for_loss() {
    net.find_fault(main, shop, LinkFault::lossy);
    Seconds passed = 3s;
    for (net.advance(passed); way_in() != by_main && passed < 100s; ++passed) net.advance(1s);
    return passed;
  }

  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex main = net.add_router(by_main);
  RouterIndex spare = net.add_router(by_spare);
  RouterIndex shop = net.add_router(Asn{300});
  RouterIndex upstream = net.add_router(Asn{400});
};

TEST_F(PoorLinks, TrafficLeavesALossyLinkInBothDirectionsAndNothingIsWithdrawnFromTheShop) {
  build();
  ASSERT_EQ(way_in(), by_main);
  ASSERT_EQ(way_out(), by_main);
  net.find_fault(main, shop, LinkFault::lossy);
  net.advance(1s);
  EXPECT_EQ(way_in(), by_spare);
  EXPECT_EQ(way_out(), by_spare);
  EXPECT_EQ(net.path(main, prefix).size(), 6);
  net.settle();
  EXPECT_EQ(way_in(), by_main);
  EXPECT_EQ(way_out(), by_main);
}

TEST_F(PoorLinks, AnOnlyWayIsKept) {
  build(/*has_spare=*/false);
  const std::uint64_t before = net.total().withdrawn;
  net.find_fault(main, shop, LinkFault::large_packets_lost);
  net.advance(5s);
  EXPECT_EQ(way_in(), by_main);
  EXPECT_EQ(way_out(), by_main);
  net.settle();
  EXPECT_EQ(net.total().withdrawn, before);
}

TEST_F(PoorLinks, ACustomerIsNotSentTheTableOfAnOnlyProviderAgain) {
  build(/*has_spare=*/false);
  const std::uint64_t before = net.tally(main).announced;
  net.find_fault(main, upstream, LinkFault::lossy);
  net.settle();
  EXPECT_EQ(net.tally(main).announced, before);
}

TEST_F(PoorLinks, ThePenaltyGrowsWithARelapseButEndsWithin45SecondsAndIsForgotten) {
  build();
  EXPECT_LE(penalty_for_loss(), 31s);
  EXPECT_THAT(penalty_for_loss(), testing::AllOf(testing::Gt(40s), testing::Le(45s)));
  EXPECT_THAT(penalty_for_loss(), testing::AllOf(testing::Gt(40s), testing::Le(45s)));
  net.advance(2min);
  EXPECT_THAT(penalty_for_loss(), testing::AllOf(testing::Ge(30s), testing::Le(31s)));
}

TEST_F(PoorLinks, OneOutageIsForgivenAtOnce) {
  build();
  blip(2s, 4s);
  EXPECT_EQ(way_in(), by_main);
  EXPECT_THAT(net.path(main, prefix), ElementsAre(Asn{300}));
}

TEST_F(PoorLinks, AFlappingLinkCarriesNoTrafficFromItsSecondOutageOn) {
  build();
  blip(3s, 3s);
  for (int times = 0; times < 10; ++times) {
    blip(3s, 3s);
    EXPECT_EQ(way_in(), by_spare);
    EXPECT_EQ(way_out(), by_spare);
  }
  net.settle();
  EXPECT_EQ(way_in(), by_main);
}

TEST_F(PoorLinks, ThePenaltyOutlastsTheSessionAndAnUpgrade) {
  build();
  net.find_fault(main, shop, LinkFault::lossy);
  net.reset_link(main, shop);
  net.advance(10s);
  ASSERT_TRUE(net.is_established(main, shop));
  EXPECT_EQ(way_in(), by_spare);
  ASSERT_TRUE(net.node(main).upgrade());
  net.advance(10s);
  EXPECT_EQ(way_in(), by_spare);
  net.advance(12s);
  EXPECT_EQ(way_in(), by_main);
}

TEST_F(PoorLinks, ASilentCustomerWithoutBfdIsLeftLongBeforeItsHoldTimer) {
  net.defaults.cable.has_bfd = false;
  build();
  net.cut_link(main, shop);
  net.advance(2s);
  EXPECT_EQ(way_in(), by_spare);
}

TEST_F(PoorLinks, AHostThatDoesNotForwardOffersOnlyItsOwnPrefixes) {
  constexpr auto own_prefix = "203.0.113.0/24";
  net.node(main).temper.kernel_time = 1ms;
  net.originate(main, own_prefix);
  build();
  net.node(main).edit().host.forwards.ipv6 = false;
  net.advance(1s);
  EXPECT_EQ(way_in(), by_main);
  net.node(main).edit().host.forwards.ipv4 = false;
  net.advance(1s);
  EXPECT_EQ(way_in(), by_spare);
  EXPECT_EQ(way_out(), by_spare);
  EXPECT_THAT(net.path(shop, own_prefix), ElementsAre(by_main));
  net.node(main).edit().host.forwards.ipv4 = true;
  net.settle();
  EXPECT_EQ(way_in(), by_main);
}

}  // namespace
}  // namespace kestrel::sim::poor_links_test
