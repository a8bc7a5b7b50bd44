#include "shell/kestreld/overload.hpp"

#include <gmock/gmock.h>

namespace kestrel::overload_test {
namespace {

using namespace std::chrono_literals;

struct HostOverload : testing::Test {
  // Returns whether the host is overloaded after a turn that took so long to get its core.
  bool after_waiting(Duration wait) {
    overload.sample(waited += wait, now += wait + 50ms);
    return overload.holds_at(now);
  }

  bool is_among_many = true;
  int counts = 0;
  Overload overload{[this] {
    ++counts;
    return is_among_many;
  }};
  Duration waited{};
  Instant now{1h};
};

TEST_F(HostOverload, ManyDaemonsThatGetTheirCoresSoonAreNone) {
  for (int turn = 0; turn < 100; ++turn) EXPECT_FALSE(after_waiting(20ms));
  EXPECT_EQ(counts, 0);
}

TEST_F(HostOverload, NorIsAWaitForOtherPrograms) {
  is_among_many = false;
  for (int turn = 0; turn < 40; ++turn) EXPECT_FALSE(after_waiting(200ms));
  EXPECT_LE(counts, 10);
}

TEST_F(HostOverload, ItIsSeenSoonAfterTheOthersHaveStarted) {
  is_among_many = false;
  after_waiting(200ms);
  is_among_many = true;
  EXPECT_TRUE(after_waiting(1s));
}

TEST_F(HostOverload, ARepairDoesNotBeginWithAnotherCount) {
  after_waiting(200ms);
  now += 60s;
  EXPECT_FALSE(after_waiting(20ms));
  EXPECT_TRUE(after_waiting(200ms));
  EXPECT_EQ(counts, 1);
}

TEST_F(HostOverload, AHostThatHasEmptiedIsSeenWithinTenMinutes) {
  after_waiting(200ms);
  is_among_many = false;
  now += 10min;
  EXPECT_FALSE(after_waiting(200ms));
}

TEST_F(HostOverload, ItLastsAsLongAsAWaveMay) {
  EXPECT_TRUE(after_waiting(200ms));
  EXPECT_TRUE(overload.holds_at(now + 44s));
  EXPECT_FALSE(overload.holds_at(now + 45s));
}

}  // namespace
}  // namespace kestrel::overload_test
