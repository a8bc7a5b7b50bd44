#pragma once

#include <chrono>

#include "core/base/time.hpp"

namespace kestrel::lab {

// Seconds since 1970: the one time scale that the lab, the daemons and other hosts share.
using UnixTime = double;

inline UnixTime unix_now() {
  return std::chrono::duration<double>{std::chrono::system_clock::now().time_since_epoch()}.count();
}

inline Duration as_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>{seconds});
}

}  // namespace kestrel::lab
