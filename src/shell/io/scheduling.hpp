#pragma once

#include <sched.h>

#include <chrono>
#include <csignal>
#include <cstdint>

// Hints for a machine with more busy threads than processors. They concern the calling thread, need
// no privilege, and leave a real-time policy alone. Kernels before 6.12 ignore the time slices.

namespace kestrel {

// The thread runs ahead of busy ones when it wakes.
void ask_for_prompt_wakeups();
// Its timers may fire this late, so that one interrupt serves many threads.
void allow_late_wakeups(std::chrono::nanoseconds slack);
// The thread waits its turn when it wakes, and then runs long. It finds more input each time, so
// fewer routes are sent only to be replaced, and it keeps its cache. Longer turns
// would save more, but make timers late by as many turns as there are busy threads.
void ask_for_long_turns();
// Undoes that. New threads inherit it, and so does the next program after an exec.
void ask_for_usual_turns();

// These give the calling thread a far larger share of a busy processor than the process's main
// thread. The first takes privilege, and says whether it had that. The second cannot be undone.
bool raise_own_priority();
void lower_main_thread();

// The kernel's struct sched_attr, whose header clashes with the C library's.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::int64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// What a program inherits from the very thread that execs it.
struct ThreadTraits {
  static ThreadTraits of_this_thread();
  void apply_to_this_thread() const;

  SchedulingAttributes scheduling;
  cpu_set_t processors{};
  sigset_t blocked_signals{};
  int timer_slack = 0;
  int parent_death_signal = 0;
};

}  // namespace kestrel
