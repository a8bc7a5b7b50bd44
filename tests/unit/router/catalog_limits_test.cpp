// What a neighbor can make the router spend on catalogs, and that only it pays.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::catalog_limits_test {
namespace {

using catalogs::forget_record;
using catalogs::Kind;

Config with_limit(std::uint32_t max_prefixes) {
  Config config = CatalogStage::usual_config();
  config.neighbors[0].max_prefixes = max_prefixes;
  return config;
}

TEST(CatalogLimits, BoundNamesHaveAtMostTwiceThePrefixLimitInEntries) {
  CatalogStage net{with_limit(100)};
  EXPECT_TRUE(net.first.supply(0, run_of(0, 150)));
  EXPECT_TRUE(net.first.supply(1, run_of(0, 50, Family::ipv6)));
  EXPECT_FALSE(net.first.supply(2, run_of(200, 1)));
  EXPECT_EQ(net.first.records_read[Kind::refuse], 1);

  net.first.say(forget_record(1));
  net.advance(Seconds{130});
  EXPECT_TRUE(net.first.supply(2, run_of(200, 50)));
}

TEST(CatalogLimits, EachFamilysLimitCountsToo) {
  Config config = CatalogStage::usual_config();
  config.neighbors[0].max_prefixes_of = {10, 20};
  CatalogStage net{config};
  EXPECT_FALSE(net.first.supply(0, run_of(0, 21)));
  EXPECT_TRUE(net.first.supply(0, run_of(0, 20)));
  EXPECT_FALSE(net.first.supply(1, run_of(0, 41, Family::ipv6)));
  EXPECT_TRUE(net.first.supply(1, run_of(0, 40, Family::ipv6)));
}

TEST(CatalogLimits, WithoutALimitOfItsOwnANeighborMayNameFourMillionEntries) {
  CatalogStage net;
  for (std::uint16_t number = 0; number < 1100; ++number) {
    catalogs::Name name = catalogs::name_of(run_of(number, 1));
    name.count = 4000;
    net.first.say(catalogs::name_record(number, 0, name));
  }
  EXPECT_EQ(net.first.offered.turns().bound(), 1000);
}

TEST(CatalogLimits, NamesAreSixteenAndOneForEvery256Entries) {
  CatalogStage net{with_limit(256)};
  for (std::uint16_t number = 0; number < 30; ++number) {
    EXPECT_EQ(net.first.supply(number, run_of(2 * number, 2)), number < 16 + 2) << number;
  }
}

TEST(CatalogLimits, ACatalogHasOneNumberOnASession) {
  CatalogStage net;
  EXPECT_TRUE(net.first.supply(0, run_of(0, 2)));
  EXPECT_FALSE(net.first.supply(1, run_of(0, 2)));
  EXPECT_TRUE(net.first.neighbor().is_established());
}

TEST(CatalogLimits, ABodyWithADefaultRouteIsRefused) {
  CatalogStage net;
  EXPECT_FALSE(
      net.first.supply(0, catalog_of({{numbered(0)}, {Prefix::default_route(Family::ipv4)}})));
  EXPECT_EQ(net.first.records_read[Kind::refuse], 1);
}

TEST(CatalogLimits, APrefixIsInAtMost64CatalogsOfOneNeighbor) {
  CatalogStage net;
  const auto sharing = [](std::uint32_t other) {
    return catalog_of({{numbered(0)}, {numbered(1 + other)}});
  };
  for (std::uint16_t number = 0; number < 70; ++number) {
    EXPECT_EQ(net.first.supply(number, sharing(number)), number < 64) << number;
  }
  EXPECT_TRUE(net.second.supply(0, sharing(100)));
}

TEST(CatalogLimits, RoutesByNameAndInUpdatesCountAgainstOneMaxPrefixes) {
  CatalogStage net{with_limit(100)};
  ASSERT_TRUE(net.first.supply(0, run_of(0, 150)));
  for (std::uint32_t at = 0; at < 100; ++at)
    net.stage.announce(net.first.line, numbered(at), route_from(1));
  net.first.say(announcement(route_from(1), 0, these({0, 99})));
  ASSERT_TRUE(net.first.neighbor().is_established());
  net.first.say(announcement(route_from(1), 0, these({100})));
  EXPECT_EQ(net.first.closed_with, ErrorCode::prefix_limit_reached);
}

// It never has more bound than it may, and announces nothing.
TEST(CatalogLimits, NamingAndForgettingWithoutEndKeepsLittleAndCostsOthersNothing) {
  CatalogStage net{with_limit(10)};
  for (std::uint32_t round = 0; round < 5000; ++round) {
    net.first.supply(0, run_of(20 * round, 20));
    net.first.say(forget_record(0));
    net.stage.advance(Milliseconds{1});
  }
  EXPECT_LE(net.stage.router.selection().prefixes().size(), 8192);

  ASSERT_TRUE(net.second.supply(0, run_of(0, 4096)));
  net.second.say(announcement(route_from(2), 0));
  EXPECT_EQ(net.stage.router.route_count(), 4096);
}

// At a page each, catalogs of two prefixes would fill the table long before its prefixes do.
TEST(CatalogLimits, TinyCatalogsDoNotUseUpThePagesThatOthersNeed) {
  CatalogStage net{with_limit(100'000)};
  for (std::uint16_t number = 0; number < 16'384; ++number)
    net.first.supply(number, run_of(2 * number, 2));
  ASSERT_TRUE(net.first.neighbor().is_established());
  EXPECT_LT(net.stage.router.selection().page_count(), 4096);
}

struct Fetching : testing::Test, CatalogStage {
  const Body body = run_of(0, 100);
};

TEST_F(Fetching, ABodyIsFetchedOnceFromTheFirstWhoNamesIt) {
  first.name(0, body);
  second.name(5, body);
  EXPECT_FALSE(second.offered.turns().is_wanted(5));
  first.say(catalogs::body_record(0, body));
  second.listen();
  EXPECT_TRUE(second.offered.turns().may_use(5));
  EXPECT_TRUE(third.supply(9, body));
  EXPECT_EQ(second.records_read[Kind::want] + third.records_read[Kind::want], 0);
}

TEST_F(Fetching, ABodyThatNeverComesDelaysAnotherNeighborByASecond) {
  first.name(0, body);
  second.name(5, body);
  advance(Milliseconds{1100});
  ASSERT_TRUE(second.offered.turns().is_wanted(5));
  second.say(catalogs::body_record(5, body));
  second.say(announcement(route_from(2), 5));
  EXPECT_EQ(stage.router.route_count(), 100);
  first.listen();
  EXPECT_TRUE(first.offered.turns().may_use(0));
}

TEST_F(Fetching, OtherBodiesFromTheFirstStretchThatToFiveSeconds) {
  first.name(0, body);
  second.name(5, body);
  for (std::uint16_t other = 1; other <= 10; ++other) {
    EXPECT_FALSE(second.offered.turns().is_wanted(5)) << other;
    first.supply(other, run_of(1000 * other, 2));
    advance(Milliseconds{510});
  }
  EXPECT_TRUE(second.offered.turns().is_wanted(5));
}

TEST_F(Fetching, TheNextIsAskedAtOnceWhenTheFirstForgetsOrIsLost) {
  first.name(0, body);
  second.name(5, body);
  third.name(9, body);
  first.say(forget_record(0));
  advance(Milliseconds{100});
  ASSERT_TRUE(second.offered.turns().is_wanted(5));
  stage.hang_up(second.line);
  advance(Milliseconds{100});
  EXPECT_TRUE(third.offered.turns().is_wanted(9));
}

}  // namespace
}  // namespace kestrel::sim::catalog_limits_test
