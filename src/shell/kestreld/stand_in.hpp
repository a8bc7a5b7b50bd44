#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "core/base/bytes.hpp"
#include "core/base/time.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/kestreld/back_off.hpp"
#include "shell/kestreld/message_stream.hpp"
#include "shell/kestreld/revocable_buffer.hpp"

namespace kestrel {

// A thread that sends the KEEPALIVEs for which the main thread is late. On a crowded host, a few
// milliseconds of work can cost that thread a hold time of waiting, while this one has used none of
// its share (journal/crowded-hosts.md). A thread that loops or sleeps is not covered, one that
// is stuck only so briefly that its routes leave the neighbors by promise 2's deadline, and a
// starved one for three hold times.
// It also minds each socket's back-off, which cannot wait for the main thread either.
//
// The main thread often loses the processor as a system call returns, so it makes none while it
// holds a lock of ours.
class StandIn {
  struct State {
    State(int descriptor, Duration agreed) : socket{descriptor}, hold_time{agreed} {}

    int socket;
    Duration hold_time;
    std::mutex writing;
    Instant last_write;  // by the main thread
    Instant last_sign_of_life;
    Duration work_when_punctual{};  // the main thread's processor time
    MessageStream stream;
    std::uint64_t written = 0;  // as the kernel counts
    Bytes in_call;              // the main thread is sending these, and has not said how it went
    RevocableBuffer* copy_in_call = nullptr;
    bool is_covered = true;
    BackOff back_off{hold_time};  // needs no lock

    void end_call(std::size_t taken);
  };

 public:
  // A TCP socket that is looked after. Destroy it before the descriptor.
  class Line {
   public:
    // Everything written so far must be whole messages.
    Line(StandIn& stand_in, int socket, Duration hold_time);
    Line(const Line&) = delete;
    Line& operator=(const Line&) = delete;
    Line(Line&&) = delete;
    Line& operator=(Line&&) = delete;
    ~Line();

    // Like send(2). The bytes end with a whole message, or are one probe.
    ssize_t send(Bytes bytes);
    // Ends the cover. Returns how many of the bytes that send() has not taken have gone anyway.
    std::size_t end_cover();
    [[nodiscard]] const BackOff& back_off() const { return state_->back_off; }

   private:
    StandIn& stand_in_;
    std::list<State>::iterator state_;
  };

  struct MainThread {
    Duration (*worked)();
    ThreadState (*state)();
  };

  explicit StandIn(MainThread main = {main_thread_worked, main_thread_state});
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;
  StandIn(StandIn&&) = delete;
  StandIn& operator=(StandIn&&) = delete;
  ~StandIn();

  // While the main thread sleeps only until its writers are done, it is they who are starved.
  void note_wait_for_writers(bool is_waiting) { waits_for_writers_ = is_waiting; }

 private:
  void run();
  Instant look_after(State& line, Duration work, Instant now) const;
  [[nodiscard]] Duration longest_cover(const State& line) const;
  static Instant mind_back_off(State& line, Instant now);
  static void revoke_call(State& line);
  static bool send_sign_of_life(State& line);

  MainThread main_;
  std::atomic<bool> waits_for_writers_ = false;
  std::mutex listing_;
  std::condition_variable changed_;
  std::list<State> lines_;
  Instant next_look_ = never;
  bool is_running_ = true;
  std::jthread thread_{[this] { run(); }};
};

}  // namespace kestrel
