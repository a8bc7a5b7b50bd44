#include "shell/kestreld/packing.hpp"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "shell/io/scheduling.hpp"

namespace kestrel::packing_test {
namespace {

enum class Others : bool { on_our_core, on_all_cores };

// What a daemon is told at its start, on one core and beside so many others.
std::vector<bool> news_beside(int others, Others where = Others::on_our_core) {
  const ThreadTraits before = ThreadTraits::of_this_thread();
  ThreadTraits on_one_core = before;
  CPU_ZERO(&on_one_core.processors);
  CPU_SET(sched_getcpu(), &on_one_core.processors);
  if (where == Others::on_our_core) on_one_core.apply_to_this_thread();
  std::vector<pid_t> children;
  while (std::ssize(children) < others) {
    const pid_t child = fork();
    if (child < 0) break;
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      while (true) pause();
    }
    children.push_back(child);
  }
  on_one_core.apply_to_this_thread();
  std::vector<bool> news;
  EventLoop loop;
  const Packing packing{loop, [&](bool is_packed) { news.push_back(is_packed); }};
  loop.run_once(Clock::now());
  for (const pid_t child : children) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  before.apply_to_this_thread();
  return news;
}

// Its own name keeps other runs of this program out of the count.
TEST(Packing, BeginsWithOneDaemonTooMany) {
  prctl(PR_SET_NAME, std::to_string(getpid()).c_str());
  EXPECT_THAT(news_beside(Packing::most_daemons_on_a_core - 1), testing::IsEmpty());
  EXPECT_THAT(news_beside(Packing::most_daemons_on_a_core), testing::ElementsAre(true));
}

TEST(Packing, CountsOnlyOurCoresShareOfADaemonThatMayRunOnOthers) {
  const ThreadTraits traits = ThreadTraits::of_this_thread();
  if (CPU_COUNT(&traits.processors) == 1) GTEST_SKIP() << "it needs two cores";
  prctl(PR_SET_NAME, std::to_string(getpid()).c_str());
  EXPECT_THAT(news_beside(Packing::most_daemons_on_a_core, Others::on_all_cores),
              testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::packing_test
