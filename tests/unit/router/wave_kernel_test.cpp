#include <gmock/gmock.h>

#include "unit/router/featured_stage.hpp"

namespace kestrel::sim::wave_kernel_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;

struct WaveBeforeAKernel : testing::Test, FeaturedStage {};

TEST_F(WaveBeforeAKernel, IsDoneOnceTheKernelHasRefusedTheLastRoute) {
  advance(5s);
  first.say(marker_record(0));
  first.say(update_body({.path = {Asn{1}}, .next_hop = Address::ipv4(1)}, {numbered(0)}),
            MessageType::update);
  Exporter& exporter = stage.router.rib().exporter();
  const PrefixGroup route = group_of(stage.router.rib().table().prefixes.find(numbered(0)));

  exporter.set_standing(route, Standing::behind);
  first.say(marker_record(last_stage));
  advance(100ms);
  EXPECT_TRUE(exporter.order().told_busy(third.neighbor().slot()));

  exporter.set_standing(route, Standing::failing);
  stage.run();
  EXPECT_FALSE(exporter.order().told_busy(third.neighbor().slot()));
}

}  // namespace
}  // namespace kestrel::sim::wave_kernel_test
