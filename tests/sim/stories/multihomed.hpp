#pragma once

#include <gmock/gmock.h>

#include "sim/exchange.hpp"

namespace kestrel::sim::multihomed {

inline constexpr auto prefix = "192.0.2.0/24";

// A shop buys transit from two providers that peer, and a reader buys it from one of them.
struct Multihomed : testing::Test {
  Multihomed() {
    net.peer(north, south);
    net.sell_transit(north, shop);
    net.sell_transit(south, shop);
    net.sell_transit(north, reader);
    net.originate(shop, prefix);
    net.settle();
  }

  SimulatedExchange net{Seed{7}, {.hold_time = Seconds{9}}};
  RouterIndex north = net.add_router(Asn{100});
  RouterIndex south = net.add_router(Asn{200});
  RouterIndex shop = net.add_router(Asn{300});
  RouterIndex reader = net.add_router(Asn{400});
};

}  // namespace kestrel::sim::multihomed
