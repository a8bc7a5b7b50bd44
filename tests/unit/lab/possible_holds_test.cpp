#include "lab/run/stopwatch.hpp"
#include "unit/lab/fixtures.hpp"

namespace kestrel::lab::possible_holds_test {
namespace {

bool may_be_a_hold(const std::string& events, std::size_t suspect_links = 0) {
  const Scenario scenario = parse_scenario(small_exchange(events));
  return !possible_holds(after_all_events(scenario), {{shop, 1, 2, suspect_links}}).empty();
}

TEST(PossibleHolds, PendingWorkIsNoneBehindASlowOrLossyLink) {
  EXPECT_FALSE(may_be_a_hold("0 slow north1 farm 100\n"));
  EXPECT_FALSE(may_be_a_hold("0 lossy north1 farm 5\n"));
  EXPECT_TRUE(may_be_a_hold("0 lossy north1 farm 5\n1 lossy north1 farm 0\n"));
}

TEST(PossibleHolds, PendingWorkIsNoneWhileAWorkingLinkIsSuspect) {
  EXPECT_FALSE(may_be_a_hold("", 1));
  EXPECT_TRUE(may_be_a_hold("0 cut-link south shop\n", 1));
}

}  // namespace
}  // namespace kestrel::lab::possible_holds_test
