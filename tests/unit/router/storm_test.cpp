#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

// One neighbor flaps 300 routes ten times a second. Two others offer one more prefix, which a
// bystander is told of.
class Storm : public testing::Test {
 protected:
  static constexpr std::uint32_t flapping_routes = 300;
  static constexpr std::uint32_t watched = 1U << 14;

  static Buffer nlri_of(std::uint32_t route) {
    Buffer nlri;
    encode(Prefix{Address::ipv4(0x0a000000 + (route << 8)), 24}, nlri);
    return nlri;
  }

  void announce(std::uint32_t neighbor, std::uint32_t route, Attributes attributes = {}) {
    attributes.path = {Asn{neighbor + 1}, Asn{100'000 + route}};
    attributes.next_hop = Address::ipv4(neighbor + 1);
    UpdateTemplate update;
    update.set(attributes, Family::ipv4, true);
    Buffer message;
    update.write(nlri_of(route).bytes(), classic_message_limit, message);
    stage.router.received(lines.at(neighbor), message.bytes(), false, stage.now);
  }

  void withdraw(std::uint32_t neighbor, std::uint32_t route) {
    Buffer message;
    encode_withdrawals({Family::ipv4, nlri_of(route).bytes()}, message);
    stage.router.received(lines.at(neighbor), message.bytes(), false, stage.now);
  }

  void rage(Duration span, Duration lag) {
    Pacer& pacer = stage.router.rib().exporter.pacer();
    for (const Instant end = stage.now + span; stage.now < end; stage.now += 10ms) {
      if (turns_++ % 10 == 0) {
        for (std::uint32_t route = 0; route < flapping_routes; ++route) announce(flapper, route);
        for (std::uint32_t route = 0; route < flapping_routes; ++route) withdraw(flapper, route);
      }
      pacer.note_lag(lag, stage.now);
      while (stage.router.run(stage.now) <= stage.now) continue;
    }
  }

  // Each announcement or withdrawal counts. The flapping routes never last until a turn.
  [[nodiscard]] std::uint64_t told() const { return bystander().history().sent.prefixes; }
  [[nodiscard]] const Neighbor& bystander() const { return *stage.router.neighbors()[3]; }
  [[nodiscard]] bool bystander_has_the_dead_route(std::uint64_t told_before) const {
    return bystander().advertised() == 1 && told() == told_before;
  }

  static constexpr std::uint32_t primary = 0;
  static constexpr std::uint32_t backup = 1;
  static constexpr std::uint32_t flapper = 2;
  ScriptedRouter stage{customers(4)};
  std::array<ConnectionId, 4> lines{};

  void SetUp() override {
    for (std::size_t at = 0; at < lines.size(); ++at) lines.at(at) = stage.establish(at);
    announce(primary, watched);
    announce(backup, watched);
    stage.run();
    ASSERT_EQ(bystander().advertised(), 1);
  }

 private:
  unsigned turns_ = 0;
};

TEST_F(Storm, ALostRouteIsWithdrawnAtOnceAndItsBackupWaitsFiveSecondsAtMost) {
  rage(2s, 200ms);
  withdraw(primary, watched);
  rage(20ms, 200ms);
  EXPECT_EQ(bystander().advertised(), 0);
  rage(5s, 200ms);
  EXPECT_EQ(bystander().advertised(), 1);
}

TEST_F(Storm, ARouteLostInALullDoesNotWaitBehindLongerHolds) {
  rage(2s, 200ms);
  announce(flapper, watched + 1);  // begins a long hold
  withdraw(flapper, watched + 1);
  rage(20ms, 200ms);
  for (int probe = 0; probe < 3; ++probe) {
    stage.router.rib().exporter.pacer().note_lag(0ms, stage.now += 25ms);
  }
  const std::uint64_t before = told();
  withdraw(primary, watched);
  rage(1500ms, 200ms);
  EXPECT_FALSE(bystander_has_the_dead_route(before));
}

TEST_F(Storm, ARouteLostAfterAChangeThatNeighborsCannotSeeDoesNotStay) {
  rage(2s, 200ms);
  announce(primary, watched, {.med = 7});
  rage(100ms, 200ms);
  const std::uint64_t before = told();
  withdraw(primary, watched);
  rage(1500ms, 200ms);
  EXPECT_FALSE(bystander_has_the_dead_route(before));
}

struct DistantStorm : Storm {
  DistantStorm() { stage.round_trip = 150ms; }
};

TEST_F(DistantStorm, AFarNeighborDoesNotMakeAPromptRouterWithdrawWhatHasABackup) {
  rage(4s, 0ms);
  withdraw(primary, watched);
  rage(1s, 0ms);
  EXPECT_EQ(bystander().advertised(), 1);
}

}  // namespace
}  // namespace kestrel::sim
