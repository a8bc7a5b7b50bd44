#include <gtest/gtest.h>

#include "unit/session/scripted_session.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

TEST(RestartTime, IsTheWholeWaitAfterEachPrefixLimitInBothDirections) {
  for (const Seconds wait : {2s, 900s}) {
    ScriptedSession played{ScriptedSession::usual_config(), false};
    played.session.set_restart_time(wait);
    for (int round = 0; round < 3; ++round) {
      played.greet(played.call());
      ASSERT_NE(played.session.established(), nullptr);
      played.session.reset({ErrorCode::prefix_limit_reached}, played.now);
      const std::size_t connections = played.lines.size();
      played.advance(wait - 1ms);
      EXPECT_EQ(played.lines.size(), connections);
      EXPECT_EQ(played.session.state(played.now), SessionState::idle);
      EXPECT_TRUE(played.sent(played.call()).empty());
      played.advance(1ms);
      EXPECT_EQ(played.session.state(played.now), SessionState::connect);
    }
  }
}

}  // namespace
}  // namespace kestrel
