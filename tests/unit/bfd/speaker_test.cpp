#include "shell/bfd/speaker.hpp"

#include <gmock/gmock.h>

#include <deque>

namespace kestrel::bfd {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

Address address(const char* text) { return Address::parse(text).value_or(Address{}); }

struct Sent {
  Instant when;
  std::uint16_t port = 0;
  Packet packet;
};

struct Side {
  Side(std::uint32_t seed, const char* own, const Instant& now)
      : source{address(own), 50000},
        speaker{seed,
                [this, &now](const Peer&, std::uint16_t port, const Packet& packet) {
                  sent.push_back({now, port, packet});
                  if (audible && sent.size() <= audible_packets) outbox.push_back(sent.back());
                },
                [this, &now](const Change& change) {
                  state = change.state;
                  heartbeat = change.heartbeat;
                  times = change.times;
                  alarms += heartbeat >= Heartbeat::missed ? 1 : 0;
                  first_packets += change.is_first_packet ? 1 : 0;
                  if (change.failure == Failure::none) return;
                  failures.push_back(change.failure);
                  failed_at = now;
                }} {}

  Endpoint source;
  Speaker speaker;
  bool audible = true;
  std::size_t audible_packets = SIZE_MAX;
  int ttl = full_ttl;
  State state = State::down;
  Heartbeat heartbeat = Heartbeat::absent;
  BfdTimes times;
  int alarms = 0;
  int first_packets = 0;
  std::vector<Sent> sent;
  std::deque<Sent> outbox;
  std::vector<Failure> failures;
  Instant failed_at;
};

class TwoSpeakers : public testing::Test {
 public:
  void start() {
    east.speaker.configure({to_west}, now);
    west.speaker.configure({to_east}, now);
    run(2s);
  }

  void run(Duration time) {
    const Instant end = now + time;
    while (now < end) {
      deliver(east, west);
      deliver(west, east);
      const Instant next = std::min({east.speaker.advance(now), west.speaker.advance(now), end});
      if (east.outbox.empty() && west.outbox.empty()) now = next;
    }
  }

  void deliver(Side& from, Side& to) const {
    for (const Sent& sent : std::exchange(from.outbox, {})) {
      const Envelope envelope{from.source, 0, sent.port == single_hop_port, from.ttl};
      to.speaker.receive(envelope, sent.packet.encode(), now);
    }
  }

  Instant now = Instant{} + 1h;
  Side east{1, "10.0.0.1", now};
  Side west{2, "10.0.0.2", now};
  Peer to_west{.name = "west", .address = address("10.0.0.2"), .adjacent = true};
  Peer to_east{.name = "east", .address = address("10.0.0.1"), .adjacent = true};
};

TEST_F(TwoSpeakers, ComeUpAndSendWithinTheJitterWindow) {
  start();
  east.sent.clear();
  run(60s);
  EXPECT_EQ(east.state, State::up);
  EXPECT_EQ(west.state, State::up);
  std::vector<Duration> gaps;
  for (std::size_t i = 1; i < east.sent.size(); ++i) {
    gaps.push_back(east.sent[i].when - east.sent[i - 1].when);
    EXPECT_FALSE(east.sent[i].packet.poll);
  }
  EXPECT_THAT(gaps, AllOf(testing::SizeIs(Ge(200)), Each(AllOf(Ge(225ms), Le(300ms)))));
  EXPECT_NE(gaps[0], gaps[1]);
}

TEST_F(TwoSpeakers, SilenceIsNoticedAfterThreeIntervalsAndHeals) {
  start();
  const Instant last_heard = west.sent.back().when;
  west.audible = false;
  run(5s);
  EXPECT_THAT(east.failures, ElementsAre(Failure::silence));
  EXPECT_EQ(east.failed_at - last_heard, 900ms);
  EXPECT_THAT(west.failures, ElementsAre(Failure::declared_down));
  west.audible = true;
  run(1s);
  EXPECT_EQ(east.state, State::up);
}

TEST_F(TwoSpeakers, DetectionUsesTheNeighborsMultiplierAndTheSlowerInterval) {
  to_east.timing = {.interval = 500ms, .multiplier = 5};
  start();
  const Instant last_heard = west.sent.back().when;
  west.audible = false;
  run(5s);
  EXPECT_EQ(east.failed_at - last_heard, 2500ms);
}

TEST_F(TwoSpeakers, OnlyTheFirstPacketSinceBgpEndedIsReportedAsSuch) {
  for (const bool is_optional : {false, true}) {
    to_west.is_optional = is_optional;
    start();
    east.speaker.hail("west");
    west.audible = false;
    run(3s);
    east.speaker.restart("west", now);
    east.first_packets = 0;
    run(3s);
    EXPECT_EQ(east.first_packets, 0);
    west.audible = true;
    run(10s);
    EXPECT_EQ(east.first_packets, 1);
  }
}

class QuickSpeakers : public TwoSpeakers {
 public:
  QuickSpeakers() {
    for (Peer* peer : {&to_west, &to_east}) {
      peer->timing = {.interval = 170ms, .least_detection_time = 900ms};
      peer->may_be_quick = true;
    }
    east.speaker.set_time_to_spare(true);
    west.speaker.set_time_to_spare(true);
  }
  int quick_ends_after(Duration time) {
    run(time);
    return (east.times.is_quick() ? 1 : 0) + (west.times.is_quick() ? 1 : 0);
  }
  void silence_west_for(Duration time) {
    west.audible = false;
    run(time);
    west.audible = true;
  }
};

TEST_F(QuickSpeakers, StartSlowAndEarnTheirSpeedWithoutAnAlarm) {
  start();
  EXPECT_EQ(quick_ends_after(2s), 0);
  EXPECT_EQ(quick_ends_after(3s), 2);
  EXPECT_EQ(east.alarms + west.alarms, 0);
}

TEST_F(QuickSpeakers, BothLearnOfAOneWayCutSoonButGoDownNoSooner) {
  start();
  run(5s);
  const Instant last_heard = west.sent.back().when;
  silence_west_for(80ms);
  EXPECT_EQ(east.heartbeat, Heartbeat::missed);
  EXPECT_EQ(west.heartbeat, Heartbeat::missed);
  silence_west_for(1s);
  EXPECT_GE(east.failed_at - last_heard, 900ms);
}

TEST_F(QuickSpeakers, TwoLostPacketsRaiseNoAlarm) {
  start();
  run(5s);
  west.audible_packets = west.sent.size();
  while (west.sent.size() < west.audible_packets + 2) run(1ms);
  west.audible_packets = SIZE_MAX;
  EXPECT_EQ(quick_ends_after(1s), 2);
  EXPECT_EQ(east.alarms + west.alarms, 0);
}

TEST_F(QuickSpeakers, FallBackAtTheFirstStallOfTheLinkButNotForAnOutage) {
  start();
  run(5s);
  silence_west_for(500ms);
  EXPECT_EQ(quick_ends_after(1s), 2);
  silence_west_for(100ms);
  EXPECT_EQ(quick_ends_after(400ms), 0);
  EXPECT_EQ(quick_ends_after(28s), 0);
  EXPECT_EQ(quick_ends_after(3s), 2);
  EXPECT_THAT(east.failures, IsEmpty());
}

TEST_F(QuickSpeakers, NeverEarnItOnHostsThatStall) {
  start();
  for (int stall = 0; stall < 20; ++stall) {
    now += 300ms;
    EXPECT_EQ(quick_ends_after(2s), 0);
  }
}

TEST_F(QuickSpeakers, SendNoMoreThanBeforeIfOneEndHasNoTimeToSpare) {
  west.speaker.set_time_to_spare(false);
  start();
  EXPECT_EQ(quick_ends_after(10s), 0);
  east.sent.clear();
  run(10s);
  EXPECT_LE(east.sent.size(), 10s / (170ms * 3 / 4));
}

TEST_F(QuickSpeakers, OfferNothingToANeighborWithTimesOfItsOwn) {
  to_east.timing = {.interval = 20ms, .misses_for_alarm = 3};
  to_east.may_be_quick = false;
  start();
  run(10s);
  EXPECT_EQ(east.sent.back().packet.required_receive, 170ms);
}

TEST_F(TwoSpeakers, AWatchedSessionGoesOnButItsSuccessorWaitsForBgp) {
  to_west.head_start_of_bgp = 4s;
  start();
  east.speaker.hail("west");
  run(10s);
  east.speaker.watch("west");
  run(10s);
  ASSERT_EQ(east.state, State::up);
  EXPECT_THAT(east.failures, IsEmpty());

  west.speaker.restart("east", now);
  run(3s);
  EXPECT_NE(west.state, State::up);
  east.speaker.hail("west");
  run(2s);
  EXPECT_EQ(west.state, State::up);
}

TEST_F(TwoSpeakers, TheFarewellOfAnEarlierSessionDoesNotEndItsSuccessor) {
  start();
  west.speaker.restart("east", now);
  const Sent farewell = west.sent.back();
  ASSERT_EQ(farewell.packet.state, State::admin_down);
  run(3s);
  ASSERT_EQ(west.state, State::up);
  west.outbox.push_back(farewell);
  run(3s);
  EXPECT_THAT(west.failures, IsEmpty());
}

TEST_F(TwoSpeakers, ASessionAtTheOtherPortMayOvertakeTheFarewell) {
  start();
  to_east.port = multihop_port;
  west.speaker.configure({to_east}, now);
  west.speaker.advance(now);
  ASSERT_THAT(west.outbox, testing::SizeIs(2));
  std::swap(west.outbox.front(), west.outbox.back());
  deliver(west, east);
  EXPECT_EQ(east.state, State::down);
  EXPECT_THAT(east.failures, IsEmpty());
}

TEST_F(TwoSpeakers, ALastingDiscriminatorServesEachSessionOfOnePeerOnly) {
  to_west.lasting_discriminator = 0x8000'0001;
  start();
  east.speaker.restart("west", now);
  Peer twin = to_west;
  twin.name = "north";
  twin.address = address("10.0.0.3");
  east.speaker.configure({to_west, twin}, now);
  EXPECT_EQ(east.speaker.entries().at(0).session.discriminator(), 0x8000'0001);
  EXPECT_NE(east.speaker.entries().at(1).session.discriminator(), 0x8000'0001);
}

TEST_F(TwoSpeakers, TurningBfdOffIsNoFailure) {
  start();
  west.speaker.configure({}, now);
  run(10s);
  EXPECT_EQ(east.state, State::down);
  EXPECT_THAT(east.failures, IsEmpty());
  EXPECT_LT(west.sent.back().when, now - 5s);
}

TEST_F(TwoSpeakers, NewTimingAppliesWithoutLeavingUp) {
  to_west.timing.interval = 10ms;
  start();
  west.sent.clear();
  east.sent.clear();
  for (const Timing timing : {Timing{10ms, 20}, Timing{2500ms, 2}, Timing{170ms, 3, 900ms},
                              Timing{100ms, 2}, Timing{100ms, 5}}) {
    to_east.timing = timing;
    west.speaker.configure({to_east}, now);
    run(10s);
    const Packet& last = west.sent.back().packet;
    EXPECT_EQ(last.desired_transmit, timing.interval);
    EXPECT_EQ(last.required_receive, timing.interval);
    EXPECT_EQ(last.multiplier, timing.interval == 170ms ? 6 : timing.multiplier);
  }
  for (const Side* side : {&east, &west}) {
    for (const Sent& sent : side->sent) ASSERT_EQ(sent.packet.state, State::up);
    EXPECT_EQ(side->alarms, 0);
    EXPECT_THAT(side->failures, IsEmpty());
  }
}

// RFC 5880 §6.6. Without periodic packets, a single one could be lost for good.
TEST_F(TwoSpeakers, ANewMultiplierIsRepeatedUntilANeighborInDemandModeAnswers) {
  start();
  Packet demand = west.sent.back().packet;
  demand.demand = true;
  demand.multiplier = 255;
  west.audible = false;
  const auto hear = [&] {
    east.speaker.receive({west.source, 0, true, full_ttl}, demand.encode(), now);
    east.sent.clear();
  };
  hear();
  to_west.timing.multiplier = 5;
  east.speaker.configure({to_west}, now);
  run(290ms);
  ASSERT_THAT(east.sent, testing::Not(IsEmpty()));
  EXPECT_EQ(east.sent.back().packet.multiplier, 5);
  EXPECT_TRUE(east.sent.back().packet.poll);

  demand.final = true;
  hear();
  run(290ms);
  EXPECT_THAT(east.sent, IsEmpty());
}

TEST_F(TwoSpeakers, AnOutageThatEndedOneBgpSessionDoesNotEndTheNext) {
  start();
  east.audible = west.audible = false;
  east.speaker.restart("west", now);
  west.speaker.restart("east", now);
  run(850ms);
  east.audible = west.audible = true;
  east.speaker.hail("west");
  run(1ms);
  EXPECT_EQ(east.state, State::up);
  run(2s);
  EXPECT_THAT(east.failures, IsEmpty());
  EXPECT_THAT(west.failures, IsEmpty());
}

TEST_F(TwoSpeakers, ARestartAtOneEndIsNoFailure) {
  start();
  east.speaker.restart("west", now);
  run(2s);
  EXPECT_EQ(west.state, State::up);
  EXPECT_THAT(west.failures, IsEmpty());
}

TEST_F(TwoSpeakers, AnUnchangedReloadSendsNothing) {
  start();
  west.sent.clear();
  west.speaker.configure({to_east}, now);
  EXPECT_THAT(west.sent, IsEmpty());
  EXPECT_EQ(west.state, State::up);
}

TEST_F(TwoSpeakers, AStallOfTheWholeHostIsNoFailure) {
  start();
  now += 5s;
  run(2s);
  EXPECT_THAT(east.failures, IsEmpty());
  EXPECT_THAT(west.failures, IsEmpty());
}

TEST_F(TwoSpeakers, RepeatedStallsDoNotHideADeadNeighbor) {
  start();
  for (int stalls = 0; stalls < 2; ++stalls) east.speaker.advance(now += 5s);
  EXPECT_THAT(east.failures, ElementsAre(Failure::silence));
}

TEST_F(TwoSpeakers, ASingleHopPacketThatCrossedARouterIsIgnored) {
  west.ttl = 254;
  start();
  EXPECT_EQ(east.state, State::down);
}

TEST_F(TwoSpeakers, WeFollowANeighborThatRunsMultihop) {
  to_east.adjacent = false;
  west.ttl = 60;
  east.audible = false;
  start();
  east.audible = true;
  run(2s);
  EXPECT_EQ(east.state, State::up);
  EXPECT_EQ(east.sent.back().port, multihop_port);
}

TEST_F(TwoSpeakers, AStrangerFromAfarCannotEndASingleHopSession) {
  start();
  for (const std::uint32_t guess : {0U, east.sent.back().packet.my_discriminator}) {
    const Packet down{.multiplier = 3, .my_discriminator = 9, .your_discriminator = guess};
    east.speaker.receive({west.source, 0, false, 60}, down.encode(), now);
    EXPECT_EQ(east.state, State::up);
  }
}

TEST_F(TwoSpeakers, NeighborsBehindOneAddressDifferByPort) {
  Peer other = to_west;
  other.name = "other";
  other.port = 50001;
  to_west.port = 50000;
  east.speaker.configure({other, to_west}, now);
  const Packet down{.multiplier = 3, .my_discriminator = 9, .required_receive = 1s};
  east.speaker.receive({west.source, 0, false, 60}, down.encode(), now);
  east.speaker.advance(now);
  ASSERT_EQ(east.sent.size(), 2);
  for (const Sent& sent : east.sent) {
    EXPECT_EQ(sent.packet.state, sent.port == 50000 ? State::init : State::down);
  }
}

TEST_F(TwoSpeakers, BothEndsMissTheHeartbeatWhenOneDirectionIsCut) {
  start();
  EXPECT_EQ(east.heartbeat, Heartbeat::heard);
  west.audible = false;
  run(470ms);
  EXPECT_EQ(east.heartbeat, Heartbeat::missed);
  while (!east.sent.back().packet.poll) run(1ms);
  run(1ms);
  EXPECT_EQ(west.heartbeat, Heartbeat::missed);
  west.audible = true;
  run(2s);
  EXPECT_EQ(east.heartbeat, Heartbeat::heard);
  EXPECT_EQ(west.heartbeat, Heartbeat::heard);
}

// While it is heard, nobody asks TCP.
TEST(AOneWayCutInTheHandshake, LeavesNoHeartbeatHeardAtTheOtherEnd) {
  struct Pair : TwoSpeakers {
    void TestBody() override {}
  };
  for (const bool west_is_first : {false, true}) {
    for (std::size_t packets = 1; packets <= 6; ++packets) {
      Pair pair;
      pair.to_east.timing = pair.to_west.timing = {170ms, 3, 900ms};
      pair.to_east.is_optional = pair.to_west.is_optional = true;
      pair.start();
      pair.west.audible_packets = packets;
      if (west_is_first) pair.west.speaker.hail("east");
      pair.run(1ms);
      pair.east.speaker.hail("west");
      pair.run(1ms);
      pair.west.speaker.hail("east");
      while (pair.west.sent.size() <= packets) pair.run(1ms);
      pair.run(800ms);
      for (int step = 0; step < 40; ++step, pair.run(100ms)) {
        ASSERT_NE(pair.west.heartbeat, Heartbeat::heard) << packets << " packets, step " << step;
      }
    }
  }
}

TEST_F(TwoSpeakers, AQuickSessionWakesOnlyToSend) {
  to_east.timing = to_west.timing = {.interval = 170ms, .least_detection_time = 900ms};
  start();
  for (int packets = 0; packets < 100; ++packets) {
    const std::size_t sent = east.sent.size();
    const Instant next = east.speaker.advance(now);
    run(next - now + 1ns);
    EXPECT_EQ(east.sent.size(), sent + 1);
  }
  EXPECT_EQ(east.sent.back().packet.multiplier, 6);
}

TEST_F(TwoSpeakers, AnOptionalSessionRunsOnlyBesideBgp) {
  to_west.is_optional = true;
  start();
  EXPECT_THAT(east.sent, IsEmpty());
  east.speaker.hail("west");
  run(1s);
  EXPECT_EQ(east.state, State::up);
  east.speaker.restart("west", now);
  east.sent.clear();
  run(5s);
  EXPECT_THAT(east.sent, IsEmpty());
  EXPECT_THAT(west.failures, IsEmpty());
}

class DefaultSpeakers : public TwoSpeakers {
 public:
  DefaultSpeakers() {
    to_west.timing = to_east.timing = {170ms, 3, 900ms};
    to_west.is_optional = true;
    start();
    east.speaker.hail("west");
    run(2s);
  }

  std::pair<std::size_t, std::size_t> packets_in_ten_seconds() {
    run(2s);
    east.sent.clear();
    west.sent.clear();
    run(10s);
    return {east.sent.size(), west.sent.size()};
  }
};

TEST_F(DefaultSpeakers, OneEndSlowsBothDirectionsAndSpeedsThemUpWithoutAnAlarm) {
  east.speaker.set_resting(true);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Le(14), Le(14)));
  EXPECT_THAT((std::array{east.heartbeat, west.heartbeat}), Each(Heartbeat::heard));

  east.speaker.set_resting(false);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Ge(58), Ge(58)));
  EXPECT_THAT((std::array{east.heartbeat, west.heartbeat}), Each(Heartbeat::heard));
  EXPECT_EQ(east.alarms + west.alarms, 0);
}

TEST_F(DefaultSpeakers, OneSessionCanRestByItself) {
  to_west.always_rests = true;
  east.speaker.configure({to_west}, now);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Le(14), Le(14)));
  EXPECT_EQ(east.alarms + west.alarms, 0);
}

TEST_F(DefaultSpeakers, ALastingRestSparesOurOperatorsTimes) {
  to_west.always_rests = true;
  to_west.timing = to_east.timing = {.interval = 50ms, .misses_for_alarm = 3};
  east.speaker.configure({to_west}, now);
  west.speaker.configure({to_east}, now);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Ge(200), Ge(200)));
}

TEST_F(DefaultSpeakers, ALastingRestEndsWhenTheNeighborAsksForBfd) {
  to_west.always_rests = true;
  east.speaker.configure({to_west}, now);
  run(3s);
  to_east.is_optional = false;
  to_east.timing = {};
  west.speaker.configure({to_east}, now);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Ge(33), Ge(33)));
  EXPECT_EQ(east.alarms + west.alarms, 0);
}

TEST_F(DefaultSpeakers, APacketThatIsMissedAtRestIsToldApart) {
  east.speaker.set_resting(true);
  run(3s);
  while (west.sent.back().when < now - 1ms) run(1ms);
  west.audible = false;
  run(2100ms);
  EXPECT_EQ(east.heartbeat, Heartbeat::missed_at_rest);
}

TEST_F(DefaultSpeakers, ARestNeverPassesForAnOperatorsDetectionTime) {
  for (const bool is_resting : {true, false}) {
    east.speaker.set_resting(is_resting);
    for (int step = 0; step < 3'000; ++step, run(1ms))
      ASSERT_THAT((std::array{east.times.detection, west.times.detection}), Each(Le(6 * 170ms)));
    EXPECT_THAT((std::array{east.times.expiry, west.times.expiry}),
                Each(is_resting ? 3000ms : 6 * 170ms));
  }
}

TEST_F(DefaultSpeakers, AnOperatorsDetectionTimeIsKeptAtRest) {
  east.speaker.set_resting(true);
  for (const Milliseconds interval : {500ms, 1000ms}) {
    to_west.timing = {interval, 3, 900ms, 3};
    east.speaker.configure({to_west}, now);
    run(5s);
    EXPECT_THAT((std::array{east.times.detection, west.times.detection}), Each(Ge(3 * interval)));
  }
}

TEST_F(DefaultSpeakers, APaceChangesSafelyThoughItsFirstPollsAreLost) {
  for (const bool is_resting : {true, false}) {
    east.speaker.set_resting(is_resting);
    east.audible = false;
    run(is_resting ? 400ms : 1s);
    east.audible = true;
    run(5s);
  }
  EXPECT_THAT((std::array{east.failures, west.failures}), Each(IsEmpty()));
}

TEST_F(DefaultSpeakers, SilenceCountsOnceThePortIsSeenToBeOurs) {
  east.speaker.set_ports_ours_at(now);
  west.audible = false;
  run(2s);
  EXPECT_EQ(east.heartbeat, Heartbeat::missed);
  EXPECT_THAT(west.failures, IsEmpty());
  east.speaker.set_ports_ours_at(now);
  run(200ms);
  EXPECT_THAT(east.failures, ElementsAre(Failure::silence));
}

TEST_F(DefaultSpeakers, SilenceCountsThreeSecondsLateIfNobodyLooksAtThePort) {
  east.speaker.set_ports_ours_at(now);
  const Instant last_heard = west.sent.back().when;
  west.audible = false;
  run(10s);
  EXPECT_EQ(east.failed_at - last_heard, 6 * 170ms + 3s);
}

TEST_F(DefaultSpeakers, ASessionThatWasAskedForNeverRests) {
  west.speaker.set_resting(true);
  EXPECT_THAT(packets_in_ten_seconds(), testing::Pair(Ge(58), Ge(58)));
}

TEST_F(TwoSpeakers, OurOwnPacketsBringNothingUp) {
  east.source = west.source;
  east.speaker.configure({to_west}, now);
  for (int round = 0; round < 5; ++round) {
    east.speaker.advance(now += 1s);
    deliver(east, east);
  }
  EXPECT_EQ(east.state, State::down);
}

TEST(Change, NewsFromBeforeABgpSessionOrFromItsOpeningDoesNotEndIt) {
  const Instant began = Instant{} + 1h;
  const auto ends = [&](Failure failure, Duration after) {
    return Change{.failure = failure, .when = began + after}.ends_session(began);
  };
  EXPECT_FALSE(ends(Failure::silence, -1ms));
  EXPECT_TRUE(ends(Failure::silence, 900ms));
  EXPECT_FALSE(ends(Failure::declared_down, 1ms));
  EXPECT_TRUE(ends(Failure::declared_down, 2s));
  EXPECT_FALSE(ends(Failure::none, 2s));
}

TEST(Packet, HasTheLayoutOfTheRfc) {
  const Packet packet{.diagnostic = Diagnostic::detection_time_expired,
                      .state = State::up,
                      .poll = true,
                      .multiplier = 3,
                      .my_discriminator = 1,
                      .your_discriminator = 2,
                      .desired_transmit = 300ms,
                      .required_receive = 1s};
  EXPECT_THAT(packet.encode(), ElementsAre(0x21, 0xe0, 3, 24, 0, 0, 0, 1, 0, 0, 0, 2, 0, 4, 0x93,
                                           0xe0, 0, 0x0f, 0x42, 0x40, 0, 0, 0, 0));
  EXPECT_EQ(Packet::decode(packet.encode()), packet);
}

TEST(Packet, MalformedOnesAreDiscarded) {
  const auto good = Packet{.multiplier = 3, .my_discriminator = 1}.encode();
  ASSERT_TRUE(Packet::decode(good));
  EXPECT_FALSE(Packet::decode(Bytes{good}.first(23)));
  const std::vector<std::pair<std::size_t, std::uint8_t>> faults{
      {0, 0x40}, {1, 0x44}, {1, 0x41}, {1, 0xc0}, {2, 0}, {3, 23}, {3, 25}, {7, 0}};
  for (const auto& [offset, value] : faults) {
    auto bad = good;
    bad.at(offset) = value;
    EXPECT_FALSE(Packet::decode(bad)) << offset;
  }
}

}  // namespace
}  // namespace kestrel::bfd
