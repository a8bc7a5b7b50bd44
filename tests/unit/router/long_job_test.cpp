// Long jobs go in slices, and an unrelated change leaves in the turn in which it is read.

#include <gtest/gtest.h>

#include <ranges>

#include "core/policy/rule_filter.hpp"
#include "unit/router/busy_router.hpp"

namespace kestrel::sim::long_job_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;

// Three providers have a table with a path for each prefix. A fourth has some other prefixes.
struct LongJob : testing::Test, BusyRouter {
  static constexpr std::uint32_t table_size = 80'000;
  static constexpr std::size_t bystander = 3;
  static constexpr std::uint32_t unrelated = 1'000'000;

  LongJob() : BusyRouter{usual_config(4)} {
    for (const std::size_t provider : {0, 1, 2}) announce(provider, 0, table_size, 1);
    announce(bystander, unrelated, 10, 1);
    finish();
    take_news();
  }

  // A withdrawal, and then a new route.
  void expect_changes_to_leave_in_one_turn() {
    withdraw(bystander, unrelated + changes_, 1);
    take_turn(1ms);
    EXPECT_EQ(take_news().withdrawn, 1);
    const std::uint32_t added = unrelated + 100 + changes_++;
    announce(bystander, added, 1, 1);
    take_turn(1ms);
    EXPECT_TRUE(
        take_news().announced.contains(decode_prefix(Family::ipv4, nlri_of(added, 1).data())));
    EXPECT_FALSE(is_done()) << "the job was done in one step";
  }

  // Without the turns that ScriptedRouter would give the router until it is idle.
  void reconnect(std::size_t neighbor) {
    lines[neighbor] = stage.ring(neighbor);
    stage.router.received(lines[neighbor],
                          ScriptedRouter::greeting(stage.usual_open(neighbor)).bytes(), stage.now);
  }

  // Those that are in use, since the others are freed meanwhile.
  std::size_t offers_after_half_a_minute() {
    for (int turn = 0; turn < 300; ++turn) take_turn(100ms);
    return stage.router.selection().distinct_offers();
  }

 private:
  std::uint32_t changes_ = 0;
};

TEST_F(LongJob, ChangesThatPourInHoldUpNoWithdrawal) {
  constexpr std::uint32_t count = 200;
  for (std::uint32_t turn = 0; turn < 5; ++turn) {
    announce(bystander, unrelated + (turn + 1) * count, count, 1);
    withdraw(bystander, unrelated + turn, 1);
    take_turn(1us);
    const News news = take_news();
    EXPECT_EQ(news.withdrawn, 1);
    EXPECT_EQ(news.announced.size(), count);
  }
}

TEST_F(LongJob, APurgeAndFurtherLossesHoldUpNothingElse) {
  for (const std::size_t provider : {preferred, backup}) {
    lose(provider);
    expect_changes_to_leave_in_one_turn();
    expect_changes_to_leave_in_one_turn();
  }
  finish();
  EXPECT_EQ(offers_after_half_a_minute(), table_size + 10);
}

// The whole table is searched for what one filter refuses. The others' withdrawals lie at its end.
TEST_F(LongJob, ANewRouteDoesNotWaitForTheWithdrawalsOfAnotherNeighbor) {
  auto config = std::make_shared<Config>(stage.router.config());
  const auto prepend = std::make_shared<const Rule>(Rule{.changes = {.prepend = 1}});
  config->neighbors[bystander + 1].export_filter =
      make_filter({prepend}, {config->asn, config->asn}).value();
  stage.router.reconfigure(config, stage.now);
  announce(preferred, 2 * unrelated, 1000, 1);
  finish();
  lose(preferred);
  take_news();
  std::size_t withdrawn = 0;
  for (std::uint32_t turn = 0; turn < 20; ++turn) {
    announce(bystander, unrelated + 100 + turn, 1, 1);
    take_turn(1ms);
    const News news = take_news();
    EXPECT_EQ(news.announced.size(), 1) << "in turn " << turn;
    withdrawn += news.withdrawn;
  }
  EXPECT_EQ(withdrawn, 1000);
}

TEST_F(LongJob, RoutesOverASuspectLinkAreNoWorkForOutputUntilItReturns) {
  constexpr std::uint32_t count = 1000;
  stage.line(lines.back()).room = 0;
  announce(bystander, unrelated + 100, 1, 1);
  take_turn(1ms);
  announce(bystander, 2 * unrelated, count, 1);
  for (int turn = 0; turn < 10; ++turn) take_turn(1ms);
  stage.line(lines.back()).room = std::numeric_limits<std::size_t>::max();
  stage.router.writable(lines.back(), stage.now);

  Rib& rib = stage.router.rib();
  const Slot slot = stage.router.neighbors()[bystander]->slot();
  rib.set_state(slot, SourceState::suspect);
  rib.exporter().fill({.flush = [](Slot) {}, .finish_flushing = [] {}});
  EXPECT_FALSE(rib.exporter().can_fill());

  rib.set_state(slot, SourceState::usable);
  finish();
  EXPECT_EQ(take_news().announced.size(), count + 1);
}

TEST_F(LongJob, ALateRouterWithdrawsAWholeLossWithinFiveSeconds) {
  for (const std::size_t provider : {1, 2}) lose(provider);
  finish();
  lose(preferred);
  for (int turn = 0; turn < 5; ++turn) take_turn(1s);
  EXPECT_EQ(take_news().withdrawn, table_size);
}

TEST_F(LongJob, WhatALostLinkCarriedIsReplacedSoonAfterAWholeTableWasWithdrawn) {
  constexpr std::uint32_t count = 1000;
  constexpr std::size_t lost = 2;
  for (const std::size_t provider : {lost, bystander}) announce(provider, 2 * unrelated, count, 1);
  finish();
  withdraw(preferred, 0, table_size);
  for (int turn = 0; turn < 30; ++turn) take_turn(10ms);
  take_news();

  lose(lost);
  for (int turn = 0; turn < 25; ++turn) take_turn(10ms);
  const Asn successor = stage.settings(bystander).asn;
  EXPECT_EQ(std::ranges::count(take_news().announced | std::views::values, successor), count);
}

TEST_F(LongJob, ASessionThatComesUpDoesNotFinishAPurgeInOneStep) {
  const std::uint64_t changes_before = stage.router.change_count();
  lose(preferred);
  reconnect(preferred);
  EXPECT_LT(stage.router.change_count() - changes_before, table_size / 2);
  expect_changes_to_leave_in_one_turn();
  finish();
  announce(preferred, 0, 1000, 1);
  finish();
  EXPECT_EQ(stage.router.neighbors()[preferred]->received(), 1000);
  EXPECT_EQ(offers_after_half_a_minute(), 2 * table_size + 1000 + 10);
}

TEST_F(LongJob, ATableThatIsSentToAnotherNeighborHoldsUpNothingElse) {
  const std::size_t customer = bystander + 1;
  lose(customer);
  finish();
  reconnect(customer);
  ASSERT_TRUE(stage.router.neighbors()[customer]->is_established());
  for (int change = 0; change < 3; ++change) expect_changes_to_leave_in_one_turn();
}

TEST_F(LongJob, ATableThatArrivesFromAnotherNeighborHoldsUpNothingElse) {
  for (const std::uint32_t first : {0U, 2 * unrelated}) {  // that changes nothing, and a new one
    announce(backup, first, table_size, 1);
    for (int change = 0; change < 3; ++change) expect_changes_to_leave_in_one_turn();
    finish();
  }
}

TEST_F(LongJob, AReloadHoldsUpNothingElse) {
  auto config = std::make_shared<Config>(stage.router.config());
  config->neighbors[bystander + 1].remove_private_as = true;
  stage.router.reconfigure(config, stage.now);
  stage.router.neighbors()[preferred]->set_draining(true);
  for (int change = 0; change < 3; ++change) expect_changes_to_leave_in_one_turn();
}

}  // namespace
}  // namespace kestrel::sim::long_job_test
