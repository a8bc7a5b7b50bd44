// To whom the router shows a catalog, and how it serves those who refuse, stall or forget.

#include "shell/config_file/load.hpp"
#include "sim/exchange.hpp"
#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::catalog_sending_test {
namespace {

using catalogs::Kind;
using catalogs::set_record;
using testing::IsEmpty;

// The router's own four prefixes. The second neighbor has these keys.
Config origin(const std::string& keys) {
  return parse_config(R"(neighbor = [
      {address = "10.0.0.11", asn = 1, relationship = "customer", hold_time = 0},
      {address = "10.0.0.12", asn = 2, hold_time = 0, )" +
                          keys + R"(},
      {address = "10.0.0.13", asn = 3, relationship = "customer", hold_time = 0}]
    [router]
    asn = 64500
    id = "10.0.0.1"
    originate = ["20.0.0.0/24 1:1", "20.0.1.0/24 1:2", "20.0.2.0/24 65535:65281",
                 "20.0.3.0/24 65535:65281"])",
                      "origin.toml")
      .value();
}

TEST(CatalogPrivacy, PrefixesThatMustStayInsideAreInNoCatalogThatLeaves) {
  CatalogStage net{origin("relationship = 'customer'")};
  net.advance(Seconds{1});
  ASSERT_EQ(net.second.names_read.size(), 1);
  EXPECT_EQ(net.second.names_read[0].name.count, 2);
  EXPECT_EQ(net.second.told.routes().size(), 2);
}

TEST(CatalogPrivacy, AFilterThatKeepsBackAPrefixOrALabelMeansUpdates) {
  for (const auto& [rule, routes] : {std::pair{"if.prefix = '20.0.1.0/24', then = 'reject'", 1},
                                     {"if.community = '1:2', then = 'reject'", 1},
                                     {"remove_communities = '1:2'", 2}}) {
    CatalogStage net{origin(fmt::format("relationship = 'customer', export = [{{{}}}]", rule))};
    net.advance(Seconds{1});
    EXPECT_THAT(net.second.names_read, IsEmpty()) << rule;
    EXPECT_EQ(net.second.told.routes().size(), routes) << rule;
    EXPECT_EQ(net.third.names_read.size(), 1) << rule;
  }
}

// Its own route to one entry is no reason to show a provider the rest.
TEST(CatalogPrivacy, APeersCatalogIsNotNamedToAProviderNorSentOnAGuess) {
  Config config = CatalogStage::usual_config();
  config.neighbors[0].session.relationship = Relationship::peer;
  config.neighbors[1].session.relationship = Relationship::provider;
  CatalogStage net{config};
  ASSERT_TRUE(net.first.supply(0, run_of(0, 100)));
  net.first.say(announcement(route_from(1), 0));
  net.third.say(update_body(route_from(3), {numbered(5)}), MessageType::update);
  net.advance(Seconds{1});
  const catalogs::Record& given = net.third.names_read.at(0);
  net.second.say(reply_record(Kind::want, given.number, given.serial));
  net.advance(Seconds{1});

  EXPECT_EQ(net.second.told.routes().size(), 1);
  EXPECT_THAT(net.second.records_read, IsEmpty());
}

// How many names the third customer is given, when one entry comes with other attributes.
std::size_t names_despite(const Attributes& odd) {
  CatalogStage net;
  EXPECT_TRUE(net.first.supply(0, run_of(0, 100)));
  net.first.say(catalogs::joined(announcement(route_from(1), 0), announcement(odd, 0, these({5}))));
  net.advance(Seconds{1});
  EXPECT_EQ(net.third.told.routes().size(), 99);
  return net.third.names_read.size();
}

TEST(CatalogPrivacy, OneEntryKeepsBackTheNameOnlyIfItMustStayInside) {
  EXPECT_EQ(names_despite(route_from(1, {community(0xffff, 0xff01)})), 0);
  EXPECT_EQ(names_despite({.path = {Asn{1}, Asn{3}}, .next_hop = Address::ipv4(1)}), 1);
}

TEST(CatalogPrivacy, AProvidersCatalogDoesNotLeaveByAnInternalNeighborWithACustomersRoute) {
  SimulatedExchange net{Seed{1}};
  const auto [provider, other_provider, near, far, customer] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{300}, Asn{400});
  net.sell_transit(provider, near);
  net.join(near, far);
  net.sell_transit(other_provider, far);
  net.sell_transit(near, customer);
  for (const auto* prefix : {"11.0.0.0/24", "11.0.1.0/24"}) net.originate(provider, prefix);
  net.settle();
  net.kill(provider);
  net.advance(Seconds{1});
  net.originate(customer, "11.0.0.0/24");
  net.advance(Seconds{2});

  EXPECT_TRUE(net.route(other_provider, "11.0.0.0/24"));
  EXPECT_EQ(net.tally(far).bodies, 0);
}

// The first customer has announced a catalog, and nobody has read of it yet.
struct PassingOn : testing::Test, CatalogStage {
  PassingOn() {
    EXPECT_TRUE(first.supply(0, run_of(0, size)));
    first.say(announcement(route_from(1), 0));
  }

  static constexpr std::uint32_t size = 4096;
};

TEST_F(PassingOn, ARefusalBringsUpdates) {
  second.reply = Kind::refuse;
  advance(Seconds{1});
  EXPECT_EQ(second.told.routes().size(), size);
  EXPECT_EQ(second.records_read[Kind::announce] + second.records_read[Kind::body], 0);
}

TEST_F(PassingOn, ANeighborThatHasTheCatalogIsSentNoBody) {
  second.reply = Kind::have;
  advance(Seconds{1});
  EXPECT_EQ(second.told.routes().size(), size);
  EXPECT_EQ(second.records_read[Kind::body], 0);
  EXPECT_EQ(third.records_read[Kind::body], 1);
}

TEST_F(PassingOn, ANeighborThatNeverRepliesDelaysNoOther) {
  second.reply.reset();
  advance(Seconds{1});
  EXPECT_EQ(third.told.routes().size(), size);
}

TEST_F(PassingOn, AReplacementThatCannotWaitForItsCatalogGoesInAnUpdate) {
  advance(Seconds{1});
  second.reply.reset();
  ASSERT_TRUE(third.supply(0, run_of(size - 10, 20)));
  third.say(announcement(route_from(3), 0));
  advance(Seconds{1});
  stage.hang_up(first.line);
  advance(Seconds{13});

  EXPECT_EQ(stage.router.output().last_resort_withdrawals(), 0);
  EXPECT_EQ(second.told.routes().size(), 10);
  for (const auto& [prefix, route] : second.told.routes()) EXPECT_EQ(route.path.back(), Asn{3});
}

TEST_F(PassingOn, ARouteThatItsSourceReplacesDoesNotOutlastAFetch) {
  advance(Seconds{1});
  second.reply.reset();
  ASSERT_TRUE(first.supply(1, run_of(size - 10, 20)));
  first.say(announcement(route_from(1, {red}), 1));
  advance(Seconds{13});

  EXPECT_EQ(stage.router.output().last_resort_withdrawals(), 0);
  EXPECT_THAT(second.told.routes().at(numbered(size - 1)).communities, testing::Contains(red));
}

TEST_F(PassingOn, ARouteWaitsOnlyForTheNameOfItsOwnCatalog) {
  advance(Seconds{1});
  for (const std::uint16_t number : {0, 1}) {
    std::vector<Listing> half;
    half.reserve(size / 2);
    for (std::uint32_t at = 0; at < size / 2; ++at)
      half.push_back({numbered(number * size / 2 + at), {red}});
    ASSERT_TRUE(third.supply(number, catalog_of(half)));
  }
  third.say(catalogs::joined(announcement(route_from(3), 0), set_record(Kind::announce, 1, {})));
  advance(Seconds{5});
  second.reply.reset();
  first.say(set_record(Kind::withdraw, 0, {}));
  advance(Seconds{2});
  ASSERT_EQ(second.names_read.size(), 3);
  const catalogs::Record given = second.names_read.back();
  second.say(reply_record(Kind::have, given.number, given.serial));
  advance(Milliseconds{100});

  EXPECT_EQ(second.told.routes().size(), size);
  const auto is_new = [](const auto& entry) { return entry.second.path.back() == Asn{3}; };
  EXPECT_EQ(std::ranges::count_if(second.told.routes(), is_new), size / 2);
}

TEST_F(PassingOn, ARepeatedWantBringsNoSecondBody) {
  advance(Seconds{1});
  const catalogs::Record& given = second.names_read.at(0);
  stage.send(second.line, catalog_message_type,
             reply_record(Kind::want, given.number, given.serial));
  advance(Seconds{1});
  EXPECT_EQ(second.records_read[Kind::body], 1);
}

TEST_F(PassingOn, AStalledReaderSkipsToTheLatestState) {
  advance(Seconds{1});
  stage.make_room(second.line, 0);
  for (std::uint32_t version = 0; version < 200; ++version) {
    first.say(announcement(route_from(1, {community(5, version)}), 0));
    first.say(set_record(Kind::withdraw, 0, these({version})));
    advance(Milliseconds{100});
  }
  stage.make_room(second.line, 1'000'000);
  advance(Seconds{2});

  EXPECT_EQ(second.told.routes().size(), size - 1);
  EXPECT_TRUE(second.told.routes() == third.told.routes());
  EXPECT_LE(second.records_read[Kind::announce], 4);
}

TEST_F(PassingOn, ACatalogThatNobodyOffersIsForgottenAndItsMemoryComesBack) {
  for (std::uint16_t number = 1; number < 8; ++number) {
    ASSERT_TRUE(first.supply(number, run_of(number * size, size)));
    first.say(announcement(route_from(1), number));
  }
  advance(Seconds{1});
  stage.hang_up(first.line);
  advance(Seconds{50});
  EXPECT_EQ(second.told.turns().bound(), 8);

  advance(Seconds{150});
  EXPECT_EQ(second.told.turns().bound(), 0);
  EXPECT_EQ(stage.router.selection().distinct_offers(), 0);
  EXPECT_LE(stage.router.selection().prefixes().size(), 4096);
  third.name(0, run_of(0, size));
  EXPECT_TRUE(third.offered.turns().is_wanted(0));
}

}  // namespace
}  // namespace kestrel::sim::catalog_sending_test
