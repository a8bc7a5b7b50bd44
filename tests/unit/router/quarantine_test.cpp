// After a neighbor has passed its limit, its routes wait until a whole table has kept within it.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::quarantine_test {
namespace {

using namespace std::chrono_literals;

struct AfterALimit : testing::Test {
  static constexpr std::uint32_t limit = 100;

  static Config limited() {
    Config config = CatalogStage::usual_config();
    config.neighbors[0].max_prefixes = limit;
    return config;
  }

  AfterALimit() {
    announce(limit + 1);
    EXPECT_TRUE(stage.line(line).is_closed);
    reconnect();
  }

  void reconnect() {
    stage.hang_up(line);
    stage.advance(90s);
    line = stage.establish(0);
    announced = 0;
  }
  void announce(std::uint32_t count) {
    while (count-- > 0) stage.announce(line, numbered(announced++), route_from(1));
  }
  void end_table(Family family) {
    Buffer message;
    encode_end_of_rib(family, message);
    stage.send(line, message.bytes());
  }

  ScriptedRouter stage{limited()};
  ConnectionId line = stage.establish(0);
  std::uint32_t announced = 0;
};

TEST_F(AfterALimit, TheLastEndOfRibEndsTheWaitForGood) {
  announce(limit);
  end_table(Family::ipv4);
  EXPECT_EQ(stage.router.route_count(), 0);
  EXPECT_FALSE(stage.router.is_settled());
  end_table(Family::ipv6);
  EXPECT_EQ(stage.router.route_count(), limit);

  reconnect();
  announce(1);
  EXPECT_EQ(stage.router.route_count(), 1);
}

TEST_F(AfterALimit, SoDoesAPauseButNotOneBeforeTheFirstRoute) {
  stage.advance(60s);
  announce(10);
  stage.advance(29s);
  EXPECT_EQ(stage.router.route_count(), 0);
  stage.advance(1s);
  EXPECT_EQ(stage.router.route_count(), 10);
}

TEST_F(AfterALimit, ASteadyTableWaitsUntilThirtySecondsAfterItsLastRoute) {
  for (int second = 0; second < 90; ++second) {
    announce(1);
    ASSERT_EQ(stage.router.route_count(), 0) << second;
    stage.advance(1s);
  }
  stage.advance(29s);
  EXPECT_EQ(stage.router.route_count(), 90);
}

TEST_F(AfterALimit, ANewLimitEndsTheWait) {
  announce(10);
  Config config = limited();
  config.neighbors[0].max_prefixes = 2 * limit;
  stage.router.reconfigure(std::make_shared<const Config>(config), stage.now);
  stage.run();
  EXPECT_EQ(stage.router.route_count(), 10);
}

}  // namespace
}  // namespace kestrel::sim::quarantine_test
