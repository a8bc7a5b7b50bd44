#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::late_reload_test {
namespace {

using namespace std::chrono_literals;

TEST(AReloadOnAStarvedRouter, WithdrawsARemovedPrefixWithinAFewTurns) {
  constexpr std::uint32_t count = 100'000;
  Config config = customers(1);
  config.neighbors[0].session.hold_time = 90s;
  for (std::uint32_t index = 0; index < count; ++index) {
    config.originated.push_back({.communities = {Community{index}},
                                 .prefixes = {{Address::ipv4((0x010000 + index) << 8), 24}}});
  }
  ScriptedRouter script{config};
  script.establish(0);
  const Neighbor& listener = *script.router.neighbors()[0];
  ASSERT_EQ(listener.advertised(), count);

  config.originated.pop_back();
  script.router.reconfigure(std::make_shared<const Config>(config), script.now);
  for (int turn = 0; turn < 6; ++turn) script.router.run(script.now += 500ms);
  EXPECT_EQ(listener.advertised(), count - 1);
}

}  // namespace
}  // namespace kestrel::sim::late_reload_test
