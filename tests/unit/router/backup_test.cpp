// A router that is short of time replaces a route that has a backup, for as long as promise 2
// allows.

#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim::backup_test {
namespace {

using namespace std::chrono_literals;

// The parameter is the prefixes to an attribute set.
struct Backup : testing::TestWithParam<std::uint32_t>, BusyRouter {
  static constexpr std::uint32_t table_size = 60'000;

  Backup() {
    announce(backup, 0, table_size, GetParam());
    finish();
    take_news();
  }

  void expect_backups_and_no_withdrawal(std::size_t least_replaced) {
    const News news = take_news();
    EXPECT_EQ(news.withdrawn, 0);
    EXPECT_GE(news.announced.size(), least_replaced);
    for (const auto& [prefix, neighbor] : news.announced) {
      ASSERT_EQ(neighbor, stage.settings(backup).asn) << to_string(prefix);
    }
    EXPECT_EQ(stage.router.neighbors().back()->advertised(), table_size);
  }
};

TEST_P(Backup, TakesOverFromAProviderThatDiesWhileSendingItsTable) {
  announce(preferred, 0, table_size, GetParam());
  for (Instant end = stage.now + 1s; stage.now < end;) take_turn(60ms, 200'000 / GetParam());
  lose(preferred);
  finish(60ms);
  expect_backups_and_no_withdrawal(1000);
}

// A quota of a tenth of a core stops the router for 90 ms in every 100.
TEST_P(Backup, TakesOverFromAProviderThatWithdrawsItsTableFromAStarvedRouter) {
  announce(preferred, 0, table_size, GetParam());
  finish();
  take_news();
  withdraw(preferred, 0, table_size);
  finish(100ms, 4096);
  expect_backups_and_no_withdrawal(table_size);
}

// Each loss begins another hold, which must not keep the dead route at the customers for ever.
TEST_P(Backup, ReachesCustomersThoughThePreferredRouteKeepsComingAndGoing) {
  const std::uint32_t count = GetParam();
  announce(preferred, 0, count, count);
  finish();
  take_news();
  News news;
  for (Instant end = stage.now + 5s; stage.now < end && news.announced.empty();) {
    announce(preferred, 0, count, count);
    withdraw(preferred, 0, count);
    take_turn(50ms);
    news = take_news();
    ASSERT_EQ(news.withdrawn, 0);
  }
  ASSERT_EQ(news.announced.size(), count);
  EXPECT_EQ(news.announced.begin()->second, stage.settings(backup).asn);
}

TEST(AStarvedRouter, ReplacesALostTableByTheDeadline) {
  constexpr std::uint32_t table_size = 60'000;
  Config config = BusyRouter::usual_config();
  config.neighbors[BusyRouter::preferred].session.hold_time = 3s;
  BusyRouter router{config};
  for (const std::size_t provider : {0, 1}) router.announce(provider, 0, table_size, 1);
  router.finish();
  router.take_news();

  router.lose(BusyRouter::preferred);
  for (const Instant end = router.stage.now + 3s + 5s; router.stage.now <= end;)
    router.take_turn(250ms);
  const BusyRouter::News in_time = router.take_news();
  EXPECT_EQ(in_time.withdrawn, 0);
  EXPECT_EQ(in_time.announced.size(), table_size);

  router.finish();
  EXPECT_EQ(router.stage.router.neighbors().back()->advertised(), table_size);
}

INSTANTIATE_TEST_SUITE_P(SetsOf, Backup, testing::Values(1, 6));

}  // namespace
}  // namespace kestrel::sim::backup_test
