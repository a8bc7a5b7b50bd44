#include "sim/stories/multihomed.hpp"

namespace kestrel::sim {
namespace {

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

TEST_P(SharedDoubt, ALoneDoubtMovesTheTrafficAtOnceAndTheNeighborsSoon) {
  net.cut_link(first, shop);
  while (net.tally(first).suspicions == 0) net.advance(10ms);
  net.advance(10ms);
  EXPECT_EQ(net.route(first, prefix).value().from->who.index, second);
  net.advance(1s);
  EXPECT_EQ(net.route(above, prefix).value().from->who.index, second);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SharedDoubt, testing::Combine(testing::Bool(), testing::Bool()));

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
  net.advance(10ms);
  ASSERT_EQ(net.route(border, prefix).value().from->who.index, colleague);
  net.kill(shop);
  net.advance(200ms);
  ASSERT_EQ(net.route(border, prefix).value().from->who.index, peer);
  net.settle();
}

}  // namespace
}  // namespace kestrel::sim
