#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "core/base/bytes.hpp"
#include "core/base/time.hpp"

namespace kestrel {

// A thread that sends the KEEPALIVEs for which the main thread is late. On a crowded host, a few
// milliseconds of work can cost that thread a hold time of waiting, while this one has used none of
// its share (journal/crowded-hosts.md). A thread that is stuck in a loop or a call is not covered,
// and no other for more than three hold times, so a hung daemon's sessions still end.
class StandIn {
  struct State {
    int socket = -1;
    Duration hold_time{};
    std::mutex writing;
    Instant last_write;  // by the main thread
    Instant last_keepalive;
    Duration work_when_punctual{};  // the main thread's processor time
    bool is_mid_message = false;
    std::size_t marker_sent = 0;  // by Connection::probe()
  };

 public:
  // A socket that is looked after. Destroy it before the descriptor.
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

   private:
    StandIn& stand_in_;
    std::list<State>::iterator state_;
  };

 private:
  void run(const std::stop_token& stop);
  static Instant look_after(State& line, Duration work, Instant now);

  std::mutex listing_;
  std::condition_variable_any changed_;
  std::list<State> lines_;
  Instant next_look_ = never;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace kestrel
