// The end of a hold wakes the router only if a neighbor waits for it.

#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim::hold_wake_test {
namespace {

using namespace std::chrono_literals;

struct HoldWake : testing::Test, BusyRouter {
  HoldWake() {
    announce(preferred, 0, 1, 1);
    finish();
    // Away from the keepalives, which leave on whole seconds.
    for (const Instant end = std::chrono::ceil<Seconds>(stage.now) + 1s; stage.now <= end;) {
      take_turn(1ms);
    }
    take_news();
  }

  Duration sleep() { return stage.router.run(stage.now) - stage.now; }
};

TEST_F(HoldWake, NotForARouteWithoutReplacement) {
  withdraw(preferred, 0, 1);
  take_turn(0ms);
  EXPECT_EQ(take_news().withdrawn, 1);
  EXPECT_GT(sleep(), 500ms);
}

TEST_F(HoldWake, ForABackup) {
  announce(backup, 0, 1, 1);
  take_turn(50ms);
  withdraw(preferred, 0, 1);
  take_turn(0ms);
  EXPECT_TRUE(take_news().announced.empty());
  ASSERT_LE(sleep(), 110ms);
  stage.now += sleep();
  take_turn(0ms);
  EXPECT_EQ(take_news().announced.size(), 1);
}

TEST_F(HoldWake, AHoldThatWasSleptThroughDelaysNothing) {
  withdraw(preferred, 0, 1);
  take_turn(300ms);
  announce(backup, 0, 1, 1);
  take_turn(0ms);
  EXPECT_EQ(take_news().announced.size(), 1);
}

}  // namespace
}  // namespace kestrel::sim::hold_wake_test
