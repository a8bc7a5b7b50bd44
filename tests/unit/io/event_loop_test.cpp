#include "shell/io/event_loop.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <string>
#include <thread>

#include "shell/io/main_thread.hpp"

namespace kestrel {
namespace {

TEST(EventLoop, AnUrgentWatchGoesFirstAndInterruptsALongRound) {
  EventLoop loop;
  const FileDescriptor first{eventfd(1, 0)};
  const FileDescriptor second{eventfd(1, 0)};
  const FileDescriptor bell{eventfd(1, EFD_NONBLOCK)};
  std::string order;
  const auto work_long = [&](std::uint32_t) {
    order += "work ";
    eventfd_write(bell.get(), 1);
    std::this_thread::sleep_for(Milliseconds{110});
  };
  const EventLoop::Watch first_watch{loop, first.get(), EPOLLIN, work_long};
  const EventLoop::Watch second_watch{loop, second.get(), EPOLLIN, work_long};
  EventLoop::Watch urgent{loop, bell.get(), EPOLLIN, [&](std::uint32_t) {
                            eventfd_t count = 0;
                            if (eventfd_read(bell.get(), &count) == 0) order += "urgent ";
                          }};
  urgent.set_urgent(true);

  loop.run_once(never);

  EXPECT_EQ(order, "urgent work urgent work ");
}

TEST(EventLoop, AnEdgeDuringALongRoundIsNotLost) {
  EventLoop loop;
  const FileDescriptor first{eventfd(1, 0)};
  const FileDescriptor second{eventfd(1, 0)};
  const FileDescriptor bell{eventfd(0, 0)};
  bool has_rung = false;
  bool was_heard = false;
  const auto work_long = [&](std::uint32_t) {
    if (std::exchange(has_rung, true)) return;
    eventfd_write(bell.get(), 1);
    std::this_thread::sleep_for(Milliseconds{110});
  };
  const EventLoop::Watch first_watch{loop, first.get(), EPOLLIN, work_long};
  const EventLoop::Watch second_watch{loop, second.get(), EPOLLIN, work_long};
  const EventLoop::Watch edge{loop, bell.get(), EPOLLIN | EPOLLET,
                              [&](std::uint32_t) { was_heard = true; }};

  loop.run_once(never);
  loop.run_once(never);

  EXPECT_TRUE(was_heard);
}

struct Resting : testing::Test {
  Resting() { patient_watch.let_input_wait(); }

  Duration rest_until_rung(const FileDescriptor& bell, Duration longest) {
    const Instant began = Clock::now();
    const std::jthread ringer{[&] {
      while (main_thread_state() != ThreadState::asleep) std::this_thread::yield();
      eventfd_write(bell.get(), 1);
    }};
    loop.rest(began + longest);
    return Clock::now() - began;
  }

  static constexpr Seconds long_time{30};
  EventLoop loop;
  const FileDescriptor patient{eventfd(0, 0)};
  const FileDescriptor prompt{eventfd(0, 0)};
  EventLoop::Watch patient_watch{loop, patient.get(), EPOLLIN, [](std::uint32_t) {}};
  const EventLoop::Watch prompt_watch{loop, prompt.get(), EPOLLIN, [](std::uint32_t) {}};
};

TEST_F(Resting, InputThatMayWaitDoesNotEndIt) {
  EXPECT_GE(rest_until_rung(patient, Milliseconds{200}), Milliseconds{200});
}

TEST_F(Resting, OtherInputEndsIt) { EXPECT_LT(rest_until_rung(prompt, long_time), long_time); }

TEST_F(Resting, ItDoesNotBeginWhileAnythingIsReady) {
  eventfd_write(patient.get(), 1);
  EXPECT_LT(rest_until_rung(patient, long_time), long_time);
}

TEST_F(Resting, ATimerEndsIt) {
  EventLoop::Timer timer{loop, [] {}};
  timer.set(Clock::now() + Milliseconds{50});
  EXPECT_LT(rest_until_rung(patient, long_time), long_time);
}

}  // namespace
}  // namespace kestrel
