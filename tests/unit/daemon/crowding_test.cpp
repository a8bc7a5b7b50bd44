#include "shell/kestreld/crowding.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

using namespace std::chrono_literals;

struct CrowdingTest : testing::Test {
  CrowdingTest() { crowding.look(waited, now); }

  void take_turns(int count, Duration apart, Duration wait) {
    for (; count > 0; --count) crowding.look(waited += wait, now += apart + wait);
  }

  Crowding crowding;
  Instant now{1h};
  Duration waited = 1min;  // before the first look
};

TEST_F(CrowdingTest, ABusyHostIsNoCrowd) {
  take_turns(1000, 20ms, 15ms);
  EXPECT_EQ(crowding.rest(), Duration{});
}

TEST_F(CrowdingTest, NorIsOneUnluckyTurn) {
  take_turns(1, 3s, 50ms);
  EXPECT_EQ(crowding.rest(), Duration{});
}

TEST_F(CrowdingTest, LongWaitsBringRestsOfHalfASecondAtMost) {
  take_turns(100, 0ms, 30ms);
  EXPECT_GT(crowding.rest(), 100ms);
  take_turns(10, 0ms, 5s);
  EXPECT_EQ(crowding.rest(), 500ms);
}

TEST_F(CrowdingTest, ACrowdIsSoonForgottenHoweverLongItsWaitsWere) {
  take_turns(10, 0ms, 5s);
  take_turns(150, 20ms, 0ms);
  EXPECT_EQ(crowding.rest(), Duration{});
}

TEST_F(CrowdingTest, RestsDoNotKeepThemselvesGoing) {
  take_turns(10, 0ms, 1s);
  take_turns(10, 500ms, 0ms);
  EXPECT_EQ(crowding.rest(), Duration{});
}

}  // namespace
}  // namespace kestrel
