// What a router that runs late may put off, and for how long.

#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

std::size_t announced_in_two_turns(Duration apart) {
  BusyRouter router;
  router.finish();
  router.announce(BusyRouter::preferred, 0, 2000, 1);
  for (int turn = 0; turn < 2; ++turn) router.take_turn(apart, 4000);
  return router.take_news().announced.size();
}

TEST(WaitingInput, HoldsNewRoutesBack) { EXPECT_EQ(announced_in_two_turns(150ms), 0); }

TEST(WaitingInput, ButNotOnALateRouter) { EXPECT_GT(announced_in_two_turns(300ms), 100); }

struct BehindAfterACut : testing::Test, BusyRouter {
  static constexpr std::uint32_t count = 200;

  BehindAfterACut() {
    announce(preferred, 0, count, 1);
    announce(backup, 1000, 1, 1);
    finish();
    lose(backup);
    fall_behind(2);
    take_news();
  }

  void fall_behind(int turns) {
    time_to_read = 400ms;
    for (; turns > 0; --turns) take_turn(1ms, 1000);
    EXPECT_TRUE(stage.router.output().is_swamped());
  }
};

TEST_F(BehindAfterACut, WhatAFilterRefusesIsWithdrawnAtOnce) {
  announce(preferred, 0, count, count);
  fall_behind(1);
  auto config = std::make_shared<Config>(stage.router.config());
  config->neighbors.back().export_filter = std::make_shared<HalvingFilter>(0);
  stage.router.reconfigure(config, stage.now);
  fall_behind(3);
  const News news = take_news();
  EXPECT_EQ(news.withdrawn, count / 2);
  EXPECT_EQ(news.announced.size(), 0);
}

TEST_F(BehindAfterACut, AMomentOnTimeDoesNotPutNewRoutesOffAgain) {
  announce(preferred, 2000, 10'000, 1);
  fall_behind(6);
  for (time_to_read = {}; stage.router.output().is_swamped();) take_turn(30ms, 1000);
  ASSERT_EQ(take_news().announced.size(), 0);
  fall_behind(6);
  EXPECT_GT(take_news().announced.size(), 0);
}

}  // namespace
}  // namespace kestrel::sim
