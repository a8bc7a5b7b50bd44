// Paths that are partly in labels: a router must treat them as it does whole ones.

#include "sim/stories/played_mesh.hpp"

namespace kestrel::sim::catalog_tails_test {
namespace {

using catalogs::Kind;

TEST(CatalogTails, ACustomersUpdatesGoOnByNameWithOneHeadForEachThingThatAFilterDoes) {
  Mesh net{router_with({"", "export = [{if.community = '1:2', prepend = 2}]"}), {0}};
  net.send_updates(0, net.head(0), table_of(500));
  net.settle();
  for (const auto& [index, heads] : {std::pair{1, 2}, {2, 1}, {internal, 1}}) {
    EXPECT_EQ(net.at(index).told.routes().size(), 500);
    EXPECT_EQ(net.at(index).records_read[Kind::announce], heads);
  }
  EXPECT_THAT(
      net.at(1).told.routes().at(numbered(2)).path,
      testing::ElementsAre(Asn{64500}, Asn{64500}, Asn{64500}, Asn{1}, Asn{100}, Asn{1002}));
}

TEST(CatalogTails, ABackupFromACustomerOfAnotherMakeWaitsForNoAnswer) {
  Mesh net{router_with({}), {0}};
  Attributes longer = net.head(0);
  longer.path.push_back(longer.path.front());
  net.send_updates(0, longer, table_of(100));
  net.settle();
  net.send_updates(1, net.head(1), table_of(100));
  net.settle();
  const auto next_network = [&] { return net.at(2).told.routes().at(numbered(0)).path.at(1); };
  ASSERT_EQ(next_network(), Asn{2});

  net.withdraw(1, table_of(100));
  net.stage.advance(Milliseconds{150});
  net.at(2).listen();
  EXPECT_EQ(next_network(), Asn{1});
}

TEST(CatalogTails, RoutesThatWereThereBeforeTheFirstKestrelGoByNameToo) {
  Mesh net{router_with({"max_prefixes = 100000"}), {0, 1, 2, 3, 4}};
  net.send_updates(0, net.head(0), table_of(40'000));
  net.settle();
  EXPECT_EQ(net.stage.router.rib().table().catalogs.size(), 0);
  const auto updates_before = net.at(1).neighbor().history().sent.updates;
  net.plain.erase(1);
  net.connect(1);
  net.settle();
  std::size_t named = 0;
  for (const catalogs::Record& record : net.at(1).names_read) named += record.name.count;
  EXPECT_GT(named, 39'800);  // but for the remnants of some slices
  EXPECT_EQ(net.at(1).told.routes().size(), 40'000);
  EXPECT_LT(net.at(1).neighbor().history().sent.updates - updates_before, 250);
}

TEST(CatalogTails, ACustomerThatKeepsReplacingItsPrefixesCannotPileUpCatalogs) {
  Mesh net{router_with({}), {0}};
  for (std::uint32_t round = 0; round < 20; ++round) {
    const std::vector<Listing> listings = table_of(200, 200 * round);
    net.send_updates(0, net.head(0), listings);
    net.settle(Seconds{2});
    EXPECT_EQ(net.at(1).told.routes().size(), 200);
    net.withdraw(0, listings);
  }
  EXPECT_EQ(net.stage.router.rib().table().catalogs.size(), 2);
}

TEST(CatalogTails, NobodyIsShownATailThatItsFilterKeepsBackOrAlters) {
  std::vector<Listing> listings = table_of(100);
  listings[70].tail = {Asn{64512}, Asn{7}};
  for (const auto& [keys, routes] :
       {std::pair{"export = [{if.path_contains = 64512, then = 'reject'}]", 99},
        {"export = [{if.origin_as = 7, then = 'reject'}]", 99},
        {"export = [{if.as_path = '* 7', then = 'reject'}]", 99},
        {"remove_private_as = true", 100}}) {
    Mesh net{router_with({"", keys}), {0}};
    net.send_updates(0, net.head(0), listings);
    net.settle();
    EXPECT_FALSE(net.shown_to(1).contains(listings[70].prefix)) << keys;
    EXPECT_EQ(net.at(1).told.routes().size(), routes) << keys;
    EXPECT_EQ(net.at(2).names_read.size(), 1) << keys;
  }
}

TEST(CatalogTails, ARouteThatCameInAnUpdateGoesToAnInternalNeighborInOne) {
  Mesh net{router_with({}), {}};
  const std::vector<Listing> listings = table_of(100);
  ASSERT_TRUE(net.at(1).supply(0, catalog_of(listings)));
  net.at(1).say(announcement(net.head(1), 0));
  net.settle();
  net.send_updates(0, net.head(0), std::span{listings}.first(1));
  net.settle();
  EXPECT_EQ(net.at(internal).told.routes().at(numbered(0)).path.front(), Asn{1});
  EXPECT_EQ(net.at(internal).records_read[Kind::announce], 1);
  EXPECT_EQ(net.at(2).records_read[Kind::announce], 2);
}

TEST(CatalogTails, OriginsInTailsCountTowardsTheLimit) {
  for (const bool is_plain : {false, true}) {
    Mesh net{router_with({}), {is_plain ? 0U : 1U}};
    const auto announce = [&](std::uint16_t number, const std::vector<Listing>& listings) {
      if (is_plain) {
        net.send_updates(0, net.head(0), listings);
        return;
      }
      ASSERT_TRUE(net.at(0).supply(number, catalog_of(listings)));
      net.at(0).say(announcement(net.head(0), number));
    };
    announce(0, table_of(2000));
    announce(1, table_of(2000, 2000));
    std::vector<Listing> again = table_of(100);
    for (std::uint32_t at = 0; at < again.size(); ++at) again[at].prefix = numbered(5000 + at);
    announce(2, again);
    net.settle();
    EXPECT_EQ(net.at(0).closed_with, std::nullopt);
    announce(3, table_of(1, 4000));
    net.settle();
    EXPECT_EQ(net.at(0).closed_with, ErrorCode::prefix_limit_reached);
  }
}

TEST(CatalogTails, TheHistoryGivesNoPrefixTheTailOfAnother) {
  Mesh net{router_with({}), {}};
  const std::vector<Listing> listings = table_of(100);
  std::vector<Listing> bare;
  std::ranges::transform(listings, std::back_inserter(bare),
                         [](const Listing& one) { return Listing{one.prefix}; });
  ASSERT_TRUE(net.at(0).supply(0, catalog_of(bare)));  // where they get their ids
  ASSERT_TRUE(net.at(1).supply(0, catalog_of(listings)));
  net.at(1).say(announcement(net.head(1), 0));
  net.settle();

  const Router& router = net.stage.router;
  for (const Listing& one : listings) {
    const auto past =
        router.change_log().past_of(one.prefix, router.selection().prefixes().find(one.prefix));
    ASSERT_EQ(past.events.size(), 1);
    if (const auto path = past.path_after(0)) {
      ASSERT_THAT(*path, testing::ElementsAreArray(net.installed_path(one.prefix)));
    }
  }
}

TEST(CatalogTails, NeighborsAreToldWhatARouterWithoutCatalogsWouldTellThem) {
  for_each_seed(16, [](Dice& dice) { Trial{dice, false}.run(); });
}

}  // namespace
}  // namespace kestrel::sim::catalog_tails_test
