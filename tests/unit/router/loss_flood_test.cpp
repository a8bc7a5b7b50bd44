// Which LOSS records are passed on: see docs/catalogs.md.

#include "unit/router/featured_stage.hpp"

namespace kestrel::sim::loss_flood_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;

struct Flood : testing::Test, FeaturedStage {
  static std::size_t read_by(PlayedNeighbor& neighbor) {
    neighbor.listen();
    return neighbor.records_read[Kind::loss];
  }
};

TEST_F(Flood, ALossGoesOnceToEveryOtherNeighbor) {
  first.say(loss_record(7, 50, 60, 9));
  advance(5s);
  second.say(loss_record(7, 50, 60, 8));
  EXPECT_EQ(read_by(first), 0);
  EXPECT_EQ(read_by(second), 1);
  ASSERT_EQ(read_by(third), 1);
  const auto [id, reporter, lost, hops] = third.extensions_read[0].loss;
  EXPECT_EQ(std::tuple(id, reporter, lost, hops), std::tuple(7, 50, 60, 8));
}

TEST_F(Flood, TheFlagOfAnotherProviderIsKeptAndIsNoHop) {
  first.say(loss_record(7, 50, 60, 0x80));
  first.say(loss_record(8, 50, 61, 0x81));
  advance(1s);
  ASSERT_EQ(read_by(third), 1);
  EXPECT_EQ(third.extensions_read[0].loss.hops, 0x80);
}

TEST_F(Flood, OneWithoutHopsGoesNoFurther) {
  first.say(loss_record(7, 50, 60, 0));
  EXPECT_EQ(read_by(third), 0);
}

TEST_F(Flood, ReportsOfOneNetworkWithinASecondAreOne) {
  first.say(loss_record(1, 50, 60));
  second.say(loss_record(2, 51, 60));
  EXPECT_EQ(read_by(third), 1);
  advance(1s);
  second.say(loss_record(3, 51, 60));
  EXPECT_EQ(read_by(third), 2);
}

TEST_F(Flood, AnyNumberCostsOneRecordASecondAndNoSession) {
  for (std::uint32_t id = 0; id < 100'000; advance(100ms)) {
    Body records;
    for (int count = 0; count < 1000; ++count, ++id) append(records, loss_record(id, id, id));
    first.say(records);
  }
  EXPECT_EQ(read_by(third), 3 + 9);
  for (const PlayedNeighbor* one : {&first, &second, &third})
    EXPECT_TRUE(one->neighbor().is_established());
}

TEST(FloodWithoutTheFeature, PassesANeighborBy) {
  ScriptedRouter stage{CatalogStage::usual_config()};
  Library library;
  PlayedNeighbor reporter{stage, library, 0, stage.open_with_features(0)};
  PlayedNeighbor older{stage, library, 1};
  reporter.say(loss_record(1, 50, 60));
  EXPECT_EQ(Flood::read_by(older), 0);
}

}  // namespace
}  // namespace kestrel::sim::loss_flood_test
