#pragma once

#include "core/base/time.hpp"

namespace kestrel {

// The same instant gives the same answer each time, unless the system's clock has been set.
inline std::chrono::nanoseconds unix_time(Instant instant) {
  thread_local Duration offset{};
  const Instant before = Clock::now();
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  const Duration least = wall - Clock::now().time_since_epoch();
  const Duration most = wall - before.time_since_epoch();
  if (offset < least - Milliseconds{1} || offset > most + Milliseconds{1}) offset = least;
  return instant.time_since_epoch() + offset;
}

}  // namespace kestrel
