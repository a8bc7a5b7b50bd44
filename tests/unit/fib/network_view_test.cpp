#include "core/fib/network_view.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

Address address(const char* text) { return Address::parse(text).value_or(Address{}); }

class View : public testing::Test {
 public:
  View() {
    for (const unsigned index : {1, 2}) set_link(index, true, true);
    view.add_address({address("10.0.1.1"), *Prefix::parse("10.0.1.0/24"), 1});
    add_route("10.0.1.0/24", {{}, 1});
    add_route("0.0.0.0/0", {address("10.0.2.2"), 2});
    add_route("fd00:1::/64", {{}, 1});
  }

  void set_link(unsigned index, bool up, bool carrier) {
    view.set_link({index, "eth" + std::to_string(index), up, carrier});
  }
  void add_route(const char* prefix, const Gateway& gateway, std::uint32_t metric = 0) {
    view.add_route({.prefix = *Prefix::parse(prefix), .metric = metric, .gateway = gateway});
  }
  std::string resolve(const char* next_hop, const char* link_local = "", unsigned link = 0) const {
    const auto gateway = view.resolve(address(next_hop), Address::parse(link_local),
                                      {address("fe80::9"), link, is_internal}, Defaults::used);
    return gateway ? to_string(gateway->address) + "%" + std::to_string(gateway->interface)
                   : "none";
  }

  bool is_internal = false;
  NetworkView view;
};

TEST_F(View, TheLongestMatchDecides) {
  EXPECT_EQ(resolve("10.0.1.7"), "10.0.1.7%1");
  EXPECT_EQ(resolve("172.16.0.1"), "10.0.2.2%2");
  EXPECT_EQ(resolve("fd00:2::1"), "none");
}

TEST_F(View, NoRouterHasOurOwnAddressOrASpecialOne) {
  add_route("::/0", {address("fe80::1"), 1});
  for (const char* hop : {"10.0.1.1", "127.0.0.2", "0.0.0.0", "224.0.0.1", "::ffff:10.0.1.7"}) {
    EXPECT_EQ(resolve(hop), "none") << hop;
  }
}

TEST_F(View, ASubnetWithoutCarrierIsNotReachedByTheDefaultRoute) {
  set_link(1, true, false);
  EXPECT_EQ(resolve("10.0.1.7"), "none");
  set_link(1, true, true);
  EXPECT_EQ(resolve("10.0.1.7"), "10.0.1.7%1");
}

TEST_F(View, AHigherMetricTakesOverFromADeadLink) {
  add_route("172.16.0.0/16", {address("10.0.2.2"), 2}, 20);
  add_route("172.16.0.0/16", {address("10.0.1.2"), 1}, 10);
  EXPECT_EQ(resolve("172.16.0.1"), "10.0.1.2%1");
  set_link(1, true, false);
  EXPECT_EQ(resolve("172.16.0.1"), "10.0.2.2%2");
}

TEST_F(View, ABlackholeResolvesNothing) {
  view.add_route({.prefix = *Prefix::parse("172.16.0.0/16"), .forwards = false});
  EXPECT_EQ(resolve("172.16.0.1"), "none");
}

TEST_F(View, RoutesGoWithTheirNexthopObjects) {
  view.set_nexthop(NexthopId{1}, {.gateway = {address("10.0.1.9"), 1}});
  view.set_nexthop(NexthopId{2}, {.members = {NexthopId{1}}});
  view.add_route({.prefix = *Prefix::parse("172.16.0.0/16"), .nexthop = NexthopId{2}});
  EXPECT_EQ(resolve("172.16.0.1"), "10.0.1.9%1");
  set_link(1, true, false);
  set_link(1, true, true);
  EXPECT_EQ(resolve("172.16.0.1"), "10.0.2.2%2");
}

TEST_F(View, ALinkLocalNextHopNeedsTheNeighborsLink) {
  EXPECT_EQ(resolve("fe80::7"), "none");
  EXPECT_EQ(resolve("fe80::7", "", 2), "fe80::7%2");
  EXPECT_EQ(resolve("::", "fe80::7", 2), "fe80::7%2");
  EXPECT_EQ(resolve("fd00:1::7", "fe80::7", 1), "fd00:1::7%1");
}

TEST_F(View, AnInternalNeighborsLinkLocalNextHopMayBeAnothers) {
  is_internal = true;
  EXPECT_EQ(resolve("fd00:2::7", "fe80::7", 1), "none");
  EXPECT_EQ(resolve("fd00:2::7", "fe80::9", 1), "fe80::9%1");
  add_route("fd00:2::/64", {address("fd00:1::2"), 1});
  EXPECT_EQ(resolve("fd00:2::7", "fe80::7", 1), "fd00:1::2%1");
}

TEST_F(View, AnExternalNeighborsLinkLocalNextHopYieldsOnlyToARouteOnItsLink) {
  add_route("fd00:2::/64", {address("fd00:1::2"), 1});
  EXPECT_EQ(resolve("fd00:2::7", "fe80::7", 1), "fd00:1::2%1");
  EXPECT_EQ(resolve("fd00:2::7", "fe80::7", 2), "fe80::7%2");
}

TEST_F(View, AnotherDaemonsMultipathTableAsksForFewQuestions) {
  const auto add = [&](const Prefix& prefix, const char* gateway, unsigned link) {
    view.add_route({.prefix = prefix, .gateway = {address(gateway), link}});
  };
  for (unsigned index = 0; index < 5000; ++index) {
    const Prefix prefix = *Prefix::parse("2a00:" + std::to_string(index) + "::/32");
    add(prefix, "fe80::1", 1);
    add(prefix, "fe80::2", 2);
  }
  const Prefix contested = *Prefix::parse("fd00:1::/64");
  add(contested, "fe80::2", 2);
  EXPECT_THAT(view.contested_prefixes(), testing::ElementsAre(contested));
  set_link(2, true, false);
  EXPECT_LE(view.contested_prefixes().size(), 2048);
}

}  // namespace
}  // namespace kestrel
