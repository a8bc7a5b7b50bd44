// How long a resting link has to answer, after the loss of a related one: see docs/links.md.

#include <gtest/gtest.h>

#include "core/router/link_judge.hpp"

namespace kestrel::sim::accusation_test {
namespace {

using namespace std::chrono_literals;

struct AccusedLink : testing::Test {
  AccusedLink() {
    judge.set_heartbeat(Heartbeat::heard, now);
    judge.accuse(now);
  }
  SourceState after(Duration time) {
    const Circumstances at_rest{.bfd = {.alarm = 1s, .expiry = 3s}};
    for (const Instant end = now + time; now < end; now += 1ms, health.silence += 1ms) {
      if (judge.wants_look(now)) health.is_awaiting_ack |= judge.look(health, at_rest, now);
    }
    return judge.state();
  }

  Instant now = Instant{} + 1h;
  LinkJudge judge;
  ConnectionHealth health{.silence = 2s};
};

TEST_F(AccusedLink, OutlastsAShortStall) {
  EXPECT_EQ(after(320ms), SourceState::usable);
  ++health.delivered;
  health.is_awaiting_ack = false;
  EXPECT_EQ(after(5s), SourceState::usable);
}

TEST_F(AccusedLink, IsCutWithoutBfdsAlarmIfItStaysSilent) {
  EXPECT_EQ(after(340ms), SourceState::suspect);
}

TEST_F(AccusedLink, KeepsItsWholeWaitIfItWasHeardAfterTheOtherFailed) {
  health.silence = 100ms;
  EXPECT_EQ(after(1100ms), SourceState::usable);
}

TEST_F(AccusedLink, IsCutOnlyAfterItsOwnLongSilenceIfItIsDistant) {
  health.round_trip = 10ms;
  EXPECT_EQ(after(890ms), SourceState::doubted);
  EXPECT_EQ(after(20ms), SourceState::suspect);
}

}  // namespace
}  // namespace kestrel::sim::accusation_test
