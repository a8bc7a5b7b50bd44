#include <gtest/gtest.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel::return_test {
namespace {

using namespace std::chrono_literals;

struct ReturningPath : testing::Test {
  ReturningPath() {
    script.advance({});
    script.session.connected(ConnectionId{0}, {}, script.now);
    script.greet(ConnectionId{0});
    script.advance(5s);
  }
  std::size_t calls_after_a_sign(Duration span) {
    const std::size_t before = script.lines.size();
    script.session.path_returned(script.now);
    script.advance(span);
    return script.lines.size() - before;
  }

  ScriptedSession script{ScriptedSession::usual_config(), false};
};

TEST_F(ReturningPath, IsCalledAtOnceAndOftenForASecond) {
  script.session.path_failed("no carrier", script.now);
  script.advance(100ms);
  EXPECT_EQ(calls_after_a_sign(1s), 5);
  const std::size_t calls = script.lines.size();
  script.advance(1400ms);
  EXPECT_EQ(script.lines.size(), calls);
}

TEST_F(ReturningPath, ReplacesACallThatWentIntoTheCut) {
  script.session.path_failed("no carrier", script.now);
  script.advance(1100ms);
  EXPECT_EQ(calls_after_a_sign({}), 1);
}

TEST_F(ReturningPath, DoesNotShortenTheWaitAfterAReset) {
  script.session.reset({ErrorCode::administrative_shutdown}, script.now);
  EXPECT_EQ(calls_after_a_sign(700ms), 0);
}

TEST_F(ReturningPath, EndsNoBackOff) {
  script.session.reset({ErrorCode::prefix_limit_reached}, script.now);
  script.session.path_failed("no carrier", script.now);
  EXPECT_EQ(calls_after_a_sign(2900ms), 0);
}

TEST_F(ReturningPath, CostsAFewCallsASecondHoweverOftenItSeemsToReturn) {
  script.session.path_failed("no carrier", script.now);
  std::size_t calls = 0;
  for (int sign = 0; sign < 1000; ++sign) calls += calls_after_a_sign(10ms);
  EXPECT_LE(calls, 52);
}

}  // namespace
}  // namespace kestrel::return_test
