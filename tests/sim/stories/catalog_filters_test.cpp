// Routes keep their names behind filters, and no filter's secret is shown for that.

#include "sim/stories/played_mesh.hpp"

namespace kestrel::sim::catalog_filters_test {
namespace {

using catalogs::Kind;

// They have no tails.
std::vector<Listing> own_table_of(std::uint32_t count) {
  std::vector<Listing> listings = table_of(count);
  for (Listing& listing : listings) listing.tail.clear();
  return listings;
}

std::vector<Listing> without(std::vector<Listing> listings,
                             const std::set<std::uint32_t>& numbers) {
  for (const std::uint32_t number : numbers) {
    std::erase_if(listings, [&](const Listing& one) { return one.prefix == numbered(number); });
  }
  return listings;
}

void announce(Mesh& net, std::size_t index, const std::vector<Listing>& listings) {
  ASSERT_TRUE(net.at(index).supply(0, catalog_of(listings)));
  net.at(index).say(announcement(net.head(index), 0));
  net.settle();
}

std::size_t updates_to(Mesh& net, std::size_t index) {
  return net.at(index).neighbor().history().sent.updates;
}

TEST(CatalogFilters, AFilterCostsOneAnnouncementForEachThingThatItDoes) {
  const std::string one = "if.prefix = '" + to_string(numbered(70)) + "', ";
  for (const auto& listings : {table_of(500), own_table_of(500)}) {
    for (const auto& [rule, heads, routes] :
         {std::tuple{std::string{"add_communities = '9:9'"}, 1, 500},
          {"if.community = '1:2', prepend = 2", 2, 500},
          {"if.prefix = '0.0.0.0/0 ge 25', then = 'reject'", 1, 500},
          {one + "prepend = 1", 2, 500},
          {one + "then = 'reject'", 1, 499}}) {
      for (const Config& config : {router_with({"import = [{" + rule + "}]"}),
                                   router_with({"", "export = [{" + rule + "}]"})}) {
        SCOPED_TRACE(rule);
        Mesh net{config, {}};
        announce(net, 0, listings);
        EXPECT_EQ(net.at(1).told.routes().size(), routes);
        EXPECT_EQ(updates_to(net, 1), heads);
        EXPECT_EQ(net.shown_to(1).contains(numbered(70)), routes == 500);
        net.at(0).say(set_record(Kind::withdraw, 0, {}));
        net.settle();
        EXPECT_EQ(net.at(1).told.routes().size(), 0);
        EXPECT_GT(net.at(1).records_read[Kind::withdraw], 0);
      }
    }
  }
}

TEST(CatalogFilters, AnEntryThatWeWouldRejectIsHiddenBeforeItIsOffered) {
  Mesh net{router_with({"import = [{if.prefix = '10.0.70.0/24', then = 'reject'}]"}), {}};
  ASSERT_TRUE(net.at(0).supply(0, catalog_of(own_table_of(100))));
  net.at(0).say(announcement(net.head(0), 0, {catalogs::Form::all_but, {70}}));
  net.settle();
  EXPECT_EQ(net.shown_to(1).size(), 99);
  EXPECT_FALSE(net.shown_to(1).contains(numbered(70)));
}

TEST(CatalogFilters, AnImportFilterFurtherOnKeepsTheCatalogsName) {
  Mesh net{router_with({"import = [{if.prefix = '10.0.70.0/24', then = 'reject'}]"}), {}};
  ASSERT_TRUE(net.at(0).supply(0, catalog_of(own_table_of(100))));
  Attributes route = net.head(0);
  route.path.push_back(Asn{64999});
  net.at(0).say(announcement(route, 0));
  net.settle();
  EXPECT_EQ(net.shown_to(1).size(), 100);
  EXPECT_EQ(net.at(1).told.routes().size(), 99);
  EXPECT_FALSE(net.at(1).told.routes().contains(numbered(70)));
}

TEST(CatalogFilters, AHiddenEntryThatIsAcceptedLaterGoesInAnUpdate) {
  Mesh net{router_with({"import = [{if.prefix = '10.0.70.0/24', then = 'reject'}]"}), {}};
  announce(net, 0, own_table_of(100));
  net.stage.router.reconfigure(std::make_shared<const Config>(router_with({})), net.stage.now);
  net.stage.run();
  net.settle();
  EXPECT_EQ(net.at(1).told.routes().size(), 100);
  EXPECT_EQ(updates_to(net, 1), 2);
  net.at(0).say(set_record(Kind::withdraw, 0, {}));
  net.settle();
  EXPECT_EQ(net.at(1).told.routes().size(), 0);
  EXPECT_EQ(updates_to(net, 1), 4);
}

TEST(CatalogFilters, AHiddenEntryDoesNotWaitForTheReplyToTheName) {
  Mesh net{router_with({"import = [{if.prefix = '10.0.70.0/24', then = 'reject'}]"}), {}};
  net.at(1).reply.reset();
  ASSERT_TRUE(net.at(0).supply(0, catalog_of(own_table_of(100))));
  net.at(0).say(announcement(net.head(0), 0));
  net.settle(Seconds{1});
  net.stage.router.reconfigure(std::make_shared<const Config>(router_with({})), net.stage.now);
  net.stage.run();
  net.settle(Seconds{2});
  EXPECT_EQ(net.at(1).told.routes().size(), 1);
  EXPECT_TRUE(net.at(1).told.routes().contains(numbered(70)));
}

TEST(CatalogFilters, ARouteForAHiddenEntryAloneNamesNothing) {
  Mesh net{router_with({"", "export = [{if.prefix = '10.0.70.0/24', then = 'reject'}]"}), {}};
  ASSERT_TRUE(net.at(0).supply(0, catalog_of(own_table_of(100))));
  net.at(0).say(announcement(net.head(0), 0, these({70})));
  net.settle();
  EXPECT_THAT(net.at(1).names_read, testing::IsEmpty());
  net.at(0).say(announcement(net.head(0), 0));
  net.settle();
  EXPECT_EQ(net.shown_to(1).size(), 99);
}

TEST(CatalogFilters, ABeatenRouteNamesNothingToANeighborThatIsRefusedTheWinner) {
  Mesh net{router_with({"import = [{add_communities = '9:9'}]",
                        "export = [{if.community = '9:9', then = 'reject'}]"}),
           {0}};
  const std::vector<Listing> listings = own_table_of(20);
  announce(net, 2, listings);
  net.send_updates(0, net.head(0), listings);
  net.connect(1);
  net.settle();
  EXPECT_EQ(net.at(1).told.routes().size(), 0);
  EXPECT_THAT(net.at(1).names_read, testing::IsEmpty());
  net.withdraw(0, listings);
  net.settle();
  EXPECT_EQ(net.at(1).told.routes().size(), 20);
  EXPECT_EQ(net.shown_to(1).size(), 20);
}

TEST(CatalogFilters, EditionsOfACatalogMakeNoTwins) {
  for (const auto& all : {table_of(500), own_table_of(500)}) {
    Mesh net{router_with({}), {}};
    announce(net, 0, without(all, {0, 63, 64, 200}));
    announce(net, 1, without(all, {5, 200, 499}));
    announce(net, 2, all);
    const Table& table = net.stage.router.rib().table();
    ASSERT_EQ(table.catalogs.size(), 1);
    for (PageId page = 0; page < table.page_count(); ++page)
      EXPECT_EQ(table.twins.in_page(page), 0);
    for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(net.at(index).difference(), std::nullopt);
    EXPECT_EQ(net.at(3).told.routes().size(), 500);
    for (const std::size_t index : {0, 2}) net.at(index).say(set_record(Kind::withdraw, 0, {}));
    net.settle();
    EXPECT_EQ(net.at(3).told.routes().size(), 497);
  }
}

TEST(CatalogFilters, AnEditionWithAPrefixTwiceEndsTheSession) {
  for (const std::uint32_t twice : {3, 90, 1000}) {
    Mesh net{router_with({}), {}};
    std::vector<Listing> listings = own_table_of(100);
    announce(net, 0, listings);
    listings[50].prefix = numbered(twice);
    if (twice == 1000) listings[60].prefix = numbered(twice);
    const Body body = catalog_of(listings);
    net.at(1).name(0, body);
    Buffer message;
    ScriptedRouter::append_message(catalog_message_type, catalogs::body_record(0, body), message);
    net.stage.send(net.at(1).line, message.bytes());
    net.at(1).listen();
    EXPECT_EQ(net.at(1).closed_with, ErrorCode::malformed_attribute_list) << twice;
  }
}

// The first two neighbors are providers.
Config with_providers() {
  Config config = router_with({});
  for (const std::size_t index : {0, 1})
    config.neighbors[index].session.relationship = Relationship::provider;
  return config;
}

TEST(CatalogFilters, ACustomersEditionShowsAProviderNothingOfAnotherProviders) {
  Mesh net{with_providers(), {}};
  announce(net, 0, own_table_of(100));
  const std::size_t by_name = net.at(internal).records_read[Kind::announce];
  announce(net, 2, without(own_table_of(100), {70}));
  EXPECT_EQ(net.at(1).told.routes().size(), 99);
  EXPECT_EQ(net.shown_to(1).size(), 99);
  EXPECT_FALSE(net.shown_to(1).contains(numbered(70)));
  // It knows the whole catalog, and would take a customer's route under that name as leave to show
  // it.
  EXPECT_EQ(net.at(internal).told.routes().at(numbered(0)).path.front(), Asn{3});
  EXPECT_EQ(net.at(internal).records_read[Kind::announce], by_name);
}

TEST(CatalogFilters, AQuestionPassesFromOneEditionToAnother) {
  Mesh net{router_with({"", "", "export = [{if.prefix = '10.0.5.0/24', then = 'reject'}]"}), {}};
  announce(net, 0, own_table_of(100));
  net.at(0).say(set_record(Kind::withdraw, 0, {}));
  announce(net, 1, without(own_table_of(100), {2, 3}));
  ASSERT_EQ(net.at(2).names_read.size(), 1);

  net.at(2).say(catalogs::ask_record(net.at(2).last_path_read[Kind::announce]));
  net.stage.advance(Milliseconds{20});
  net.at(1).listen();
  ASSERT_EQ(net.at(1).records_read[Kind::ask], 1);
  net.at(2).listen();
  EXPECT_EQ(net.at(2).records_read[Kind::answer], 0);
  net.at(1).say(catalogs::answer_record(net.at(1).last_path_read[Kind::ask]));
  net.stage.advance(Milliseconds{20});
  net.at(2).listen();
  EXPECT_EQ(net.at(2).records_read[Kind::answer], 1);
  EXPECT_EQ(net.at(2).last_path_read[Kind::answer], net.at(2).last_path_read[Kind::announce]);
}

TEST(CatalogFilters, NeighborsAreToldWhatARouterWithoutCatalogsWouldTellThem) {
  for_each_seed(16, [](Dice& dice) { Trial{dice, true}.run(); });
}

}  // namespace
}  // namespace kestrel::sim::catalog_filters_test
