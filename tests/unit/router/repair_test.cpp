#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::repair_test {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t route_count = 20'000;

// One UPDATE for each route, each with a path of its own.
Buffer updates_from(std::uint32_t neighbor, std::uint32_t count, std::uint32_t first = 0) {
  Buffer messages;
  for (std::uint32_t route = first; route < first + count; ++route) {
    Buffer nlri;
    encode(Prefix{Address::ipv4(0x0a000000 + (route << 8)), 24}, nlri);
    UpdateTemplate update;
    update.set({.path = {Asn{neighbor}, Asn{100'000 + route}}, .next_hop = Address::ipv4(neighbor)},
               Family::ipv4, true);
    update.write(nlri.bytes(), classic_message_limit, messages);
  }
  return messages;
}

// On a starved router each turn takes a second or so, and promise 2 leaves it five.
TEST(Repair, ReplacesALostSessionsRoutesInFewTurnsDespiteEndlessInput) {
  ScriptedRouter stage{customers(3)};
  const ConnectionId primary = stage.establish(0);
  const ConnectionId backup = stage.establish(1);
  stage.establish(2);
  stage.send(primary, updates_from(1, route_count).bytes());
  stage.send(backup, updates_from(2, route_count).bytes());
  const Neighbor& sink = *stage.router.neighbors()[2];
  const std::uint64_t sent_before = sink.history().sent.prefixes;

  stage.router.closed(primary, "cut", stage.now);
  const Buffer repeats = updates_from(2, 5000);
  for (int turn = 0; turn < 3; ++turn) {
    stage.router.received(backup, repeats.bytes(), stage.now);
    stage.router.run(stage.now);
    stage.now += 1s;
  }

  EXPECT_EQ(sink.history().sent.prefixes - sent_before, route_count);
  EXPECT_EQ(sink.advertised(), route_count);
}

// Every turn comes this late after the loss. Returns when the backup was announced.
Duration wait_for_backup(Duration lateness) {
  ScriptedRouter stage{customers(3)};
  const ConnectionId primary = stage.establish(0);
  stage.send(primary, updates_from(1, 1).bytes());
  stage.send(stage.establish(1), updates_from(2, 1).bytes());
  stage.establish(2);
  const OutputCounters& sent = stage.router.neighbors()[2]->history().sent;
  const std::uint64_t sent_before = sent.prefixes;
  stage.now = stage.router.run(stage.now) + 500ms;
  stage.run();

  const Instant lost = stage.now;
  stage.router.closed(primary, "cut", stage.now);
  for (Instant due = stage.router.run(stage.now); sent.prefixes == sent_before;) {
    stage.now = due + lateness;
    due = stage.router.run(stage.now);
  }
  return stage.now - lost;
}

TEST(Repair, HoldsABackupBrieflyEvenIfTheRouterRunsLate) {
  for (const Duration lateness : {1ms, 20ms}) {
    EXPECT_GE(wait_for_backup(lateness), 100ms);
    EXPECT_LE(wait_for_backup(lateness), 150ms);
  }
}

// Freeing ids is slow, and would take its time out of the repair.
TEST(Repair, KeepsTheIdsOfLostPrefixesUntilOthersNeedThem) {
  ScriptedRouter stage{customers(2)};
  const PrefixIndex& prefixes = stage.router.rib().table().prefixes;
  const ConnectionId first = stage.establish(0);
  stage.send(first, updates_from(1, route_count).bytes());
  stage.advance(3s);
  stage.hang_up(first);
  stage.advance(20s);
  EXPECT_EQ(prefixes.size(), route_count);

  stage.send(stage.establish(1), updates_from(2, route_count, route_count).bytes());
  stage.advance(3s);
  EXPECT_EQ(prefixes.size(), route_count);
  EXPECT_EQ(stage.router.route_count(), route_count);
}

TEST(Repair, EndlessNewPrefixesThatComeAndGoReuseIds) {
  for (const auto& [count, pause] : {std::pair{1000U, 200ms}, {300U, 1000ms}, {5000U, 30'000ms}}) {
    ScriptedRouter stage{customers(1)};
    std::uint32_t first = 0;
    for (; first < 100'000; first += count) {
      const ConnectionId line = stage.establish(0);
      stage.send(line, updates_from(1, count, first).bytes());
      ASSERT_EQ(stage.router.route_count(), count);
      stage.hang_up(line);
      stage.advance(pause);
    }
    EXPECT_LT(stage.router.rib().table().page_count() * page_size, first / 4) << count;
  }
}

}  // namespace
}  // namespace kestrel::sim::repair_test
