#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <string>
#include <thread>
#include <vector>

namespace {

bool allocates() {
  return std::vector<std::string>(1000, std::string(100, 'x')).back().size() == 100;
}

TEST(ForkSafeAllocation, AChildCanAllocateThoughAnotherThreadWasAllocating) {
  const std::jthread busy{[](const std::stop_token& stop) {
    while (!stop.stop_requested()) allocates();
  }};
  for (int round = 0; round < 200; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(60);
      _exit(allocates() ? 0 : 1);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0) << "in round " << round;
  }
}

}  // namespace
