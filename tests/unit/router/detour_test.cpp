// A route that yields to a colleague's is kept at the others only briefly.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::detour_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;

constexpr std::uint16_t bound = 7;

// The first neighbor is a customer, and the other two are internal.
struct Detour : testing::Test, CatalogStage {
  static Config with_colleagues() {
    Config config = usual_config();
    for (const std::size_t at : {1, 2}) {
      config.neighbors[at].session.asn = config.asn;
      config.neighbors[at].session.relationship = Relationship::internal;
    }
    return config;
  }

  Detour() : CatalogStage{with_colleagues()} {
    EXPECT_TRUE(first.supply(bound, run_of(0, 4)));
    EXPECT_TRUE(second.supply(bound, run_of(0, 4)));
    first.say(announcement(route_from(1), bound));
    second.say(
        announcement({.path = {Asn{9}}, .next_hop = Address::ipv4(2), .local_pref = 300}, bound));
    advance(5s);
    EXPECT_EQ(third.told.routes().size(), 4);
  }
};

TEST_F(Detour, ItDoesNotWaitLongForAColleagueWhoWaitsInTurn) {
  Attributes longer = route_from(1);
  longer.path.push_back(Asn{1});
  first.say(announcement(longer, bound));
  advance(50ms);
  EXPECT_EQ(third.told.routes().size(), 4);
  for (int times = 0; times < 13; ++times, advance(150ms)) second.say(wait_record(0));
  EXPECT_EQ(second.told.routes().size(), 0);
  EXPECT_EQ(third.told.routes().size(), 0);
}

TEST(DetourFromABackup, DoesNotBeginWhileANeighborHasTheRouteBeforeThat) {
  Config config = Detour::with_colleagues();
  config.neighbors.push_back(config.neighbors[0]);
  config.neighbors[3].name = "4";
  config.neighbors[3].session.address = Address::ipv4(4);
  config.neighbors[3].session.asn = Asn{4};
  CatalogStage net{config};
  const ConnectionId fourth = net.stage.establish(3);
  net.stage.announce(fourth, numbered(0), route_from(4));
  net.advance(5s);
  ASSERT_EQ(net.third.told.routes().size(), 1);

  net.stage.make_room(net.third.line, 0);
  net.stage.announce(fourth, numbered(1), route_from(4));  // blocks the output to the third
  net.stage.announce(net.first.line, numbered(0), route_from(1));
  net.stage.announce(net.second.line, numbered(0),
                     {.path = {Asn{9}}, .next_hop = Address::ipv4(2), .local_pref = 350});
  net.stage.make_room(net.third.line, 10'000);
  net.advance(10ms);
  EXPECT_EQ(net.third.told.routes().size(), 1);
  EXPECT_FALSE(net.third.told.routes().contains(numbered(0)));
}

TEST(DetourThroughACustomer, DoesNotCostThatCustomerItsRoute) {
  Config config = CatalogStage::usual_config();
  config.neighbors[1].session.asn = config.asn;
  config.neighbors[1].session.relationship = Relationship::internal;
  CatalogStage net{config};
  Attributes own = route_from(1);
  net.stage.announce(net.first.line, numbered(0), own);
  net.stage.announce(net.second.line, numbered(0),
                     {.path = {Asn{9}}, .next_hop = Address::ipv4(2), .local_pref = 300});
  net.advance(5s);

  own.path.push_back(Asn{3});
  net.stage.announce(net.first.line, numbered(0), own);
  for (int times = 0; times < 200; ++times, net.advance(10ms))
    ASSERT_EQ(net.third.told.routes().size(), 1);
  EXPECT_EQ(net.second.told.routes().size(), 0);
}

// The first neighbor is a customer and the second internal. The others may not have their routes.
TEST(DetourThatEndsAtAPeer, EndsWithinTwoSecondsThoughThePeerSaysWait) {
  Config config = CatalogStage::usual_config();
  config.neighbors.push_back(config.neighbors[0]);
  config.neighbors[1].session.asn = config.asn;
  config.neighbors[1].session.relationship = Relationship::internal;
  config.neighbors[2].session.relationship = Relationship::provider;
  config.neighbors[3].name = "4";
  config.neighbors[3].session.address = Address::ipv4(4);
  config.neighbors[3].session.asn = Asn{4};
  config.neighbors[3].session.relationship = Relationship::peer;
  CatalogStage net{config};
  PlayedNeighbor peer{net.stage, net.library, 3};
  for (PlayedNeighbor* source : {&net.first, &net.second, &peer})
    ASSERT_TRUE(source->supply(bound, run_of(0, 4)));
  Attributes own = route_from(1);
  Attributes colleagues{.path = {Asn{9}}, .next_hop = Address::ipv4(2), .local_pref = 300};
  net.first.say(announcement(own, bound));
  net.second.say(announcement(colleagues, bound));
  peer.say(announcement(route_from(4), bound));
  net.advance(5s);

  own.communities = {Community::graceful_shutdown};
  net.first.say(announcement(own, bound));
  net.advance(50ms);
  ASSERT_EQ(net.third.told.routes().size(), 4);
  colleagues.local_pref = 100;
  net.second.say(joined(blame_record(4), announcement(colleagues, bound)));
  for (int times = 0; times < 13; ++times, net.advance(150ms)) peer.say(wait_record(0));
  EXPECT_EQ(net.third.told.routes().size(), 0);
}

}  // namespace
}  // namespace kestrel::sim::detour_test
