#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::shared_doubt_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;

// Two borders have a link to the shop, without BFD, and each has the other's route as its backup.
// The parameters say whether they are in one AS, and whether the routes come in catalogs.
struct SharedDoubt : testing::TestWithParam<std::tuple<bool, bool>> {
  SharedDoubt() {
    const auto [is_one_as, has_catalogs] = GetParam();
    is_one_as ? net.join(first, second) : net.peer(first, second);
    for (const RouterIndex border : {first, second}) {
      is_one_as ? net.join(above, border) : net.sell_transit(above, border);
      net.sell_transit(border, shop);
      net.edit(border, shop).route_groups = has_catalogs;
    }
    net.sell_transit(above, reader);
    net.originate(shop, prefix);
    net.originate(shop, "198.51.100.0/24");
    net.advance(1ms);
    for (const RouterIndex border : {first, second}) net.filter_bfd(border, shop, true);
    net.settle();
  }
  static Asn asn(std::uint32_t own) { return Asn{get<0>(GetParam()) ? 100 : own}; }

  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex first = net.add_router(asn(100));
  RouterIndex second = net.add_router(asn(200));
  RouterIndex above = net.add_router(asn(300));
  RouterIndex shop = net.add_router(Asn{400});
  RouterIndex reader = net.add_router(Asn{500});
};

TEST_P(SharedDoubt, ASilentNeighborKeepsItsRoutesWhoeverDoubtsItFirst) {
  for (Duration lead{}; lead < 2s; lead += 100ms) {
    net.cut_link(first, shop);
    net.advance(lead);
    net.cut_link(second, shop);
    for (int look = 0; look < 3000; ++look) {
      net.advance(1ms);
      ASSERT_TRUE(net.route(above, prefix)) << lead / 1ms << " ms apart, after " << look;
    }
    for (const RouterIndex border : {first, second}) net.restore_link(border, shop);
    net.settle();
  }
  EXPECT_GE(net.tally(first).suspicions + net.tally(second).suspicions, 40);
  EXPECT_EQ(net.total().sessions_lost, 0);
}

TEST_P(SharedDoubt, ALoneDoubtMovesTheTrafficAndTheNeighborsWithinASecond) {
  net.cut_link(first, shop);
  while (net.tally(first).suspicions == 0) net.advance(10ms);
  net.advance(1010ms);
  EXPECT_EQ(net.route(first, prefix).value().from->who.index, second);
  EXPECT_EQ(net.route(above, prefix).value().from->who.index, second);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SharedDoubt, testing::Combine(testing::Bool(), testing::Bool()));

// The parameter says whether the routes come in catalogs.
using ManyDoubts = testing::TestWithParam<bool>;

TEST_P(ManyDoubts, ANeighborThatIsSilentAtFourBordersKeepsItsRoutes) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [core, shop, reader] = net.add_members(Asn{100}, Asn{400}, Asn{500});
  const auto borders = net.add_members(Asn{100}, Asn{100}, Asn{100}, Asn{100});
  for (const RouterIndex border : borders) {
    net.join(core, border);
    for (const RouterIndex other : borders)
      if (border < other) net.join(border, other);
    net.sell_transit(border, shop);
    net.edit(border, shop).route_groups = GetParam();
  }
  net.sell_transit(core, reader);
  net.originate(shop, prefix);
  net.originate(shop, "198.51.100.0/24");
  net.advance(1ms);
  for (const RouterIndex border : borders) net.filter_bfd(border, shop, true);
  net.settle();

  for (const RouterIndex border : borders) net.cut_link(border, shop);
  for (int look = 0; look < 5500; ++look) {
    net.advance(1ms);
    ASSERT_TRUE(net.route(core, prefix)) << "after " << look << " ms";
  }
  for (const RouterIndex border : borders) EXPECT_EQ(net.tally(border).suspicions, 1);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ManyDoubts, testing::Bool());

// Two providers peer on other routers than the shop's. The first to have it back wins the other's
// traffic, and its way to the member is longer than that of the other's withdrawal.
TEST_P(ManyDoubts, TheEndOfOneTakesNoRouteFromAMemberThatUsesTheOther) {
  SimulatedExchange net{Seed{7}, {.hold_time = 90s}};
  const auto [left_edge, left, right_edge, right, member, shop] =
      net.add_members(Asn{100}, Asn{100}, Asn{200}, Asn{200}, Asn{300}, Asn{400});
  net.join(left_edge, left);
  net.join(right_edge, right);
  for (const RouterIndex edge : {left_edge, right_edge}) net.sell_transit(edge, shop);
  net.peer(left, right);
  net.edit(left, right).route_groups = GetParam();
  net.peer(right, member);
  net.defaults.cable.delay = 20ms;
  net.peer(left, member);
  net.originate(shop, prefix);
  net.originate(shop, "198.51.100.0/24");
  net.advance(1ms);
  for (const RouterIndex edge : {left_edge, right_edge}) net.filter_bfd(edge, shop, true);
  net.settle();

  for (const RouterIndex edge : {left_edge, right_edge}) {
    net.cut_link(edge, shop);
    while (net.tally(edge).suspicions == 0) net.advance(10ms);
    net.advance(2s);
  }
  ASSERT_EQ(net.route(member, prefix).value().from->who.index, right);
  net.restore_link(left_edge, shop);
  for (int look = 0; look < 10'000; ++look) {
    net.advance(1ms);
    ASSERT_TRUE(net.route(member, prefix)) << "after " << look << " ms";
  }
  EXPECT_EQ(net.route(right, prefix).value().from->who.index, left);
}

// Two shops announce one prefix, and the border comes to doubt its links to both.
TEST(TwoDoubts, ADoubtOfOneNetworkLeavesNoRouteOfAnotherWithTheBackupsSource) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [border, colleague, peer, carrier, shop, other] =
      net.add_members(Asn{100}, Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.join(border, colleague);
  net.peer(border, peer);
  net.sell_transit(peer, carrier);
  net.sell_transit(carrier, other);
  net.sell_transit(colleague, shop);
  for (const RouterIndex customer : {shop, other}) {
    net.sell_transit(border, customer);
    net.originate(customer, prefix);
  }
  net.originate(other, "198.51.100.0/24");
  net.advance(1ms);
  for (const RouterIndex customer : {shop, other}) net.filter_bfd(border, customer, true);
  net.settle();

  for (const RouterIndex customer : {other, shop}) {
    const auto suspicions = net.tally(border).suspicions;
    net.cut_link(border, customer);
    while (net.tally(border).suspicions == suspicions) net.advance(10ms);
  }
  for (int look = 0; look < 100 && net.route(border, prefix).value().from->who.index != colleague;
       ++look)
    net.advance(10ms);
  ASSERT_EQ(net.route(border, prefix).value().from->who.index, colleague);
  net.kill(shop);
  net.advance(200ms);
  ASSERT_EQ(net.route(border, prefix).value().from->who.index, peer);
  net.settle();
}

}  // namespace
}  // namespace kestrel::sim::shared_doubt_test
