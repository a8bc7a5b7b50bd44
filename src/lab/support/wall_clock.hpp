#pragma once

#include <chrono>

#include "shell/io/unix_time.hpp"

namespace kestrel::lab {

// Seconds since 1970: the one time scale that the lab, the daemons and other hosts share.
using UnixTime = double;

// By how many seconds the host's clock has been set forward since the lab first read it. The lab's
// times leave that out, or a step would pass for a slow repair, and a cut for a reset without
// cause.
inline double clock_step() {
  static const auto first = unix_time(Instant{});
  const auto step = std::chrono::round<Milliseconds>(unix_time(Instant{}) - first);
  return std::chrono::duration<double>{step}.count();
}

inline UnixTime unix_now() {
  return std::chrono::duration<double>{unix_time(Clock::now())}.count() - clock_step();
}

inline Duration as_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>{seconds});
}

}  // namespace kestrel::lab
