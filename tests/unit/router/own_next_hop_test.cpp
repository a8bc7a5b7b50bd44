#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::own_next_hop_test {
namespace {

// The resend has to wait for the walk that marks a newcomer's table, which takes several turns.
TEST(OwnNextHop, ALinkLocalAddressThatComesLateSendsEachRouteOnce) {
  constexpr std::uint32_t count = 10'000;
  ScriptedRouter stage{customers(3)};
  const ConnectionId source = stage.establish(0);
  stage.establish(1);
  for (std::uint32_t number = 0; number < count; ++number) {
    stage.announce(source, numbered_ipv6(number),
                   {.path = {Asn{1}, Asn{100'000 + number}},
                    .next_hop = Address::parse("2001:db8::1").value()});
  }
  Neighbor& listener = *stage.router.neighbors()[1];
  ASSERT_EQ(listener.history().sent.prefixes, count);

  const ConnectionId newcomer = stage.call(2);
  stage.router.received(newcomer, ScriptedRouter::greeting(stage.usual_open(2)).bytes(), stage.now);
  stage.router.run(stage.now);
  listener.session().established()->link.link_local = Address::parse("fe80::1").value();
  listener.update_profiles();
  stage.run();
  stage.advance(Seconds{1});

  EXPECT_EQ(listener.history().sent.prefixes, 2 * count);
}

}  // namespace
}  // namespace kestrel::sim::own_next_hop_test
