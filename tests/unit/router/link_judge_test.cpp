#include "core/router/link_judge.hpp"

#include <gtest/gtest.h>

namespace kestrel::link_judge_test {
namespace {

using namespace std::chrono_literals;

// A judge, its keepalives, and a neighbor's TCP that acknowledges within a millisecond.
class JudgedLink : public testing::Test {
 public:
  void run(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      if (!is_cut && std::exchange(health.is_awaiting_ack, false)) ++health.delivered;
      if (now - last_keepalive >= (judge.wants_keepalives() ? 1s : 3s)) {
        last_keepalive = now;
        send();
        judge.note_keepalive(now);
      }
      if (!judge.wants_look(now)) continue;
      const bool was_suspect = judge.is_suspect();
      if (judge.look(health, circumstances, now)) {
        ++probes;
        send();
      }
      suspicions += judge.is_suspect() && !was_suspect ? 1 : 0;
      ASSERT_GT(judge.deadline(), now);
    }
  }

  Duration time_until_suspect_is(bool wanted) {
    const Instant start = now;
    while (judge.is_suspect() != wanted && now < start + 60s) run(1ms);
    return now - start;
  }

  void send() { health.is_awaiting_ack |= has_window; }
  void bfd_is(Heartbeat heartbeat) { judge.set_heartbeat(heartbeat, now); }

  Instant now = Instant{} + 1h;
  Instant last_keepalive;
  LinkJudge judge;
  ConnectionHealth health{.silence = 10s};
  Circumstances circumstances;
  bool is_cut = false;
  bool has_window = true;
  int probes = 0;
  int suspicions = 0;
};

TEST_F(JudgedLink, AHealthyLinkIsNeverProbed) {
  run(10s);
  bfd_is(Heartbeat::heard);
  run(10s);
  EXPECT_EQ(probes, 0);
  EXPECT_EQ(judge.deadline(), never);
}

TEST_F(JudgedLink, AMissedHeartbeatAndUnansweredProbesMakeItSuspect) {
  bfd_is(Heartbeat::heard);
  run(1s);
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_LE(time_until_suspect_is(true), 165ms);
  EXPECT_GE(probes, 6);
  EXPECT_STREQ(judge.reason(), "BFD missed a packet, and TCP gets no acknowledgement");
}

// A round trip of 40 ms, on which the neighbor's TCP gets no answer through for 1.1 s.
class CongestedLink : public JudgedLink {
 public:
  CongestedLink() {
    health.round_trip = 40ms;
    health.silence = 3s;
    bfd_is(Heartbeat::heard);
    run(10s);
  }

  bool survives_a_stall(Heartbeat alarm) {
    is_cut = true;
    bfd_is(alarm);
    run(1100ms);
    return !judge.is_suspect();
  }
};

TEST_F(CongestedLink, GetsTimeForItsQueuesWhileAnEndIsStarved) {
  EXPECT_TRUE(survives_a_stall(Heartbeat::missed_at_rest));
  EXPECT_LE(time_until_suspect_is(true), 200ms);
}

TEST_F(CongestedLink, GetsThatTimeHoweverNearTheStarvedEndIs) {
  health.round_trip = 1ms;
  EXPECT_TRUE(survives_a_stall(Heartbeat::missed_at_rest));
  EXPECT_LE(time_until_suspect_is(true), 200ms);
}

TEST_F(CongestedLink, GetsSeveralSlowRoundTripsWhileTheNeighborIsHeard) {
  health.slow_round_trip = 450ms;
  health.silence = 100ms;
  EXPECT_TRUE(survives_a_stall(Heartbeat::missed));
  EXPECT_LE(time_until_suspect_is(true), 1200ms);
}

TEST_F(CongestedLink, GetsThemAfterAFalseAlarm) {
  health.slow_round_trip = 450ms;
  bfd_is(Heartbeat::missed);
  run(10ms);
  bfd_is(Heartbeat::heard);
  run(1s);
  EXPECT_TRUE(survives_a_stall(Heartbeat::missed));
}

TEST_F(CongestedLink, IsFoundCutInOneSlowRoundTripOnceItIsCalm) {
  health.slow_round_trip = 450ms;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_LE(time_until_suspect_is(true), 455ms);
}

TEST_F(CongestedLink, IsFoundCutInTimeThoughASlowHandshakeInflatedTheEstimate) {
  health.slow_round_trip = 6s;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_LE(time_until_suspect_is(true), 2005ms);
}

TEST_F(CongestedLink, IsFoundCutOneWayInTimeAfterASlowHandshake) {
  health.slow_round_trip = 6s;
  health.silence = 100ms;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_LE(time_until_suspect_is(true), 2300ms);
}

TEST_F(CongestedLink, GetsAWholeSlowRoundTripOnceTheHandshakeIsForgotten) {
  run(120s);
  health.slow_round_trip = 6s;
  health.silence = 100ms;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_GE(time_until_suspect_is(true), 6s);
}

TEST_F(JudgedLink, FilteredBfdCostsNothing) {
  for (const Heartbeat heartbeat : {Heartbeat::heard, Heartbeat::missed, Heartbeat::absent}) {
    bfd_is(heartbeat);
    run(5s);
  }
  EXPECT_EQ(suspicions, 0);
}

TEST_F(JudgedLink, ACutJustAfterALostHeartbeatIsFoundAsQuickly) {
  bfd_is(Heartbeat::missed);
  run(50ms);
  is_cut = true;
  EXPECT_LE(time_until_suspect_is(true), 400ms);
}

TEST_F(JudgedLink, WithoutBfdKeepalivesFindACut) {
  run(10ms);
  is_cut = true;
  const Duration taken = time_until_suspect_is(true);
  EXPECT_GE(taken, 1600ms);
  EXPECT_LE(taken, 1700ms);
  EXPECT_STREQ(judge.reason(), "TCP gets no acknowledgement");
}

TEST_F(JudgedLink, AHeartbeatThatIsHeardOutweighsASilentTcp) {
  bfd_is(Heartbeat::heard);
  run(10ms);
  is_cut = true;
  run(8s);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(JudgedLink, AClosedWindowProvesNothing) {
  has_window = false;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  run(10s);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(JudgedLink, ADistantNeighborGetsThreeRoundTripsMore) {
  health.round_trip = 100ms;
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_GE(time_until_suspect_is(true), 460ms);
}

TEST_F(JudgedLink, APauseOfOurOwnIsNoEvidence) {
  is_cut = true;
  bfd_is(Heartbeat::missed);
  run(1ms);
  now += 5s;
  run(40ms);
  is_cut = false;
  run(5s);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(JudgedLink, TcpsTimeoutsStandInForTheLooksThatWeMissed) {
  is_cut = true;
  send();
  now += 2s;
  health.timeouts = 3;
  bfd_is(Heartbeat::missed);
  run(1ms);
  EXPECT_TRUE(judge.is_cut());
}

TEST_F(JudgedLink, TcpsTimeoutsAreNoEvidenceWhileTheNeighborIsHeard) {
  is_cut = true;
  send();
  health.timeouts = 3;
  health.silence = 1s;
  bfd_is(Heartbeat::missed);
  run(100ms);
  EXPECT_EQ(suspicions, 0);
}

class LinkWithBfd : public JudgedLink {
 public:
  LinkWithBfd() { mend(); }

  void cut() {
    is_cut = true;
    bfd_is(Heartbeat::missed);
  }
  void mend() {
    is_cut = false;
    bfd_is(Heartbeat::heard);
    run(1ms);
  }
  SourceState after(Duration time) {
    run(time);
    return judge.state();
  }
};

TEST_F(LinkWithBfd, IsCutAsSoonAsItIsSuspectAndALastResortAsSoonAsItIsHeard) {
  cut();
  EXPECT_LE(time_until_suspect_is(true), 165ms);
  EXPECT_TRUE(judge.is_cut());
  bfd_is(Heartbeat::absent);
  EXPECT_EQ(after(2s), SourceState::suspect);
  bfd_is(Heartbeat::heard);
  EXPECT_EQ(after(1ms), SourceState::doubted);
}

TEST_F(LinkWithBfd, IsNotCutWhileTheNeighborsBytesArrive) {
  health.silence = 100ms;
  cut();
  EXPECT_EQ(after(5s), SourceState::doubted);
  health.silence = 1500ms;
  EXPECT_EQ(after(100ms), SourceState::suspect);
  health.silence = {};
  EXPECT_EQ(after(100ms), SourceState::doubted);
}

TEST_F(LinkWithBfd, IsCutAgainWhenItsSecondDirectionFails) {
  cut();
  EXPECT_EQ(after(1s), SourceState::suspect);
  bfd_is(Heartbeat::absent);
  run(100ms);
  health.silence = {};
  EXPECT_EQ(after(4s), SourceState::doubted);
  health.silence = 1499ms;
  EXPECT_EQ(after(100ms), SourceState::doubted);
  health.silence = 1500ms;
  EXPECT_EQ(after(100ms), SourceState::suspect);
}

// Bug 1300. Only our direction is cut at first, and BFD goes down between two keepalives.
TEST_F(LinkWithBfd, HasNoNewOutageWhenItsSilentBfdGoesDown) {
  const auto state_at_a_silence_of = [&](Duration silence) {
    for (; health.silence < silence; health.silence += 100ms) run(100ms);
    return judge.state();
  };
  cut();
  EXPECT_EQ(after(900ms), SourceState::suspect);
  health.silence = {};
  EXPECT_EQ(state_at_a_silence_of(200ms), SourceState::doubted);
  bfd_is(Heartbeat::absent);
  EXPECT_EQ(state_at_a_silence_of(1200ms), SourceState::doubted);
  health.silence = {};
  EXPECT_EQ(state_at_a_silence_of(2s), SourceState::suspect);
}

TEST_F(LinkWithBfd, IsFlappingIfItsOneDirectionCarriesBytesNowAndThen) {
  cut();
  run(1s);
  bfd_is(Heartbeat::absent);
  for (int gap = 0; gap < 10; ++gap) {
    for (health.silence = {}; health.silence < 3s; health.silence += 100ms) run(100ms);
    EXPECT_EQ(judge.state(), gap < 1 ? SourceState::suspect : SourceState::doubted) << gap;
  }
}

// As when a neighbor that lacks processor time dies. TCP's window probes take seconds.
TEST_F(LinkWithBfd, IsCutBehindAClosedWindowThoughBfdHasLongGoneDown) {
  run(10ms);
  has_window = false;
  cut();
  run(700ms);
  bfd_is(Heartbeat::absent);
  EXPECT_EQ(after(4s), SourceState::usable);
  has_window = true;
  EXPECT_EQ(after(2s), SourceState::suspect);
}

TEST_F(LinkWithBfd, CountsAsOneWithoutOnceTcpHasOutlivedIt) {
  bfd_is(Heartbeat::absent);
  run(2s);
  is_cut = true;
  EXPECT_EQ(after(60s), SourceState::doubted);
}

TEST_F(LinkWithBfd, IsNotCutWhileAnAcknowledgementMayOnlyBeDelayed) {
  circumstances = {.is_another_make = true, .bfd = {.alarm = 900ms}};
  cut();
  EXPECT_EQ(after(499ms), SourceState::doubted);
  EXPECT_EQ(after(101ms), SourceState::suspect);
}

TEST_F(LinkWithBfd, IsCutOnlyAfterBfdsUsualTimeIfItIsDistant) {
  health.round_trip = 1ms;
  circumstances.bfd = {.alarm = 170ms, .detection = 1020ms};
  cut();
  EXPECT_EQ(after(730ms), SourceState::doubted);
  EXPECT_EQ(after(1ms), SourceState::suspect);
}

TEST_F(LinkWithBfd, IsCutNoSoonerThanAnotherMakesOwnTimesSay) {
  circumstances = {.is_another_make = true, .bfd = {.alarm = 500ms, .detection = 2500ms}};
  cut();
  EXPECT_EQ(after(2s), SourceState::doubted);
  EXPECT_EQ(after(1ms), SourceState::suspect);
}

TEST_F(LinkWithBfd, IsCutTwiceAMinuteAtMost) {
  for (int flap = 0; flap < 30; ++flap) {
    cut();
    EXPECT_EQ(after(2s), flap < 2 ? SourceState::suspect : SourceState::doubted) << flap;
    mend();
    run(3s);
  }
  run(60s);
  cut();
  EXPECT_EQ(after(165ms), SourceState::suspect);
}

class QuickLink : public LinkWithBfd {
 public:
  QuickLink() {
    circumstances.bfd.alarm = quick_bfd_alarm;
    health.round_trip = 2ms;
  }
};

TEST_F(QuickLink, ReportsEarlyButWaitsAsLongAsAnyOtherWithoutAWitness) {
  cut();
  run(15ms);
  EXPECT_TRUE(judge.take_early_report());
  EXPECT_EQ(after(230ms), SourceState::usable);
  EXPECT_FALSE(judge.take_early_report());
  EXPECT_EQ(after(500ms), SourceState::doubted);
}

TEST_F(QuickLink, WaitsOutADelayedAcknowledgementInSpiteOfAWitness) {
  judge.note_witness(true, now);
  cut();
  EXPECT_EQ(after(60ms), SourceState::usable);
  EXPECT_EQ(after(10ms), SourceState::suspect);
}

TEST_F(QuickLink, APauseOfOurOwnHurriesNothing) {
  judge.note_witness(true, now);
  cut();
  run(1ms);
  now += 200ms;
  EXPECT_EQ(after(40ms), SourceState::usable);
}

TEST_F(QuickLink, AReportThatOvertakesTheAnswerAfterAStallDoesNothing) {
  cut();
  run(200ms);
  judge.note_witness(true, now);
  run(2ms);
  is_cut = false;
  run(1s);
  EXPECT_EQ(suspicions, 0);
}

TEST_F(QuickLink, AWitnessToAnEarlierOutageDoesNotCount) {
  judge.note_witness(true, now);
  run(400ms);
  cut();
  EXPECT_EQ(after(200ms), SourceState::usable);
}

TEST_F(JudgedLink, TcpAloneNeverShowsACut) {
  is_cut = true;
  run(60s);
  EXPECT_EQ(judge.state(), SourceState::doubted);
}

TEST_F(JudgedLink, ItReturnsASecondAfterTcpAnswers) {
  is_cut = true;
  run(3s);
  ASSERT_TRUE(judge.is_suspect());
  bfd_is(Heartbeat::heard);  // which alone says nothing of the routes that it withdrew meanwhile
  run(3s);
  EXPECT_FALSE(judge.is_on_probation());
  is_cut = false;
  const Duration taken = time_until_suspect_is(false);
  EXPECT_GE(taken, 1s);
  EXPECT_LE(taken, 1300ms);
}

class LinkAfterACut : public JudgedLink {
 public:
  void cut_for(Duration time) {
    circumstances.has_routes = true;
    is_cut = true;
    run(time);
    health.silence = time + 10s;
    is_cut = false;
  }
};

TEST_F(LinkAfterACut, WaitsForTheNeighborsTcpToTryAgain) {
  cut_for(8s);
  const Duration taken = time_until_suspect_is(false);
  EXPECT_GE(taken, 8s);
  EXPECT_LE(taken, 11s);
}

TEST_F(LinkAfterACut, ReturnsOnceTheNeighborsBytesCome) {
  cut_for(8s);
  run(2s);
  ASSERT_TRUE(judge.is_suspect());
  health.silence = {};
  EXPECT_LE(time_until_suspect_is(false), 200ms);
}

TEST_F(LinkAfterACut, WaitsNoLongerThanHalfAMinute) {
  cut_for(80s);
  EXPECT_LE(time_until_suspect_is(false), 31s);
}

TEST_F(JudgedLink, TheEstimateOfASlowHandshakeDelaysNoVerdict) {
  health.slow_round_trip = 4s;
  run(2s);
  health.slow_round_trip = 3s;
  health.silence = {};
  is_cut = true;
  bfd_is(Heartbeat::missed);
  EXPECT_LE(time_until_suspect_is(true), 165ms);
}

TEST_F(JudgedLink, UnansweredWindowProbesNeedNoFurtherWait) {
  has_window = false;
  is_cut = health.is_send_limited = true;
  run(2500ms);
  ASSERT_EQ(suspicions, 0);
  health.is_awaiting_ack = health.is_probing_in_vain = true;
  EXPECT_LE(time_until_suspect_is(true), 200ms);
}

TEST_F(JudgedLink, AFlappingLinkStaysOutUntilItIsCalmAndIsThenForgiven) {
  for (int flaps = 0; flaps < 30; ++flaps) {
    is_cut = true;
    run(2s);
    is_cut = false;
    run(3s);
  }
  EXPECT_LE(suspicions, 3);
  EXPECT_STREQ(judge.reason(), "the link answers again, but has been flapping");
  EXPECT_LE(time_until_suspect_is(false), 16s);

  run(90s);
  is_cut = true;
  run(3s);
  is_cut = false;
  EXPECT_LE(time_until_suspect_is(false), 1300ms);
}

}  // namespace
}  // namespace kestrel::link_judge_test
