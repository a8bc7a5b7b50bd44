// A router that runs late puts nothing off.

#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim::late_router_test {
namespace {

using namespace std::chrono_literals;

TEST(WaitingInput, HoldsNoNewRouteBack) {
  BusyRouter router;
  router.finish();
  router.announce(BusyRouter::preferred, 0, 2000, 1);
  for (int turn = 0; turn < 2; ++turn) router.take_turn(300ms, 4000);
  EXPECT_GT(router.take_news().announced.size(), 100);
}

// It has just lost two networks, and each turn's reads take long.
struct BehindAfterCuts : testing::Test, BusyRouter {
  static constexpr std::uint32_t count = 200;
  static constexpr std::uint32_t lost_with_each = 5000;

  BehindAfterCuts() : BusyRouter{usual_config(4)} {
    announce(preferred, 0, count, 1);
    for (const std::uint32_t lost : {2, 3}) announce(lost, lost * 100'000, lost_with_each, 100);
    finish();
    time_to_read = 400ms;
    for (const std::size_t lost : {2, 3}) lose(lost);
    take_turn(1ms);
    EXPECT_EQ(take_news().withdrawn, 2 * lost_with_each);
  }
};

TEST_F(BehindAfterCuts, WithdrawalsAndNewRoutesLeaveInTheTurnInWhichTheyAreRead) {
  for (std::uint32_t turn = 0; turn < 20; ++turn) {
    announce(backup, (turn + 1) * count, count, 1);
    withdraw(preferred, turn, 1);
    take_turn(1ms);
    const News news = take_news();
    EXPECT_EQ(news.withdrawn, 1);
    EXPECT_EQ(news.announced.size(), count);
  }
}

TEST_F(BehindAfterCuts, ABackupLeavesWithinASecond) {
  announce(backup, 0, count, 1);
  take_turn(1ms);
  withdraw(preferred, 0, count);
  for (int turn = 0; turn < 2; ++turn) take_turn(1ms);
  const News news = take_news();
  EXPECT_EQ(news.withdrawn, 0);
  EXPECT_EQ(news.announced.size(), count);
}

TEST_F(BehindAfterCuts, WhatAFilterRefusesIsWithdrawnAtOnce) {
  announce(preferred, 0, count, count);
  take_turn(1ms, 1000);
  auto config = std::make_shared<Config>(stage.router.config());
  config->neighbors.back().export_filter = std::make_shared<HalvingFilter>(0);
  stage.router.reconfigure(config, stage.now);
  for (int turn = 0; turn < 3; ++turn) take_turn(1ms, 1000);
  EXPECT_EQ(take_news().withdrawn, count / 2);
}

}  // namespace
}  // namespace kestrel::sim::late_router_test
