#include "shell/bfd/rival_lookout.hpp"

#include <gtest/gtest.h>

namespace kestrel::bfd {
namespace {

using namespace std::chrono_literals;

TEST(ARivalLookout, WaitsAThousandTimesAsLongAsItsLastLookTook) {
  int looks = 0;
  const auto look_for_20_ms = [&] {
    for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 50; std::clock() < end;) {
    }
    return ++looks > 1;
  };
  RivalLookout lookout;
  const Instant start = Instant{} + 1h;
  for (Instant now = start; now < start + 20s; now += 2s) {
    EXPECT_FALSE(lookout.sees_rival(now, look_for_20_ms));
  }
  EXPECT_EQ(looks, 1);
  EXPECT_TRUE(lookout.sees_rival(start + 1h, look_for_20_ms));
}

}  // namespace
}  // namespace kestrel::bfd
