#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::partition_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;

// A far site's routers reach three cores through one gateway. The cores serve a reader.
struct PartitionedSite : testing::Test {
  static constexpr std::uint32_t far_routers = 24;
  static constexpr std::uint32_t prefixes_of_each = 300;

  PartitionedSite() {
    for (const RouterIndex core : cores) {
      net.sell_transit(gateway, core);
      net.sell_transit(core, reader);
      for (RouterIndex other = cores.front(); other < core; ++other) net.peer(core, other);
    }
    net.sell_transit(cores.front(), shop);
    for (std::uint32_t number = 0; number < far_routers * prefixes_of_each; ++number) {
      if (number % prefixes_of_each == 0) {
        site.push_back(net.add_router(Asn{1000 + number}));
        net.sell_transit(gateway, site.back());
      }
      const Prefix own{Address::ipv4(0x20000000 + (number << 8)), 24};
      net.node(site.back()).edit().originated[own] = {community(1, number)};
    }
    net.settle();
  }

  // The site's sessions end one by one, over twelve seconds. Returns how long a route that is born
  // meanwhile takes to the reader.
  Duration partition(Duration lag) {
    for (const RouterIndex core : cores) net.node(core).temper.lag = lag;
    Duration delay{};
    for (const RouterIndex far : site) {
      net.world().after(delay += 500ms, [this, far] {
        net.reset_link(gateway, far);
        net.cut_link(gateway, far);
      });
    }
    net.advance(3s);
    net.originate(shop, prefix);
    Duration wait{};
    for (; !net.route(reader, prefix) && wait < 20s; wait += 10ms) net.advance(10ms);
    return wait;
  }

  void heal() {
    net.settle();
    EXPECT_EQ(net.tally(gateway).sessions_lost, far_routers);
    for (const RouterIndex far : site) net.restore_link(gateway, far);
    net.settle();
    EXPECT_TRUE(net.route(reader, "32.0.0.0/24"));
  }

  SimulatedExchange net{Seed{3}, {.cable = {.delay = 1ms}}};
  RouterIndex gateway = net.add_router(Asn{200});
  std::array<RouterIndex, 3> cores = net.add_members(Asn{301}, Asn{302}, Asn{303});
  RouterIndex reader = net.add_router(Asn{400});
  RouterIndex shop = net.add_router(Asn{500});
  std::vector<RouterIndex> site;
};

TEST_F(PartitionedSite, DoesNotDelayANewRoute) {
  EXPECT_LT(partition(0ms), 100ms);
  heal();
}

TEST_F(PartitionedSite, DelaysItAtLateRoutersByNoMoreThanAFewTurns) {
  EXPECT_LT(partition(200ms), 1s);
  heal();
}

}  // namespace
}  // namespace kestrel::sim::partition_test
