#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

Config four_customers_and_a_colleague() {
  Config config = customers(5);
  config.neighbors.back().session.asn = config.asn;
  config.neighbors.back().session.relationship = Relationship::internal;
  return config;
}

// One neighbor flaps 300 routes ten times a second. Two others offer one more prefix, which a
// bystander and a colleague are told of.
class Storm : public testing::Test {
 protected:
  static constexpr std::uint32_t flapping_routes = 300;
  static constexpr std::uint32_t watched = 1U << 14;

  static Buffer nlri_of(std::uint32_t route) {
    Buffer nlri;
    encode(Prefix{Address::ipv4(0x0a000000 + (route << 8)), 24}, nlri);
    return nlri;
  }

  void announce(std::uint32_t neighbor, std::uint32_t route, Attributes attributes = {}) {
    attributes.path = {Asn{neighbor + 1}, Asn{100'000 + route}};
    attributes.next_hop = Address::ipv4(neighbor + 1);
    UpdateTemplate update;
    update.set(attributes, Family::ipv4, true);
    Buffer message;
    update.write(nlri_of(route).bytes(), classic_message_limit, message);
    stage.router.received(lines.at(neighbor), message.bytes(), false, stage.now);
  }

  void withdraw(std::uint32_t neighbor, std::uint32_t route) {
    Buffer message;
    encode_withdrawals({Family::ipv4, nlri_of(route).bytes()}, message);
    stage.router.received(lines.at(neighbor), message.bytes(), false, stage.now);
  }

  void flap(std::uint32_t routes) {
    for (std::uint32_t route = 0; route < routes; ++route) announce(flapper, route);
    for (std::uint32_t route = 0; route < routes; ++route) withdraw(flapper, route);
  }

  // The route is not lost, but the backup is now better.
  void worsen_the_primary() { announce(primary, watched, {.origin = Origin::incomplete}); }

  Pacer& pacer() { return stage.router.rib().exporter.pacer(); }

  void take_turn(Duration lag) {
    pacer().note_lag(lag, stage.now);
    while (stage.router.run(stage.now) <= stage.now) continue;
    stage.now += 10ms;
  }

  void rage(Duration span, Duration lag) {
    for (const Instant end = stage.now + span; stage.now < end;) {
      if (turns_++ % 10 == 0) flap(flapping_routes);
      take_turn(lag);
    }
  }

  // Repeats `step`, and lets no hold timer expire but the silent neighbor's.
  void keep_alive_for(Duration span, const std::function<void()>& step) {
    for (const Instant end = stage.now + span; stage.now < end; step()) {
      for (std::uint32_t at = 0; at < lines.size(); ++at) {
        if (at == silent) continue;
        Buffer keepalive;
        encode_keepalive(keepalive);
        stage.send(lines.at(at), keepalive.bytes());
      }
    }
  }

  void pass(Duration span, Duration lag) {
    keep_alive_for(span, [&] { take_turn(lag); });
  }
  void rage_with_keepalives(Seconds span) {
    keep_alive_for(span, [&] { rage(1s, 200ms); });
  }

  [[nodiscard]] std::size_t rows() {
    const Table& table = stage.router.rib().table;
    std::size_t rows = 0;
    for (PageId id = 0; id < table.page_count(); ++id) rows += table.page(id).row_count();
    return rows;
  }

  // Each announcement or withdrawal counts. The flapping routes never last until a turn.
  [[nodiscard]] std::uint64_t told() const { return bystander().history().sent.prefixes; }
  [[nodiscard]] const Neighbor& bystander() const { return *stage.router.neighbors()[3]; }
  [[nodiscard]] const Neighbor& colleague() const { return *stage.router.neighbors()[4]; }
  [[nodiscard]] bool bystander_has_the_dead_route(std::uint64_t told_before) const {
    return bystander().advertised() == 1 && told() == told_before;
  }
  // The primary withdraws the watched route, and the storm goes on.
  bool dead_route_outlasts_more_raging() {
    const std::uint64_t before = told();
    withdraw(primary, watched);
    rage(1500ms, 200ms);
    return bystander_has_the_dead_route(before);
  }

  static constexpr std::uint32_t primary = 0;
  static constexpr std::uint32_t backup = 1;
  static constexpr std::uint32_t flapper = 2;
  ScriptedRouter stage{four_customers_and_a_colleague()};
  std::array<ConnectionId, 5> lines{};
  std::optional<std::uint32_t> silent;

  void SetUp() override {
    for (std::size_t at = 0; at < lines.size(); ++at) lines.at(at) = stage.establish(at);
    announce(primary, watched);
    announce(backup, watched);
    stage.run();
    ASSERT_EQ(bystander().advertised(), 1);
  }

 private:
  unsigned turns_ = 0;
};

TEST_F(Storm, ALostRouteIsWithdrawnAtOnceAndItsBackupWaitsFiveSecondsAtMost) {
  rage(2s, 200ms);
  withdraw(primary, watched);
  rage(20ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 0);
  rage(5s, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
}

TEST_F(Storm, ARouteLostInALullDoesNotWaitBehindLongerHolds) {
  rage(2s, 200ms);
  announce(flapper, watched + 1);  // begins a long hold
  withdraw(flapper, watched + 1);
  rage(20ms, 200ms);
  for (int probe = 0; probe < 3; ++probe) {
    stage.router.rib().exporter.pacer().note_lag(0ms, stage.now += 25ms);
  }
  EXPECT_FALSE(dead_route_outlasts_more_raging());
}

TEST_F(Storm, ARouteLostAfterAChangeThatNeighborsCannotSeeDoesNotStay) {
  rage(2s, 200ms);
  announce(primary, watched, {.med = 7});
  rage(100ms, 200ms);
  EXPECT_FALSE(dead_route_outlasts_more_raging());
}

TEST_F(Storm, AVisibleChangeAfterAnInvisibleOneIsFlushedWithTheRest) {
  rage(300ms, 200ms);
  announce(primary, watched, {.med = 7});
  rage(300ms, 200ms);
  worsen_the_primary();
  rage(800ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
  rage(200ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 0);
}

TEST_F(Storm, WhileFlushingOnlyAVisibleChangeIsWithdrawn) {
  rage(2s, 200ms);
  announce(primary, watched, {.med = 7});
  rage(300ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
  worsen_the_primary();
  take_turn(200ms);
  EXPECT_EQ(bystander().advertised(), 0);
}

TEST_F(Storm, AColleagueKeepsAReplacedRouteUntilFlushingBegins) {
  rage(300ms, 200ms);
  worsen_the_primary();
  rage(1100ms, 200ms);
  EXPECT_EQ(colleague().advertised(), 1);
  rage(200ms, 200ms);
  EXPECT_EQ(colleague().advertised(), 0);
}

TEST_F(Storm, AColleagueLosesALostRouteAtOnceEvenInAHoldThatBeganWithoutALoss) {
  rage(300ms, 200ms);
  worsen_the_primary();
  rage(300ms, 200ms);
  withdraw(backup, watched);
  take_turn(200ms);
  EXPECT_EQ(colleague().advertised(), 0);
  EXPECT_EQ(bystander().advertised(), 1);
}

TEST_F(Storm, ATrickleOfLossesNeverSwampsALateRouter) {
  for (int turn = 0; turn < 300; ++turn) {
    flap(5);
    take_turn(200ms);
    ASSERT_FALSE(pacer().is_swamped()) << turn;
  }
}

TEST_F(Storm, EndlessLossesSwampARouterAndDelayItsTidyingForEightSeconds) {
  constexpr std::uint32_t dead_rows = 5000;
  flap(dead_rows);
  rage(7900ms, 200ms);
  EXPECT_TRUE(pacer().is_swamped());
  EXPECT_GT(rows(), dead_rows);
  rage(200ms, 200ms);
  EXPECT_FALSE(pacer().is_swamped());
  EXPECT_LE(rows(), flapping_routes + 1);
}

// Each storm is shorter than that, and the lull is too short to announce what has been withheld.
TEST_F(Storm, StormsInQuickSuccessionShareTheEightSeconds) {
  rage_with_keepalives(5s);
  pass(1s, 200ms);
  ASSERT_FALSE(pacer().is_swamped());
  rage_with_keepalives(1s);
  EXPECT_TRUE(pacer().is_swamped());
  rage_with_keepalives(2s);
  EXPECT_FALSE(pacer().is_swamped());

  pass(2s, 200ms);
  rage_with_keepalives(7s);
  EXPECT_TRUE(pacer().is_swamped());
}

TEST_F(Storm, AStallIsNoRestBetweenStorms) {
  rage_with_keepalives(5s);
  stage.now += 2100ms;
  take_turn(2100ms);
  rage_with_keepalives(2s);
  EXPECT_FALSE(pacer().is_swamped());
}

TEST_F(Storm, OneThatBeginsDuringTheRestSwampsTheRouterAfterIt) {
  rage_with_keepalives(7s);
  pass(1500ms, 200ms);
  rage_with_keepalives(1s);
  EXPECT_FALSE(pacer().is_swamped());
  rage_with_keepalives(1s);
  EXPECT_TRUE(pacer().is_swamped());
}

TEST(HeadStart, IsNotTakenForACutThatEndedBeforeTheSessionBegan) {
  Config config = customers(1);
  config.neighbors[0].session.hold_time = 0s;
  ScriptedRouter stage{config};
  const ConnectionId id = stage.call(0);
  stage.line(id).is_cut = true;
  stage.advance(13s);
  Buffer greeting;
  encode(stage.usual_open(0), greeting);
  encode_keepalive(greeting);
  stage.send(id, greeting.bytes());
  const Connection* connection = stage.router.neighbors()[0]->session().established();
  ASSERT_NE(connection, nullptr);
  EXPECT_EQ(connection->expected_end(), never);
}

// The primary says nothing more. Its hold time is 9 s.
struct SilentPrimary : Storm {
  SilentPrimary() { silent = primary; }

  void cut() { stage.line(lines[primary]).is_cut = true; }
  [[nodiscard]] bool is_up() const { return stage.router.neighbors()[primary]->is_established(); }
};

TEST_F(SilentPrimary, BehindACutLosesItsRoutesAtALateRouterAfterThreeQuartersOfTheHoldTime) {
  cut();
  pass(6700ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
  pass(100ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 0);
  EXPECT_EQ(colleague().advertised(), 0);
  pass(2100ms, 200ms);
  EXPECT_TRUE(is_up());
  pass(1100ms, 200ms);
  EXPECT_FALSE(is_up());
  EXPECT_EQ(bystander().advertised(), 1);
  EXPECT_EQ(colleague().advertised(), 1);
}

TEST_F(SilentPrimary, GetsThemBackIfTheLinkWorksAgain) {
  cut();
  pass(7s, 200ms);
  ASSERT_EQ(bystander().advertised(), 0);
  silent.reset();
  pass(600ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
  EXPECT_EQ(colleague().advertised(), 1);
  EXPECT_TRUE(is_up());
}

TEST_F(SilentPrimary, KeepsThemAtAPromptRouter) {
  cut();
  pass(8900ms, 0ms);
  EXPECT_EQ(told(), 1);
}

TEST_F(SilentPrimary, KeepsThemWhileItsTcpAnswers) {
  pass(8900ms, 200ms);
  EXPECT_EQ(told(), 1);
}

TEST_F(SilentPrimary, KeepsThemAtARouterThatHasWithheldRoutesForNearlyEightSeconds) {
  cut();
  rage_with_keepalives(7s);
  EXPECT_EQ(bystander().advertised(), 1);
}

TEST_F(SilentPrimary, KeepsThemAtARouterThatIsNoLongerLate) {
  cut();
  pass(3s, 200ms);
  pass(5900ms, 0ms);
  EXPECT_EQ(told(), 1);
}

// The head start lasts from 6.75 s to 9 s, and the storm begins only a second later.
TEST_F(SilentPrimary, SharesTheEightSecondsWithAStormThatFollows) {
  cut();
  pass(10s, 200ms);
  rage_with_keepalives(4s);
  EXPECT_TRUE(pacer().is_swamped());
  rage_with_keepalives(1s);
  EXPECT_FALSE(pacer().is_swamped());
}

struct OneHeavyLoss : Storm {
  // The loss finds the router late. Returns how long a new route then waits.
  Duration wait_to_announce(std::uint32_t routes_left, Duration later_lag) {
    const std::uint32_t routes = flapping_routes + routes_left;
    for (std::uint32_t route = 0; route < routes; ++route) announce(flapper, route);
    stage.run();
    const Instant lost_at = stage.now;
    for (std::uint32_t route = 0; route < flapping_routes; ++route) withdraw(flapper, route);
    take_turn(200ms);

    const std::uint64_t before = told();
    announce(primary, watched + 1);
    while (told() == before && stage.now < lost_at + 10s) take_turn(later_lag);
    return std::chrono::floor<std::chrono::duration<int, std::deci>>(stage.now - lost_at);
  }
};

TEST_F(OneHeavyLoss, OfOverAnEighthOfTheTableDelaysALateRoutersAnnouncementsByTwoSeconds) {
  EXPECT_EQ(wait_to_announce(2000, 200ms), 2s);
}

TEST_F(OneHeavyLoss, OfUnderAnEighthDelaysThemByOneHold) {
  EXPECT_EQ(wait_to_announce(2200, 200ms), 900ms);
}

TEST_F(OneHeavyLoss, HardlyDelaysThemIfTheRouterWasLateOnlyOnce) {
  EXPECT_EQ(wait_to_announce(2000, 0ms), 100ms);
}

struct DistantStorm : Storm {
  DistantStorm() { stage.round_trip = 150ms; }
};

TEST_F(DistantStorm, AFarNeighborDoesNotMakeAPromptRouterWithdrawWhatHasABackup) {
  rage(4s, 0ms);
  withdraw(primary, watched);
  rage(1s, 0ms);
  EXPECT_EQ(bystander().advertised(), 1);
}

}  // namespace
}  // namespace kestrel::sim
