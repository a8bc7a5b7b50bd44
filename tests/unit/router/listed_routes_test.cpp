// Routes in a catalog's sets must fare as those in rows do. Nothing here follows offers, as in a
// daemon without [fib] and BMP.

#include "core/policy/rule_filter.hpp"
#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::listed_routes_test {
namespace {

using namespace std::chrono_literals;

// Without the turns that ScriptedRouter would give the router until it is idle.
void deliver(ScriptedRouter& stage, const PlayedNeighbor& from, Bytes records) {
  Buffer message;
  ScriptedRouter::append_message(catalog_message_type, records, message);
  stage.router.received(from.line, message.bytes(), stage.now);
}

struct ListedRoutes : testing::Test, CatalogStage {};

TEST_F(ListedRoutes, ABeatenOneThatDiesHasADeadlineWhileANameIsUnanswered) {
  third.reply.reset();
  ASSERT_TRUE(first.supply(1, run_of(0, 10)));
  Attributes detour = route_from(2);
  detour.path.push_back(Asn{1});
  const Body update = update_body(detour, {numbered(0), numbered(1)});
  second.say(update, MessageType::update);
  advance(1s);
  first.say(announcement(route_from(1), 1));
  advance(1s);
  ASSERT_EQ(third.told.routes().at(numbered(0)).path.size(), 3);

  stage.hang_up(second.line);
  advance(5s);
  for (const std::uint32_t number : {0, 1})
    EXPECT_EQ(third.told.routes().at(numbered(number)).path.at(1), Asn{1});
}

TEST_F(ListedRoutes, GoInUpdatesIfANameIsNeverAnsweredAndByNameOnceItIs) {
  third.reply.reset();
  ASSERT_TRUE(first.supply(1, run_of(0, 10)));
  first.say(announcement(route_from(1), 1));
  advance(15s);
  EXPECT_THAT(third.told.routes(), testing::IsEmpty());
  advance(30s);
  EXPECT_EQ(third.told.routes().size(), 10);
  EXPECT_TRUE(stage.router.is_settled());

  const catalogs::Record name = third.names_read.at(0);
  third.say(reply_record(catalogs::Kind::have, name.number, name.serial));
  first.say(announcement(route_from(1, {red}), 1));
  advance(1s);
  EXPECT_EQ(third.records_read[catalogs::Kind::announce], 1);
}

TEST_F(ListedRoutes, AreDecidedForAReaderBetweenTwoTurns) {
  ASSERT_TRUE(first.supply(1, run_of(0, 10)));
  deliver(stage, first, announcement(route_from(1), 1));
  stage.router.decide();
  EXPECT_TRUE(stage.router.selection().find(numbered(0)).value().installed());
}

// The annex is among the first pages, and the prefixes that move there among the last.
TEST_F(ListedRoutes, AreAllJudgedByANewPolicyThoughTwinsKeepComing) {
  constexpr std::uint16_t count = 100;
  constexpr std::uint32_t size = 4096;
  ASSERT_TRUE(second.supply(1, run_of(0, 2)));
  for (std::uint16_t number = 0; number < count; ++number) {
    ASSERT_TRUE(first.supply(number, run_of(number * size, size)));
    deliver(stage, first, announcement(route_from(1), number));
  }
  stage.run();
  ASSERT_EQ(first.neighbor().accepted(), count * size);

  Config config = usual_config();
  const kestrel::Rule reject{.outcome = Outcome::reject};
  const Rules rules{std::make_shared<const kestrel::Rule>(reject)};
  config.neighbors[0].import_filter = make_filter(rules, {}).value();
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  for (std::uint16_t turn = 1; turn < 40; ++turn) {
    stage.router.run(stage.now);
    const Body twins = run_of(count * size - 2 * turn, 2);
    deliver(stage, second,
            catalogs::joined(catalogs::name_record(turn + 1, 0, catalogs::name_of(twins)),
                             catalogs::body_record(turn + 1, twins)));
  }
  EXPECT_FALSE(stage.router.rib().is_revising());
  EXPECT_EQ(first.neighbor().accepted(), 0);
}

// All entries are scattered twins, and each record gives them another label.
TEST_F(ListedRoutes, ACostlyMessageIsReadInStepsWithTurnsBetweenThem) {
  for (std::uint16_t number = 0; number < 2; ++number) {
    std::vector<Listing> listings(4096);
    for (std::uint32_t at = 0; at < 4096; ++at)
      listings[at] = {numbered(number == 0 ? at : at * 67 % 4096), {community(number, 1)}};
    ASSERT_TRUE(first.supply(number, catalog_of(listings)));
  }
  Body records = announcement(route_from(1, {red}), 0);
  for (std::uint16_t count = 1; count <= 500; ++count)
    catalogs::append(records, catalogs::set_record(catalogs::Kind::announce, count % 2, {}));
  catalogs::append(records, announcement(route_from(1, {green}), 1, these({5})));
  first.offered.read_catalogs(records, library);
  const Body update = update_body(route_from(1), {numbered(6)});
  first.offered.read_update(update);
  Buffer input;
  ScriptedRouter::append_message(catalog_message_type, records, input);
  ScriptedRouter::append_message(MessageType::update, update, input);

  std::size_t steps = 0;
  for (Bytes rest = input.bytes(); !rest.empty(); ++steps) {
    const effort::Meter meter;
    rest = rest.subspan(stage.router.receive_step(first.line, rest, stage.now));
    EXPECT_LT(meter.steps(), steps_in_10_ms);
    second.say(update_body(route_from(2), {numbered(5000 + steps)}), MessageType::update);
  }
  EXPECT_GE(steps, 3);
  EXPECT_EQ(first.difference(), std::nullopt);
  EXPECT_EQ(second.difference(), std::nullopt);
}

TEST_F(ListedRoutes, ASessionThatIsOpeningBringsNoneToANewRouteServer) {
  stage.hang_up(first.line);
  const ConnectionId line = stage.call(0);
  Config config = usual_config();
  config.neighbors[2].session.relationship = Relationship::route_server_client;
  config.server = std::make_shared<const ServerPolicy>();
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  stage.send(line, ScriptedRouter::greeting(stage.open_with_catalogs(0)).bytes());
  const Connection* connection = first.neighbor().session().established();
  EXPECT_TRUE(connection == nullptr || !connection->agreement.catalogs);
}

TEST_F(ListedRoutes, ACatalogWithAnEntryThatWeRejectIsNamedToNobody) {
  Config config = usual_config();
  const kestrel::Rule reject{.conditions = {asks_to_discard(true)}, .outcome = Outcome::reject};
  config.neighbors[0].import_filter =
      make_filter({std::make_shared<const kestrel::Rule>(reject)}, {}).value();
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  ASSERT_TRUE(first.supply(1, run_of(0, 3)));
  first.say(catalogs::joined(announcement(route_from(1), 1, these({0, 1})),
                             announcement(route_from(1, {Community::blackhole}), 1, these({2}))));
  advance(1s);
  EXPECT_EQ(second.told.routes().size(), 2);
  EXPECT_THAT(second.names_read, testing::IsEmpty());
}

TEST_F(ListedRoutes, OneThatIsSpilledDuringAnExportRevisionIsNotSentAgain) {
  for (std::uint16_t number = 0; number < 50; ++number) {
    std::vector<Listing> listings(4096);
    for (std::uint32_t at = 0; at < 4096; ++at)
      listings[at] = {numbered(number * 4096 + at), {red}};
    ASSERT_TRUE(first.supply(number, catalog_of(listings)));
    deliver(stage, first, announcement(route_from(1), number));
  }
  advance(1s);
  const std::uint64_t sent = third.neighbor().history().sent.prefixes;

  Config config = usual_config();
  const kestrel::Rule reject{.conditions = {asks_to_discard(true)}, .outcome = Outcome::reject};
  config.neighbors[2].export_filter =
      make_filter({std::make_shared<const kestrel::Rule>(reject)}, {}).value();
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  stage.router.run(stage.now);
  second.say(update_body(route_from(2), {numbered(0)}), MessageType::update);  // which loses
  advance(1s);
  EXPECT_EQ(third.neighbor().history().sent.prefixes, sent);
}

struct OriginsInTails : testing::Test, CatalogStage {
  static Config config() {
    Config config = usual_config();
    config.neighbors[0].max_origins = 3;
    return config;
  }
  // Each entry has an origin of its own.
  OriginsInTails() : CatalogStage{config()} {
    std::vector<Listing> listings(8);
    for (std::uint32_t at = 0; at < 8; ++at) listings[at] = {numbered(at), {}, {Asn{70 + at}}};
    first.supply(1, catalog_of(listings));
    first.say(announcement(route_from(1), 1, these({0, 1, 2})));
  }
};

TEST_F(OriginsInTails, OneMoreEndsTheSession) {
  ASSERT_FALSE(first.closed_with);
  first.say(announcement(route_from(1), 1, these({3})));
  EXPECT_EQ(first.closed_with, ErrorCode::prefix_limit_reached);
}

TEST_F(OriginsInTails, ThoseThatHaveGoneDoNotCount) {
  for (std::uint64_t next = 3; next < 8; ++next) {
    first.say(catalogs::set_record(catalogs::Kind::withdraw, 1, these({next - 3})));
    first.say(announcement(route_from(1), 1, these({next})));
  }
  EXPECT_EQ(first.neighbor().accepted(), 3);
}

TEST_F(OriginsInTails, OneThatIsAlsoInAnUpdateCountsOnce) {
  Attributes route = route_from(1);
  route.path.push_back(Asn{70});
  first.say(update_body(route, {numbered(100)}), MessageType::update);
  ASSERT_FALSE(first.closed_with);
  route.path.back() = Asn{74};
  first.say(update_body(route, {numbered(4)}), MessageType::update);
  EXPECT_EQ(first.closed_with, ErrorCode::prefix_limit_reached);
}

}  // namespace
}  // namespace kestrel::sim::listed_routes_test
