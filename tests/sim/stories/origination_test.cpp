#include <random>

#include "sim/stories/configured_routers.hpp"

namespace kestrel::sim::origination_test {
namespace {

using namespace std::chrono_literals;

constexpr auto service = "192.0.2.53/32";
Prefix prefix_of(std::string_view text) { return Prefix::parse(text).value(); }

// Two sites offer one address through a provider, which prefers the first.
struct Anycast : testing::Test {
  Anycast() {
    net.sell_transit(provider, near);
    net.sell_transit(provider, far);
    net.start();
    host.set_link({.index = 1, .name = "eth0", .up = true, .carrier = true});
    net[near].follow_host(host);
  }
  Asn serving() { return net.route(provider, service).value().path.back(); }
  void host_changed() {
    net[near].follow_host(host);
    net.advance(1s);
  }

  NetworkView host;
  ConfiguredRouters net;
  unsigned provider = net.add(100);
  unsigned near = net.add(200);
  unsigned far = net.add(300, fmt::format("originate = '{}'", service));
};

TEST_F(Anycast, ARouteStaysWhileItsLeaseIsRenewedAndGoesWhenItEnds) {
  for (int renewal = 0; renewal < 5; ++renewal) {
    net[near].live_routes().announce(prefix_of(service), {}, net.now() + 3s);
    net.advance(2900ms);
    ASSERT_EQ(serving(), Asn{200});
  }
  EXPECT_EQ(net[near].change_count(), 2);  // the other site's route, and then its own

  net.advance(200ms);

  EXPECT_EQ(serving(), Asn{300});
}

TEST_F(Anycast, ARouterCutOffFromItsCoreStopsAnnouncing) {
  const OtherRoute to_core{.prefix = prefix_of("10.255.0.1/32"), .gateway = {.interface = 1}};
  net.reload(near, "[[originate]]\nprefixes = '192.0.2.53/32'\nwhile_host_has = '10.255.0.1'");
  EXPECT_EQ(serving(), Asn{300});
  host.add_route(to_core);
  host_changed();
  EXPECT_EQ(serving(), Asn{200});

  host.set_link({.index = 1, .name = "eth0", .up = true, .carrier = false});
  host_changed();

  EXPECT_EQ(serving(), Asn{300});
}

// The list wins over an announcement, and that over the host. Each has a community of its own.
TEST_F(Anycast, AnyOrderOfReloadsAnnouncementsAndHostChangesLeavesTheRightRoute) {
  std::mt19937 dice{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): a story replays
  const LinkAddress address{prefix_of(service).address(), prefix_of(service), 1};
  std::array<bool, 4> state{};
  const auto& [is_listed, is_conditional, is_announced, has_address] = state;
  for (int round = 0; round < 200; ++round) {
    for (bool& each : state) each = each != (dice() % 3 == 0);
    has_address ? host.add_address(address) : host.remove_address(address);
    net[near].follow_host(host);
    LiveRoutes& live = net[near].live_routes();
    is_announced ? live.announce(address.subnet, {.communities = {Community{2}}}, never)
                 : live.withdraw(address.subnet);
    net.reload(near,
               fmt::format("{}\n{}", is_listed ? "originate = '192.0.2.53/32 0:1'" : "",
                           is_conditional ? "[[originate]]\nprefixes = '192.0.2.53/32 0:3'" : ""));

    std::vector<Community> expected;
    if (is_conditional && has_address) expected = {Community{3}};
    if (is_announced) expected = {Community{2}};
    if (is_listed) expected = {Community{1}};
    ASSERT_EQ(net.route(provider, service).value().communities, expected) << round;
    ASSERT_EQ(net[near].originator().is_listed(address.subnet), is_listed) << round;
  }
}

}  // namespace
}  // namespace kestrel::sim::origination_test
