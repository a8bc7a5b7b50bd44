// Waiting rows must leave a crowded host the time for its deadlines (bugs 562 and 563).

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::crowded_waits_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;

constexpr std::uint16_t bound = 7;

Config with_hold_time() {
  Config config = CatalogStage::usual_config();
  config.neighbors[0].session.hold_time = 30s;
  return config;
}

struct CrowdedWaits : testing::Test, CatalogStage {
  CrowdedWaits() : CatalogStage{with_hold_time()} {}
};

// Each turn tries the latest lone changes again, which costs the same for any number of rows.
TEST(WaitingRows, AreNotEachLookedAtUntilANameIsAnswered) {
  const auto effort_at_rest = [](std::uint32_t rows) {
    CatalogStage net{with_hold_time()};
    net.third.reply = std::nullopt;
    EXPECT_TRUE(net.first.supply(bound, run_of(0, rows)));
    for (std::uint32_t row = 0; row < rows; ++row) {
      Attributes route = route_from(1);
      route.path.push_back(Asn{1000 + row});
      net.first.say(announcement(route, bound, these({row})));
    }
    net.advance(1s);
    const effort::Meter meter;
    net.advance(5s);
    EXPECT_TRUE(net.third.told.routes().empty());
    return meter.steps();
  };
  EXPECT_LT(effort_at_rest(1500), effort_at_rest(500) + 1000);
}

TEST_F(CrowdedWaits, TheBackupForALinkOfOursIsHeldForFourSecondsAtMost) {
  ASSERT_TRUE(first.supply(bound, run_of(0, 1)) && second.supply(bound, run_of(0, 1)));
  Attributes backup = route_from(2);
  backup.path.push_back(Asn{1});
  first.say(announcement(route_from(1), bound));
  second.say(announcement(backup, bound));
  advance(1s);
  stage.hang_up(first.line);
  const auto next_as_after = [&](Duration time) {
    for (const Instant end = stage.now + time; stage.now < end; stage.advance(100ms))
      second.say(wait_record(0));
    third.listen();
    return third.told.routes().at(numbered(0)).path.at(1);
  };
  EXPECT_EQ(next_as_after(2500ms), Asn{1});
  EXPECT_EQ(next_as_after(2s), Asn{2});
}

}  // namespace
}  // namespace kestrel::sim::crowded_waits_test
