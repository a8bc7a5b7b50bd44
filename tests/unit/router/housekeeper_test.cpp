#include <gtest/gtest.h>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim::housekeeper_test {
namespace {

using namespace std::chrono_literals;

// A provider has just withdrawn the only routes, and nothing else will happen.
struct Housekeeping : testing::Test {
  Housekeeping() {
    busy.announce(BusyRouter::preferred, 0, 10, 10);
    busy.finish();
    busy.withdraw(BusyRouter::preferred, 0, 10);
    busy.finish();
  }
  static Config without_hold_timers() {
    Config config = BusyRouter::usual_config();
    for (NeighborConfig& neighbor : config.neighbors) neighbor.session.hold_time = 0s;
    return config;
  }
  void rest(Duration span) {
    busy.stage.run();
    busy.stage.advance(span);
  }

  BusyRouter busy{without_hold_timers()};
  Rib& rib = busy.stage.router.rib();
};

TEST_F(Housekeeping, RowsThatASweepHadYetToVisitAreFreedLater) {
  busy.stage.now += 11s;
  rib.set_state(busy.stage.router.neighbors().front()->slot(), SourceState::doubted);
  rib.housekeeper().run(busy.stage.now, 1000, true);
  ASSERT_NE(rib.table().rows.count(), 0);

  rest(1min);

  EXPECT_EQ(rib.table().rows.count(), 0);
}

TEST_F(Housekeeping, IdsThatAnObserverHeldAreFreedLater) {
  struct Holder : TableObserver {
    [[nodiscard]] PrefixMask ids_in_use(PageId /*page*/) const override { return ~PrefixMask{0}; }
  } stalled_kernel;
  rib.add_observer(stalled_kernel);
  rest(1min);
  const std::size_t held = rib.table().prefixes.size();
  rib.remove_observer(stalled_kernel);

  rest(1min);

  EXPECT_EQ(rib.table().prefixes.size(), held - 10);
}

}  // namespace
}  // namespace kestrel::sim::housekeeper_test
