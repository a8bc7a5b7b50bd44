#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::paths_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

// A router whose two internal neighbors each have a provider for the prefix. Whenever it has
// settled, the monitor compares its kernel's gateways with the reference's.
struct TwoExits : testing::Test {
  TwoExits() {
    for (const auto& [border, provider] : {std::pair{east, north}, {west, south}}) {
      net.join(core, border);
      net.sell_transit(provider, border);
      net.originate(provider, prefix);
    }
    net.join(east, west);
    net.sell_transit(core, reader);
    net.node(core).temper.kernel_time = 1ms;
    set_costs(20, 10);
    net.settle();
  }

  void set_costs(std::uint32_t to_east, std::uint32_t to_west) {
    net.node(core).edit().host.costs = {{net.node(east).blueprint().self.address, to_east},
                                        {net.node(west).blueprint().self.address, to_west}};
  }

  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex core = net.add_router(Asn{100});
  RouterIndex east = net.add_router(Asn{100});
  RouterIndex west = net.add_router(Asn{100});
  RouterIndex north = net.add_router(Asn{200});
  RouterIndex south = net.add_router(Asn{300});
  RouterIndex reader = net.add_router(Asn{400});
};

TEST_F(TwoExits, TheNearestIsTakenAsCostsChangeAndNothingIsWithdrawn) {
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  const auto withdrawn = net.tally(core).withdrawn;
  set_costs(20, 30);
  net.settle();
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}));
  set_costs(31, 30);
  net.settle();
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  EXPECT_EQ(net.tally(core).withdrawn, withdrawn);
}

TEST_F(TwoExits, ACostThatMovesNoRouteIsNotHeardOf) {
  const auto announced = net.tally(core).announced;
  set_costs(25, 15);
  net.settle();
  EXPECT_EQ(net.tally(core).announced, announced);
}

TEST_F(TwoExits, AnExitThatHasJustBecomeFartherNoLongerStandsInForTheBest) {
  net.node(core).edit().multipath = 2;
  net.settle();
  net.node(core).stall_kernel(3s);
  set_costs(10, 10);  // the east wins the tie, and the kernel has only the west
  net.advance(1s);
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}));

  set_costs(10, 20);
  net.edit(core, reader).exports = {{.add_community = community(1, 1)}};
  net.settle();
}

TEST_F(TwoExits, AnyMixOfCostsWidthsAndCutsEndsRight) {
  Dice dice{Seed{1}};
  for (int round = 0; round < 60; ++round) {
    const RouterIndex border = dice.one_in(2) ? east : west;
    if (dice.one_in(4)) net.cut_link(core, border);
    if (dice.one_in(4)) net.node(core).stall_kernel(300ms);
    net.advance(Milliseconds{dice.below(2000)});
    set_costs(dice.between(1, 2), dice.between(1, 2));
    net.node(core).edit().multipath = dice.between(1, 2);
    net.advance(Milliseconds{dice.below(2000)});
    net.restore_link(core, border);
    net.settle();
    ASSERT_TRUE(net.route(reader, prefix));
  }
}

}  // namespace
}  // namespace kestrel::sim::paths_test
