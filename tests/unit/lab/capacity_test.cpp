#include "lab/routers/capacity.hpp"

#include <gmock/gmock.h>

namespace kestrel::lab {
namespace {

TEST(Capacity, AHostThatIsTooSmallIsNamedWithWhatItLacks) {
  using testing::StartsWith;
  EXPECT_THAT(overload_warnings({150, 3 << 20}, 2, 3 << 20), testing::IsEmpty());
  EXPECT_THAT(overload_warnings({151, 4 << 20}, 2, 3 << 20),
              testing::ElementsAre(
                  StartsWith("151 daemons need 3 cores, and the lab has 2."),
                  StartsWith("151 daemons with this table usually take 4 MiB, and 3 MiB are")));
}

}  // namespace
}  // namespace kestrel::lab
