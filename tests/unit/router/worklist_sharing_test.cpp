// Neighbors share rows and worklists, but what one is owed must not depend on the others' filters.

#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim::worklist_sharing_test {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t first_taker = 3;
constexpr unsigned takers = 5;

// Two providers, a plain customer, five that take different halves, and one more neighbor.
Config with_takers(Relationship of_the_last) {
  Config config = BusyRouter::usual_config();
  config.neighbors = customers(first_taker + takers + 1).neighbors;
  for (const std::size_t provider : {BusyRouter::preferred, BusyRouter::backup})
    config.neighbors[provider].session.relationship = Relationship::provider;
  for (unsigned at = 0; at < takers; ++at)
    config.neighbors[first_taker + at].export_filter = std::make_shared<HalvingFilter>(at);
  config.neighbors.back().session.relationship = of_the_last;
  return config;
}

// Each time the slow neighbor's routes begin again, a quick one connects and splits the rows.
TEST(SharedRows, EndOfRibFollowsTheWholeTableThoughOthersKeepSplittingThem) {
  constexpr std::uint32_t table_size = 400'000;
  BusyRouter busy{with_takers(Relationship::customer)};
  const std::size_t slow = busy.lines.size() - 1;
  for (std::size_t at = first_taker; at <= slow; ++at) busy.lose(at);
  busy.announce(BusyRouter::preferred, 0, table_size, 32);
  busy.finish();
  const auto connect = [&](std::size_t neighbor, std::size_t room) {
    const ConnectionId line = busy.lines[neighbor] = busy.stage.ring(neighbor);
    busy.stage.line(line).room = room;
    busy.stage.send(line, ScriptedRouter::greeting(busy.stage.usual_open(neighbor)).bytes());
  };
  connect(slow, 1000);
  std::size_t next_taker = first_taker;
  connect(next_taker++, ~0UZ);

  UpdateDecoder decoder;
  std::size_t count = 0;
  std::optional<std::size_t> before_the_end;
  Prefix last;
  for (int step = 0; step < 1000 && !before_the_end; ++step) {
    bool has_begun_again = false;
    busy.stage.make_room(busy.lines[slow], 10'000);
    busy.stage.take_sent(busy.lines[slow], [&](const Message& message) {
      if (message.type != MessageType::update) return;
      const Nlri nlri = decoder.decode(message.body, {}).value()->announced[0].nlri;
      if (nlri.bytes.empty() && !before_the_end) before_the_end = count;
      for_each_prefix(nlri, [&](const Prefix& prefix) {
        has_begun_again |= prefix < std::exchange(last, prefix);
        ++count;
      });
    });
    if (has_begun_again && next_taker < slow) connect(next_taker++, ~0UZ);
  }
  EXPECT_EQ(before_the_end, table_size);
}

// All that a customer's filter refuses is looked at again for it, as if it were a new route.
TEST(SharedWorklists, APeersNewRoutesDoNotWaitForTheCustomersRepair) {
  constexpr std::uint32_t table_size = 160'000;
  constexpr std::uint32_t count = 20;
  BusyRouter busy{with_takers(Relationship::peer)};
  for (const std::size_t provider : {BusyRouter::preferred, BusyRouter::backup})
    busy.announce(provider, 0, table_size, 4);
  busy.finish();
  busy.lose(BusyRouter::preferred);

  std::size_t longest_wait = 0;
  for (std::uint32_t next = table_size; !busy.is_done(); next += count) {
    busy.announce(first_taker - 1, next, count, 1);
    std::size_t turns = 0;
    for (std::size_t told = 0; told < count; ++turns) {
      ASSERT_LT(turns, 5000);
      busy.take_turn(10ms);
      told += busy.take_news().announced.size();
    }
    longest_wait = std::max(longest_wait, turns);
    if (next > table_size + 1000 * count) break;
  }
  EXPECT_LE(longest_wait, 20);
}

TEST(SharedWorklists, AStalledReaderGivesItsWorklistBackAndStillGetsEveryRoute) {
  constexpr std::uint32_t table_size = 100'000;
  BusyRouter busy{with_takers(Relationship::customer)};
  const ConnectionId stalled = busy.lines.back();
  busy.stage.line(stalled).room = 0;
  busy.announce(BusyRouter::preferred, 0, table_size, 1);
  const auto take_turns = [&] {
    for (int turn = 0; turn < 500; ++turn) busy.take_turn(1ms);
  };
  take_turns();
  busy.stage.make_room(stalled, 1'000'000);
  take_turns();

  Budget& budget = busy.stage.router.rib().budget();
  budget.allow_worklists(16 << 10);
  ASSERT_TRUE(budget.are_worklists_too_long());
  take_turns();
  EXPECT_FALSE(budget.are_worklists_too_long());

  busy.stage.make_room(stalled, ~0UZ);
  busy.finish();
  EXPECT_EQ(busy.stage.router.neighbors().back()->advertised(), table_size);
}

// The last neighbor's turn comes after 30 s. Its new routes lie before those that it loses.
TEST(ExportRevisions, ASwapNeverPassesThroughMorePrefixesThoughOthersAreRevisedFirst) {
  constexpr std::uint32_t table_size = 1 << 19;
  Config config = with_takers(Relationship::customer);
  config.neighbors.back().export_filter = std::make_shared<HalvingFilter>(18);
  BusyRouter busy{config};
  busy.announce(BusyRouter::preferred, 0, table_size, 4);
  busy.finish();
  const Neighbor& last = *busy.stage.router.neighbors().back();
  ASSERT_EQ(last.advertised(), table_size / 2);

  for (std::size_t at = first_taker; at < config.neighbors.size(); ++at)
    config.neighbors[at].export_filter = std::make_shared<HalvingFilter>(at);
  busy.stage.router.reconfigure(std::make_shared<const Config>(config), busy.stage.now);
  const Instant start = busy.stage.now;
  std::size_t most = 0;
  do {
    busy.take_turn(600ms);
    most = std::max(most, last.advertised());
  } while (!busy.is_done() && busy.stage.now < start + 300s);
  EXPECT_GT(busy.stage.now, start + 36s);
  EXPECT_EQ(most, table_size / 2);
  EXPECT_EQ(last.advertised(), table_size / 2);
}

}  // namespace
}  // namespace kestrel::sim::worklist_sharing_test
