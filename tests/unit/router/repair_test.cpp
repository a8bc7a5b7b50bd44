#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t route_count = 20'000;

Config three_customers() {
  Config config{.asn = Asn{64500}, .id = RouterId{100}};
  for (const std::uint32_t number : {1, 2, 3}) {
    const SessionConfig session{.address = Address::ipv4(number),
                                .asn = Asn{number},
                                .relationship = Relationship::customer};
    config.neighbors.push_back(
        {.name = std::to_string(number), .session = session, .passive = true});
  }
  return config;
}

// One UPDATE for each route, each with a path of its own.
Buffer updates_from(std::uint32_t neighbor, std::uint32_t count) {
  Buffer messages;
  for (std::uint32_t route = 0; route < count; ++route) {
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
  ScriptedRouter stage{three_customers()};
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

}  // namespace
}  // namespace kestrel::sim
