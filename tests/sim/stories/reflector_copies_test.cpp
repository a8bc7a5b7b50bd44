// Reflectors that each prefer another's copy of their client's route come to rest (bug 927).

#include <gmock/gmock.h>

#include "sim/exchange.hpp"

namespace kestrel::sim::reflector_copies_test {
namespace {

using namespace std::chrono_literals;

constexpr auto prefix = "192.0.2.0/24";

// The delay between the reflectors in ms, whether they are each other's clients, and whether there
// are catalogs.
using ReflectorCopies = testing::TestWithParam<std::tuple<int, bool, bool>>;

TEST_P(ReflectorCopies, OnlyOneOfTwoTakesTheOthers) {
  const auto [delay, are_clients, has_catalogs] = GetParam();
  SimulatedExchange net{Seed{7}, {.hold_time = 90s}};
  const auto [north, south, border, shop] = net.add_members(Asn{100}, Asn{100}, Asn{100}, Asn{300});
  net.sell_transit(border, shop);
  for (const RouterIndex reflector : {north, south}) {
    net.join(reflector, border);
    net.edit(reflector, border).reflector_client = true;
  }
  net.defaults.cable.delay = Milliseconds{delay};
  net.join(north, south);
  for (const auto& [one, other] : {std::pair{north, south}, std::pair{south, north}}) {
    net.edit(one, other).reflector_client = are_clients;
    net.edit(one, other).route_groups = has_catalogs;
    net.edit(one, other).imports = {{.preference = 350}};
  }
  net.settle();

  int changes = 0;
  net.witness().on_route_change = [&](RouterIndex router) {
    changes += router == north || router == south ? 1 : 0;
  };
  net.originate(shop, prefix);
  net.settle();
  net.witness().on_route_change = {};
  EXPECT_EQ(changes, 3);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ReflectorCopies,
                         testing::Combine(testing::Values(50, 300, 600), testing::Bool(),
                                          testing::Bool()));

}  // namespace
}  // namespace kestrel::sim::reflector_copies_test
