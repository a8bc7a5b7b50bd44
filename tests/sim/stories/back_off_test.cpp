#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::back_off_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;

// Only the shop dials, and it cannot know when the cause is gone. Half of promise 3's minute must
// be left for the routes to spread.
void expect_a_timely_return(const auto& spoil, const auto& mend) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedExchange net{Seed{seed}};
    const auto [provider, shop] = net.add_members(Asn{100}, Asn{300});
    net.sell_transit(provider, shop);
    net.originate(shop, prefix);
    net.edit(provider, shop).passive = true;
    net.expect_reset(provider, shop, 300s);
    spoil(net, provider, shop);
    net.advance(200s + net.world().dice.up_to(60s));
    ASSERT_FALSE(net.route(provider, prefix)) << seed;

    mend(net, provider, shop);
    net.advance(33s);

    EXPECT_TRUE(net.route(provider, prefix)) << seed;
  }
}

TEST(BackOff, AfterRefusedOpensLeavesTimeToConverge) {
  expect_a_timely_return([](SimulatedExchange& net, RouterIndex provider,
                            RouterIndex shop) { net.edit(provider, shop).local_as = Asn{999}; },
                         [](SimulatedExchange& net, RouterIndex provider, RouterIndex shop) {
                           net.edit(provider, shop).local_as.reset();
                         });
}

TEST(BackOff, AfterTooManyPrefixesLeavesTimeToConverge) {
  constexpr auto one_too_many = "198.51.100.0/24";
  expect_a_timely_return(
      [&](SimulatedExchange& net, RouterIndex provider, RouterIndex shop) {
        net.edit(provider, shop).max_prefixes = 1;
        net.originate(shop, one_too_many);
      },
      [&](SimulatedExchange& net, RouterIndex /*provider*/, RouterIndex shop) {
        net.withdraw(shop, one_too_many);
      });
}

}  // namespace
}  // namespace kestrel::sim::back_off_test
