#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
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
    stage.router.received(backup, repeats.bytes(), true, stage.now);
    stage.router.run(stage.now);
    stage.now += 1s;
  }

  EXPECT_EQ(sink.history().sent.prefixes - sent_before, route_count);
  EXPECT_EQ(sink.advertised(), route_count);
}

TEST(Repair, WithdrawsADeadRouteThatHasOutlastedOneHoldWhenTheNextBegins) {
  ScriptedRouter stage{customers(5)};
  std::array<ConnectionId, 5> lines{};
  for (std::size_t neighbor = 0; neighbor < lines.size(); ++neighbor)
    lines[neighbor] = stage.establish(neighbor);
  for (const std::uint32_t source : {1, 2, 3}) {
    stage.send(lines[source - 1], updates_from(source, 1).bytes());
  }
  const Neighbor& slow = *stage.router.neighbors()[3];
  const Neighbor& quick = *stage.router.neighbors()[4];
  stage.make_room(lines[3], 0);
  stage.send(lines[2], updates_from(3, 1, 1000).bytes());  // another prefix, which blocks the line

  stage.hang_up(lines[0]);
  stage.advance(1s);
  stage.hang_up(lines[1]);
  stage.make_room(lines[3], 1 << 20);
  EXPECT_EQ(slow.advertised(), 1);
  EXPECT_EQ(quick.advertised(), 2);

  stage.advance(1s);
  EXPECT_EQ(slow.advertised(), 2);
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
  stage.router.rib().exporter.pacer().note_lag(500ms, stage.now);

  const Instant lost = stage.now;
  stage.router.closed(primary, "cut", stage.now);
  for (Instant due = stage.router.run(stage.now); sent.prefixes == sent_before;) {
    stage.now = due + lateness;
    due = stage.router.run(stage.now);
  }
  return stage.now - lost;
}

TEST(Repair, HoldsLongOnlyWhileTheRouterStillRunsLate) {
  EXPECT_LE(wait_for_backup(1ms), 150ms);
  EXPECT_GE(wait_for_backup(20ms), 900ms);
}

// Loses 300 more routes with a backup each half second. Returns how many a bystander then holds.
std::size_t held_after_a_storm(Duration lag, Duration calm) {
  constexpr std::uint32_t waves = 6;
  constexpr std::uint32_t wave_size = 300;
  ScriptedRouter stage{customers(3)};
  const ConnectionId primary = stage.establish(0);
  stage.send(primary, updates_from(1, waves * wave_size).bytes());
  stage.send(stage.establish(1), updates_from(2, waves * wave_size).bytes());
  stage.establish(2);
  const auto pass = [&](Duration span) {
    for (const Instant end = stage.now + span; stage.now < end; stage.now += 20ms) {
      stage.router.rib().exporter.pacer().note_lag(lag, stage.now);
      stage.router.run(stage.now);
    }
  };
  for (std::uint32_t route = 0; route < waves * wave_size; ++route) {
    Buffer nlri;
    encode(Prefix{Address::ipv4(0x0a000000 + (route << 8)), 24}, nlri);
    Buffer message;
    encode_withdrawals({Family::ipv4, nlri.bytes()}, message);
    stage.router.received(primary, message.bytes(), false, stage.now);
    if (route % wave_size == wave_size - 1) pass(500ms);
  }
  pass(calm);
  return stage.router.neighbors()[2]->advertised();
}

TEST(Repair, OnlyASwampedRouterWithdrawsRoutesThatHaveABackupAndOnlyForTheStorm) {
  EXPECT_EQ(held_after_a_storm(1ms, 0s), 1800);
  EXPECT_LE(held_after_a_storm(200ms, 0s), 1200);
  EXPECT_EQ(held_after_a_storm(200ms, 1500ms), 1800);
}

// Freeing ids is slow, and would take its time out of the repair.
TEST(Repair, KeepsTheIdsOfLostPrefixesUntilOthersNeedThem) {
  ScriptedRouter stage{customers(2)};
  const PrefixIndex& prefixes = stage.router.rib().table.prefixes;
  const ConnectionId first = stage.establish(0);
  stage.send(first, updates_from(1, route_count).bytes());
  stage.advance(3s);
  stage.hang_up(first);
  stage.advance(20s);
  EXPECT_EQ(prefixes.size(), route_count);

  stage.send(stage.establish(1), updates_from(2, route_count, route_count).bytes());
  stage.advance(3s);
  EXPECT_EQ(prefixes.size(), route_count);
  EXPECT_EQ(stage.router.rib().installer.installed_count(), route_count);
}

TEST(Repair, EndlessNewPrefixesThatComeAndGoReuseIds) {
  for (const auto& [count, pause] : {std::pair{1000U, 200ms}, {300U, 1000ms}, {5000U, 30'000ms}}) {
    ScriptedRouter stage{customers(1)};
    std::uint32_t first = 0;
    for (; first < 100'000; first += count) {
      const ConnectionId line = stage.establish(0);
      stage.send(line, updates_from(1, count, first).bytes());
      ASSERT_EQ(stage.router.rib().installer.installed_count(), count);
      stage.hang_up(line);
      stage.advance(pause);
    }
    EXPECT_LT(stage.router.rib().table.page_count() * page_size, first / 4) << count;
  }
}

}  // namespace
}  // namespace kestrel::sim
