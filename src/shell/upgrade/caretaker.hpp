#pragma once

#include <mutex>
#include <thread>

#include "shell/upgrade/state.hpp"

namespace kestrel::upgrade {

// From the freeze until a program takes over, a session's output is fixed: what was unsent, and
// then KEEPALIVEs. So the kernel's count of bytes tells any program how far the last has got,
// wherever that one was stopped. Returns the rest, up to the end of a message.
Bytes still_unsent(const Socket& socket);

// Sends that rest, or else a KEEPALIVE. No other thread may be writing to the sockets.
void send_signs_of_life(std::span<const Socket> sockets);

// Does so at once, and then every second from a thread.
class Caretaker {
 public:
  // The sockets must outlive it.
  Caretaker(std::span<const Socket> sockets, Instant frozen_at);

  // No thread outlives an exec, so call it before one: the next program then has a whole hold time.
  void send_now();

 private:
  void run(const std::stop_token& stop, Instant frozen_at);

  std::span<const Socket> sockets_;
  std::mutex sending_;
  std::jthread thread_;
};

}  // namespace kestrel::upgrade
