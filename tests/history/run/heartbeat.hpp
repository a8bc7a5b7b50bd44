#pragma once

#include <thread>

#include "run/hosts.hpp"

namespace history {

// Witnesses the faults that are inflicted on whole hosts from outside, so that nobody has to
// declare them. Hosts send each other the time, twenty times a second, and record each second or
// more in which another was not heard or they themselves did not run. Nothing acts on it.
class Heartbeat {
 public:
  Heartbeat(const Hosts& hosts, RecordWriter& record);

 private:
  struct Peer {
    Nanos heard = clock_now();
    bool silent = false;
  };
  void run(const std::stop_token& stop);
  void beat();
  void listen();
  void note(Kind kind, Nanos time, std::int64_t value = 0);

  const Hosts& hosts_;
  RecordWriter& record_;
  Descriptor socket_;
  std::vector<Peer> peers_;
  Nanos last_beat_ = clock_now();
  Nanos greatest_lead_ = 0;
  std::jthread thread_;
};

}  // namespace history
