#include <gtest/gtest.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

TEST(ABusyRouter, TriesAFullSocketAgainForAKeepaliveWithoutBeingTold) {
  ScriptedSession script;
  const ConnectionId id = script.call();
  script.greet(id);
  const std::size_t greeting = script.sent(id).size();
  script.is_full = true;
  script.advance(3s);
  ASSERT_EQ(script.sent(id).size(), greeting);

  script.is_full = false;
  script.advance(3s);
  EXPECT_GT(script.sent(id).size(), greeting);
}

TEST(ABusyRouter, SendsTheNextKeepaliveSoonerAfterALateOne) {
  ScriptedSession script;
  script.greet(script.call());
  script.now += 6s;
  EXPECT_EQ(script.session.run_timers(script.now), script.now + 1s);
  script.now += 1s;
  script.advance({});
  EXPECT_GT(script.session.established()->keepalive_due, script.now + 2s);
}

TEST(AnIdleSession, WakesTheRouterOnlyOnEveryThirdWholeSecond) {
  ScriptedSession script;
  script.now += 300ms;
  const ConnectionId id = script.call();
  script.greet(id);
  Buffer keepalive;
  encode_keepalive(keepalive);
  Instant expected = std::chrono::floor<Seconds>(script.now);
  for (int round = 0; round < 10; ++round) {
    expected += 3s;
    ASSERT_EQ(script.session.run_timers(script.now), expected);
    script.now = expected - 500ms;
    script.send(id, keepalive);
    script.now = expected;
  }
}

}  // namespace
}  // namespace kestrel
