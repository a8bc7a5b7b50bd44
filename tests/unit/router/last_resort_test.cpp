#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

// Returns the withdrawals of last resort, once the listener has every replacement.
std::uint64_t repair_too_slowly(bool listener_takes_groups) {
  constexpr std::uint32_t count = 30'000;
  ScriptedRouter script{customers(3)};
  const Open open = listener_takes_groups ? script.open_with_groups(2) : script.usual_open(2);
  const std::array lines{script.establish(0), script.establish(1), script.establish(2, open)};
  for (std::uint32_t index = 0; index < count; ++index) {
    const Prefix prefix{Family::ipv4, std::uint64_t{0x010000 + index} << 40, 0, 24};
    for (const std::uint32_t number : {1, 2}) {
      Attributes route;
      route.path = {Asn{number}, Asn{100'000 + index}};
      route.next_hop = Address::ipv4(number);
      script.announce(lines.at(number - 1), prefix, route);
    }
  }
  const Neighbor& listener = *script.router.neighbors()[2];
  EXPECT_EQ(listener.advertised(), count);

  // The router gets one turn in two seconds, and so misses the deadline.
  script.router.closed(lines[0], "cut", script.now);
  Buffer keepalive;
  encode_keepalive(keepalive);
  for (int turn = 0; turn < 100; ++turn) {
    script.now += Seconds{2};
    for (const ConnectionId id : {lines[1], lines[2]}) {
      script.line(id).last_arrival = script.now;
      script.router.received(id, keepalive.bytes(), false, script.now);
    }
    script.router.run(script.now);
  }

  EXPECT_EQ(listener.advertised(), count);
  EXPECT_TRUE(script.router.output().is_settled());
  return script.router.output().last_resort_withdrawals();
}

TEST(AWithdrawalOfLastResort, IsFollowedByTheReplacement) {
  EXPECT_GT(repair_too_slowly(false), 0);
}

TEST(AWithdrawalOfLastResort, IsNotNeededWithRouteGroups) { EXPECT_EQ(repair_too_slowly(true), 0); }

}  // namespace
}  // namespace kestrel::sim
