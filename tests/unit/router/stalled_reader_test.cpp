#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim::stalled_reader_test {
namespace {

// The first customer has stopped reading, and holds routes that the preferred provider withdrew.
struct AStalledCustomer : testing::Test, BusyRouter {
  static constexpr std::uint32_t count = 40'000;
  static constexpr std::size_t stalled = 2;

  AStalledCustomer() {
    for (const std::size_t provider : {preferred, backup}) announce(provider, 0, count, 1);
    finish();
    stage.make_room(lines[stalled], 0);
    withdraw(preferred, 0, count);
    pass(Seconds{20}, Milliseconds{50});
    take_news();
  }

  void pass(Duration span, Duration turn) {
    for (const Instant end = stage.now + span; stage.now < end;) take_turn(turn);
  }
};

TEST_F(AStalledCustomer, CostsAnotherNoRouteWhenThoseRoutesAreSentAgain) {
  stage.router.resend(stage.router.neighbors().back()->slot(), Family::ipv4);
  pass(Seconds{10}, Milliseconds{100});
  const News news = take_news();
  EXPECT_EQ(news.withdrawn, 0);
  EXPECT_EQ(news.announced.size(), count);
}

TEST_F(AStalledCustomer, CatchesUpOnceItReadsThoughTheRoutesAreLostAgainAndAgain) {
  const Neighbor& customer = *stage.router.neighbors()[stalled];
  const std::uint64_t told = customer.history().sent.prefixes;
  const std::size_t owed = stage.router.output().backlogs().at(customer.slot());
  ASSERT_GT(owed, count / 2);
  stage.line(lines[stalled]).room = std::numeric_limits<std::size_t>::max();
  stage.router.writable(lines[stalled], stage.now);
  for (int turn = 0; turn < 100; ++turn) {
    announce(preferred, 0, count, count);
    withdraw(preferred, 0, count);
    take_turn(Milliseconds{50}, 1 << 20);
  }
  EXPECT_GE(customer.history().sent.prefixes, told + owed);
}

}  // namespace
}  // namespace kestrel::sim::stalled_reader_test
