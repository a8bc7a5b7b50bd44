#include <gmock/gmock.h>

#include "sim/exchange.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr auto prefix = "192.0.2.0/24";

// A shop buys transit from two providers that peer.
struct Multihomed : testing::Test {
  Multihomed() {
    net.peer(north, south);
    net.sell_transit(north, shop);
    net.sell_transit(south, shop);
    net.originate(shop, prefix);
    net.settle();
  }

  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  RouterIndex north = net.add_router(Asn{100});
  RouterIndex south = net.add_router(Asn{200});
  RouterIndex shop = net.add_router(Asn{300});
};

TEST_F(Multihomed, AfterASilentCutTheProviderFallsBackToItsPeer) {
  ASSERT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));

  net.cut_link(north, shop);
  net.advance(9s + 5s);

  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{200}, Asn{300}));
}

}  // namespace
}  // namespace kestrel::sim
