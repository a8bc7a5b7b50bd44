// A lost link makes the whole mesh look at the links whose BFD rests: see docs/links.md.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::losses_test {
namespace {

using namespace std::chrono_literals;
using multihomed::prefix;

// A carrier of two routers has a link to each of three members, which meet at a hub. BFD rests on
// all but the first of those links.
struct Losses : testing::TestWithParam<std::uint64_t> {
  Losses() {
    net.join(carrier[0], carrier[1]);
    for (std::size_t at = 0; at < members.size(); ++at) {
      net.sell_transit(hub, members.at(at));
      net.sell_transit(members.at(at), carrier.at(at / 2));
    }
    net.originate(carrier[0], prefix);
    net.originate(hub, hubs_prefix);
    net.advance(1ms);
    net.rest_bfd(members[1], carrier[0]);
    net.rest_bfd(members[2], carrier[1]);
    for (const RouterIndex member : members) net.rest_bfd(hub, member);
    net.settle();
  }
  void set_carrier_cut(bool is_cut) {
    for (std::size_t at = 0; at < members.size(); ++at) {
      is_cut ? net.cut_link(members.at(at), carrier.at(at / 2))
             : net.restore_link(members.at(at), carrier.at(at / 2));
    }
  }

  static constexpr auto hubs_prefix = "198.51.100.0/24";
  SimulatedExchange net{Seed{GetParam()}};
  RouterIndex hub = net.add_router(Asn{1});
  std::array<RouterIndex, 3> members = net.add_members(Asn{10}, Asn{20}, Asn{30});
  std::array<RouterIndex, 2> carrier = net.add_members(Asn{50}, Asn{50});
};

TEST_P(Losses, OneLinkThatNoticesClearsBothSidesOfACut) {
  set_carrier_cut(true);
  net.advance(1600ms);
  EXPECT_FALSE(net.route(hub, prefix));
  EXPECT_FALSE(net.route(carrier[1], hubs_prefix));
  EXPECT_EQ(net.total().suspicions, 6);
}

TEST_P(Losses, ASecondCutSoonAfterIsNoticedAsQuickly) {
  net.cut_link(members[0], carrier[0]);
  net.advance(1500ms);
  net.restore_link(members[0], carrier[0]);
  net.advance(1500ms);
  set_carrier_cut(true);
  net.advance(1600ms);
  EXPECT_FALSE(net.route(hub, prefix));
}

TEST_P(Losses, LinksThatWorkStayInUseThoughTheirDaemonsArePaused) {
  net.pause(carrier[1], 3s);
  net.pause(members[1], 3s);
  net.cut_link(members[0], carrier[0]);
  net.advance(4s);
  EXPECT_GT(net.total().losses, 0);
  EXPECT_EQ(net.total().suspicions, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Losses, testing::Range<std::uint64_t>(1, 6));

// Other customers' links fail one after another. From the fourth on, the resting link to the shop
// stalls at the same moment, for less time than its BFD would notice.
TEST(EndlessLosses, SoonCeaseToMakeAStallLookLikeACut) {
  SimulatedExchange net{Seed{1}};
  const auto [hub, shop] = net.add_members(Asn{1}, Asn{2});
  net.sell_transit(hub, shop);
  std::vector<RouterIndex> others;
  for (std::uint32_t at = 0; at < 6; ++at)
    net.sell_transit(hub, others.emplace_back(net.add_router(Asn{100 + at})));
  net.originate(shop, prefix);
  net.advance(1ms);
  net.rest_bfd(hub, shop);
  net.settle();
  for (std::size_t at = 0; at < others.size(); ++at) {
    net.cut_link(hub, others[at]);
    if (at >= 3) net.cut_link(hub, shop);
    net.advance(950ms);
    EXPECT_TRUE(net.route(hub, prefix)) << at;
    if (at >= 3) net.restore_link(hub, shop);
    net.advance(2s);
  }
}

// Each router of one ring has five links to the other ring, and loses them at different times.
TEST(LossesInAPartition, CostEachSessionAFewRecords) {
  constexpr RouterIndex half = 30;
  SimulatedExchange net{Seed{3}};
  for (std::uint32_t at = 0; at < 2 * half; ++at) net.add_router(Asn{100 + at});
  std::vector<std::pair<RouterIndex, RouterIndex>> across;
  for (RouterIndex at = 0; at < half; ++at) {
    net.peer(at, (at + 1) % half);
    net.peer(half + at, half + (at + 1) % half);
    for (RouterIndex step = 0; step < 5; ++step) across.emplace_back(at, half + (at + step) % half);
  }
  for (const auto& [one, other] : across) net.peer(one, other);
  net.settle();
  for (const auto& [one, other] : across) {
    net.cut_link(one, other);
    net.advance(10ms);
  }
  net.advance(5s);
  const std::uint64_t records = net.total().losses;
  EXPECT_EQ(net.total().suspicions, 2 * across.size());
  EXPECT_LE(records, 5 * 2 * (2UZ * half + across.size()));
  net.advance(30s);
  EXPECT_EQ(net.total().losses, records);
}

}  // namespace
}  // namespace kestrel::sim::losses_test
