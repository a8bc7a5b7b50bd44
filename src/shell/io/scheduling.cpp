#include "shell/io/scheduling.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>

namespace kestrel {
namespace {

void ask_for(std::uint32_t policy, std::chrono::nanoseconds slice) {
  const int current = sched_getscheduler(0);
  if (current != SCHED_OTHER && current != SCHED_BATCH) return;
  const SchedulingAttributes attributes{
      .policy = policy, .nice = getpriority(PRIO_PROCESS, 0), .runtime_ns = slice.count()};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void ask_for_prompt_wakeups() { ask_for(SCHED_OTHER, std::chrono::microseconds{100}); }

void allow_late_wakeups(std::chrono::nanoseconds slack) { prctl(PR_SET_TIMERSLACK, slack.count()); }

bool raise_own_priority() {
  constexpr int highest = -20;
  return setpriority(PRIO_PROCESS, gettid(), highest) == 0;
}

void lower_main_thread() {
  constexpr int step_down = 10;  // about a ninth of the weight
  setpriority(PRIO_PROCESS, getpid(), getpriority(PRIO_PROCESS, gettid()) + step_down);
}

ThreadTraits ThreadTraits::of_this_thread() {
  ThreadTraits traits{.timer_slack = prctl(PR_GET_TIMERSLACK)};
  syscall(SYS_sched_getattr, 0, &traits.scheduling, sizeof(traits.scheduling), 0);
  sched_getaffinity(0, sizeof(traits.processors), &traits.processors);
  pthread_sigmask(SIG_BLOCK, nullptr, &traits.blocked_signals);
  prctl(PR_GET_PDEATHSIG, &traits.parent_death_signal);
  return traits;
}

void ThreadTraits::apply_to_this_thread() const {
  syscall(SYS_sched_setattr, 0, &scheduling, 0);
  sched_setaffinity(0, sizeof(processors), &processors);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  prctl(PR_SET_TIMERSLACK, timer_slack);
  prctl(PR_SET_PDEATHSIG, parent_death_signal);
}

void ask_for_long_turns() { ask_for(SCHED_BATCH, std::chrono::milliseconds{30}); }

void ask_for_usual_turns() { ask_for(SCHED_OTHER, {}); }

}  // namespace kestrel
