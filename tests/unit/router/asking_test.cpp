// When a backup is announced, and when a question is answered: see docs/output.md.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim {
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
// With the parameter they are in a second catalog too, and so are routed in rows.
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
      second.say(wait_record(200));
  }
  // The router's next turn is late, and the source has asked it to wait beyond that.
  void oversleep(PlayedNeighbor& source) {
    source.say(wait_record(2000));
    stage.now += 1800ms;
    stage.run();
    third.listen();
  }
  void watcher_asks() { third.say(set_record(ask, third.names_read.at(0).number)); }
};

TEST_P(Asking, ABackupWaitsForItsAnswer) {
  lose();
  keep_waiting(800ms);
  EXPECT_EQ(second.records_read[ask], 1);
  EXPECT_EQ(held_via(1), 4);
  second.say(set_record(answer, bound, these({1, 3})));
  EXPECT_EQ(held_via(2), 2);
  second.say(announcement(via(2, carrier), bound));
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, ADeadBackupIsNeverAnnounced) {
  const std::size_t announcements = third.records_read[announce];
  lose();
  keep_waiting(800ms);
  second.say(set_record(withdraw, bound));
  third.listen();
  EXPECT_TRUE(third.told.routes().empty());
  EXPECT_EQ(third.records_read[announce], announcements);
}

TEST_P(Asking, OnlyTheBackupsSourceCanAnswer) {
  lose();
  advance(200ms);
  first.say(set_record(answer, bound));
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
  keep_waiting(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, NoBackupIsSparedWhileSeveralAreBlamed) {
  lose(joined(blame_record(elsewhere + 1), blame_record(elsewhere)));
  keep_waiting(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, AnOriginsWithdrawalIsNotPutDownToAnEarlierBlame) {
  first.say(blame_record(elsewhere));
  lose();
  keep_waiting(500ms);
  EXPECT_EQ(held_via(2), 0);
}

TEST_P(Asking, AFallbackAfterAWorseRouteWaitsOnlyInARepair) {
  Attributes worse = via(1, elsewhere);
  worse.path.push_back(Asn{origin});
  first.say(announcement(worse, bound, these({0})));
  EXPECT_EQ(held_via(2), 1);
  first.say(joined(blame_record(carrier), announcement(worse, bound)));
  keep_waiting(500ms);
  EXPECT_EQ(held_via(2), 1);
  second.say(set_record(answer, bound));
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, AMuteSourceCostsOneWaitUntilItSpeaksAgain) {
  first.say(set_record(withdraw, bound, these({0})));
  advance(400ms);
  EXPECT_EQ(held_via(2), 0);
  advance(200ms);
  EXPECT_EQ(held_via(2), 1);
  first.say(set_record(withdraw, bound, these({1})));
  advance(200ms);
  EXPECT_EQ(held_via(2), 2);
  second.say(wait_record(1));
  lose();
  advance(400ms);
  EXPECT_EQ(held_via(2), 2);
}

TEST_P(Asking, APromptRouterDoesNotWaitForEver) {
  lose();
  keep_waiting(1600ms);
  EXPECT_EQ(held_via(2), 0);
  keep_waiting(200ms);
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, ALateRouterWaitsLongerButNotForEver) {
  watcher_asks();
  oversleep(first);
  oversleep(first);
  EXPECT_EQ(third.records_read[answer], 0);
  oversleep(first);
  EXPECT_EQ(third.records_read[answer], 1);
}

TEST_P(Asking, ARouterThatIsBehindDoesNotHoldWhatItsOwnLinkCarried) {
  watcher_asks();
  Buffer keepalive;
  encode_keepalive(keepalive);
  stage.router.received(first.line, keepalive.bytes(), false, stage.now);
  stage.now += 1800ms;
  first.say(blame_record(elsewhere));
  stage.hang_up(first.line);
  EXPECT_EQ(held_via(2), 4);
}

TEST_P(Asking, OnACrowdedHostNothingIsAskedAfterSeveralCuts) {
  stage.router.set_crowded(true);
  EXPECT_TRUE(first.supply(bound + 2, run_of(100, 4096)));
  first.say(announcement(via(1, elsewhere), bound + 2));
  first.say(joined(blame_record(carrier), blame_record(elsewhere)));
  first.say(set_record(withdraw, bound + 2));
  lose(blame_record(carrier));
  keep_waiting(500ms);
  EXPECT_EQ(second.records_read[ask], 0);
  EXPECT_EQ(held_via(1), 4);
}

// These sessions have no hold time, so the lost route has 3 s.
TEST_P(Asking, TheDeadlineEndsAHoldAndNothingIsWithdrawn) {
  lose();
  oversleep(second);
  EXPECT_EQ(held_via(2), 0);
  oversleep(second);
  EXPECT_EQ(held_via(2), 4);
  EXPECT_EQ(third.records_read[withdraw], 0);
}

TEST_P(Asking, OneWhoAsksAboutAHeldRouteIsToldToWait) {
  lose();
  watcher_asks();
  third.listen();
  EXPECT_EQ(third.records_read[wait], 1);
}

TEST_P(Asking, WaitIsPassedOnOnlyWhenItIsNews) {
  watcher_asks();
  third.listen();
  EXPECT_EQ(third.records_read[wait], 1);
  for (int times = 0; times < 50; ++times) first.say(wait_record(500));
  third.listen();
  EXPECT_EQ(third.records_read[wait], 1);
  first.say(wait_record(1500));
  third.listen();
  EXPECT_EQ(third.records_read[wait], 2);
}

TEST_P(Asking, QuestionsArePassedOnOnceAndTheAnswerIsRememberedBriefly) {
  for (int times = 0; times < 50; ++times) watcher_asks();
  advance(300ms);
  EXPECT_EQ(first.records_read[ask], 1);
  EXPECT_EQ(third.records_read[answer], 0);
  first.say(set_record(answer, bound));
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
  fourth.say(set_record(answer, bound));
  third.listen();
  EXPECT_EQ(third.records_read[answer], 1);
}

TEST_P(Asking, AQuestionAboutARouteThatDiesGetsNoYes) {
  second.say(set_record(withdraw, bound));
  watcher_asks();
  lose();
  advance(3s);
  EXPECT_TRUE(third.told.routes().empty());
  EXPECT_EQ(third.records_read[answer], 0);
  EXPECT_TRUE(stage.router.is_settled());
}

INSTANTIATE_TEST_SUITE_P(InSetsAndInRows, Asking, testing::Bool());

// A rival that does not end in the catalog's tail has the backup spelled out, without its name.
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

TEST(AskingAmongTails, ABackupThatLosesItsNameBeforeItIsAskedAboutGetsTheTimer) {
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
  EXPECT_EQ(next_network(), Asn{2});
  EXPECT_EQ(net.second.records_read[ask], 0);
}

}  // namespace
}  // namespace kestrel::sim
