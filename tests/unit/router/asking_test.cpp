// When a backup is announced, and when a question is answered: see docs/output.md.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::asking_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;
using enum Kind;

constexpr std::uint16_t bound = 7;
constexpr std::uint32_t origin = 90;
constexpr std::uint32_t carrier = 80;
constexpr std::uint32_t elsewhere = 70;

Attributes via(std::uint32_t customer, std::uint32_t transit) {
  return {.path = {Asn{customer}, Asn{transit}, Asn{origin}}, .next_hop = Address::ipv4(customer)};
}

// The first customer has the route to four prefixes, the second a backup, and the third watches.
// With the parameter they are in a second catalog too, and so are twins.
struct Asking : testing::TestWithParam<bool>, CatalogStage {
  // A fourth customer is another router of the first one's network.
  static Config with_fourth() {
    Config config = usual_config();
    NeighborConfig fourth = config.neighbors[0];
    fourth.name = "4";
    fourth.session.address = Address::ipv4(4);
    config.neighbors.push_back(fourth);
    return config;
  }

  Asking() : CatalogStage{with_fourth()} {
    EXPECT_TRUE(first.supply(bound, run_of(0, 4)));
    EXPECT_TRUE(second.supply(bound, run_of(0, 4)));
    if (GetParam()) first.supply(bound + 1, run_of(0, 5));
    first.say(announcement(via(1, elsewhere), bound));
    second.say(announcement(via(2, carrier), bound));
    advance(5s);
    EXPECT_EQ(held_via(1), 4);
  }

  // How many of the watcher's routes pass that customer.
  std::ptrdiff_t held_via(std::uint32_t customer) {
    third.listen();
    return std::ranges::count_if(third.told.routes(), [&](const auto& route) {
      return route.second.path.at(1) == Asn{customer};
    });
  }
  void lose(const Body& blame = {}) { first.say(joined(blame, set_record(withdraw, bound))); }
  void keep_waiting(Duration time) {
    for (const Instant end = stage.now + time; stage.now < end; advance(100ms))
      second.say(wait_record(0));
  }
  void watcher_asks() { third.say(ask_record(third.last_path_read.at(announce))); }
  static void answers(PlayedNeighbor& source) {
    source.say(answer_record(source.last_path_read.at(ask)));
  }
};

TEST_P(Asking, ABackupWaitsForItsAnswer) {
  lose();
  advance(800ms);
  EXPECT_EQ(second.records_read[ask], 1);
  EXPECT_EQ(held_via(1), 4);
  answers(second);
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, ADeadBackupIsNeverAnnounced) {
  const std::size_t announcements = third.records_read[announce];
  lose();
  advance(800ms);
  second.say(set_record(withdraw, bound));
  third.listen();
  EXPECT_TRUE(third.told.routes().empty());
  EXPECT_EQ(third.records_read[announce], announcements);
}

TEST_P(Asking, OnlyTheBackupsSourceCanAnswer) {
  lose();
  advance(200ms);
  first.say(answer_record(second.last_path_read.at(ask)));
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, ABackupThatAvoidsTheBlameLeavesAtOnce) {
  lose(blame_record(elsewhere));
  EXPECT_EQ(held_via(2), 4);
  EXPECT_EQ(third.records_read[blame], 1);
  advance(1s);
  EXPECT_EQ(second.records_read[ask], 0);
}

TEST_P(Asking, WhoeverLosesALinkBlamesItsFarEnd) {
  stage.hang_up(first.line);
  EXPECT_EQ(held_via(2), 4);
  EXPECT_EQ(third.records_read[blame], 1);
}

TEST_P(Asking, ABackupThroughTheBlamedNetworkWaits) {
  lose(blame_record(carrier));
  advance(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, NoBackupIsSparedWhileSeveralAreBlamed) {
  lose(joined(blame_record(elsewhere + 1), blame_record(elsewhere)));
  advance(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, AnOriginsWithdrawalIsNotPutDownToABlameThatHasRunOut) {
  first.say(blame_record(elsewhere, 0, 300));
  advance(310ms);
  lose();
  advance(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, AFallbackAfterAWorseRouteWaitsToo) {
  Attributes worse = via(1, elsewhere);
  worse.path.push_back(Asn{origin});
  first.say(joined(blame_record(carrier), announcement(worse, bound)));
  advance(500ms);
  EXPECT_EQ(held_via(2), 0);
  answers(second);
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, AMuteSourceCostsOneWaitUntilItSpeaksAgain) {
  first.say(set_record(withdraw, bound, these({0})));
  advance(400ms);
  EXPECT_EQ(held_via(2), 0);
  advance(1600ms);
  EXPECT_EQ(held_via(2), 1);
  first.say(set_record(withdraw, bound, these({1})));
  advance(200ms);
  EXPECT_EQ(held_via(2), 2);
  answers(second);
  advance(5s);
  lose();
  advance(400ms);
  EXPECT_EQ(held_via(2), 2);
}

TEST_P(Asking, AMuteSourceCostsAtMostTwoSeconds) {
  lose();
  advance(1s);
  EXPECT_EQ(held_via(2), 0);
  advance(1s);
  EXPECT_EQ(held_via(2), 4);
}

// These sessions have no hold time, so the lost route has 5 s.
TEST_P(Asking, TheDeadlineEndsAHoldAndNothingIsWithdrawn) {
  lose();
  keep_waiting(2s);
  EXPECT_EQ(held_via(2), 0);
  keep_waiting(2s);
  EXPECT_EQ(held_via(2), 4);
  EXPECT_EQ(third.records_read[withdraw], 0);
}

TEST_P(Asking, ASourceThatOnlySaysWaitDelaysAnAnswerByUnderTenSeconds) {
  watcher_asks();
  for (const std::size_t answers_by_then : {0, 1}) {
    for (int times = 0; times < 50; ++times, advance(100ms)) first.say(wait_record(0));
    EXPECT_EQ(third.records_read[answer], answers_by_then);
  }
}

TEST_P(Asking, OneWhoAsksIsToldToWaitNoMoreOftenThanItNeeds) {
  watcher_asks();
  for (int times = 0; times < 100; ++times, advance(10ms)) first.say(wait_record(0));
  EXPECT_GE(third.records_read[Kind::wait], 1);
  EXPECT_LE(third.records_read[Kind::wait], 3);
}

TEST_P(Asking, AnAnswerFollowsTheReplacementOfAHeldRoute) {
  lose(blame_record(carrier));
  watcher_asks();
  advance(300ms);
  answers(first);
  advance(500ms);
  EXPECT_EQ(third.records_read[answer], 0);
  answers(second);
  EXPECT_EQ(held_via(2), 4);
  EXPECT_EQ(third.records_read[answer], 1);
}

TEST_P(Asking, QuestionsArePassedOnOnceAndTheAnswerIsRememberedBriefly) {
  for (int times = 0; times < 50; ++times) watcher_asks();
  advance(300ms);
  EXPECT_EQ(first.records_read[ask], 1);
  EXPECT_EQ(third.records_read[answer], 0);
  answers(first);
  watcher_asks();
  EXPECT_EQ(third.records_read[answer], 2);
  advance(500ms);
  watcher_asks();
  advance(100ms);
  EXPECT_EQ(third.records_read[answer], 2);
  EXPECT_EQ(first.records_read[ask], 2);
}

// The backup looks the same from outside, so the asker is owed no update.
TEST_P(Asking, AQuestionOutlivesAMoveToALikeRoute) {
  second.say(set_record(withdraw, bound));
  Attributes alike = via(1, elsewhere);
  alike.next_hop = Address::ipv4(4);
  PlayedNeighbor fourth{stage, library, 3};
  ASSERT_TRUE(fourth.supply(bound, run_of(0, 4)));
  fourth.say(announcement(alike, bound));
  advance(5s);
  watcher_asks();
  lose();
  advance(200ms);
  fourth.listen();
  ASSERT_EQ(fourth.records_read[ask], 1);
  answers(first);
  third.listen();
  EXPECT_EQ(third.records_read[answer], 0);
  answers(fourth);
  third.listen();
  EXPECT_EQ(third.records_read[answer], 1);
}

TEST_P(Asking, AQuestionAboutARouteThatDiesIsAnsweredOnlyAfterItsWithdrawal) {
  second.say(set_record(withdraw, bound));
  watcher_asks();
  advance(500ms);
  lose();
  third.listen();
  EXPECT_TRUE(third.told.routes().empty());
  EXPECT_EQ(third.records_read[answer], 0);
  answers(first);
  third.listen();
  EXPECT_EQ(third.records_read[answer], 1);
  EXPECT_TRUE(stage.router.is_settled());
}

INSTANTIATE_TEST_SUITE_P(AloneAndAsTwins, Asking, testing::Bool());

// One entry has been withdrawn, and the other three go by the first customer.
struct GoodNews : testing::Test, CatalogStage {
  GoodNews() {
    EXPECT_TRUE(first.supply(bound, run_of(0, 4)));
    EXPECT_TRUE(second.supply(bound, run_of(0, 4)));
    first.say(announcement(via(1, elsewhere), bound, these({0, 1, 2})));
    second.say(announcement(via(2, carrier), bound, these({0, 1, 2})));
    advance(5s);
    EXPECT_EQ(held(), 3);
  }

  std::size_t held() {
    third.listen();
    return third.told.routes().size();
  }
};

TEST_F(GoodNews, GoesOnAtOnceIfItCameTheUsualWay) {
  first.say(announcement(via(1, elsewhere), bound, these({3})));
  EXPECT_EQ(held(), 4);
}

TEST_F(GoodNews, GoesOnAtOnceIfItCameABetterWay) {
  const Attributes direct{.path = {Asn{2}, Asn{origin}}, .next_hop = Address::ipv4(2)};
  second.say(announcement(direct, bound, these({3})));
  EXPECT_EQ(held(), 4);
}

TEST_F(GoodNews, WaitsForTheUsualWayAndIsThenAnnouncedOnce) {
  const std::size_t announcements = third.records_read[announce];
  second.say(announcement(via(2, carrier), bound, these({3})));
  advance(50ms);
  EXPECT_EQ(held(), 3);
  first.say(announcement(via(1, elsewhere), bound, these({3})));
  EXPECT_EQ(held(), 4);
  advance(2s);
  third.listen();
  EXPECT_EQ(third.records_read[announce], announcements + 1);
}

TEST_F(GoodNews, GoesOnAfterTheTimerIfNoBetterComes) {
  second.say(announcement(via(2, carrier), bound, these({3})));
  advance(150ms);
  EXPECT_EQ(held(), 4);
}

// The rival does not end in the catalog's tail.
TEST(AskingAmongTails, ABackupIsAskedAboutThoughALooseRivalComes) {
  CatalogStage net;
  const Body body = catalog_of({{numbered(0), {}, {Asn{origin}}}});
  ASSERT_TRUE(net.first.supply(bound, body));
  ASSERT_TRUE(net.second.supply(bound, body));
  net.first.say(announcement(route_from(1), bound));
  net.second.say(announcement(route_from(2), bound));
  net.advance(5s);
  const auto next_network = [&] { return net.third.told.routes().at(numbered(0)).path.at(1); };

  net.first.say(set_record(withdraw, bound));
  Attributes rival = route_from(1);
  rival.path.insert(rival.path.end(), {Asn{carrier}, Asn{elsewhere}});
  net.first.say(update_body(rival, {numbered(0)}), MessageType::update);
  net.stage.advance(90ms);
  net.third.listen();
  EXPECT_EQ(next_network(), Asn{1});

  net.advance(100ms);
  ASSERT_EQ(net.second.records_read[ask], 1);
  Asking::answers(net.second);
  net.third.listen();
  EXPECT_EQ(next_network(), Asn{2});
}

}  // namespace
}  // namespace kestrel::sim::asking_test
