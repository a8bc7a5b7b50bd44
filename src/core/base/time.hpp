#pragma once

#include <chrono>

namespace kestrel {

// The core never reads this clock: whoever drives it passes the time in.
using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;
using Seconds = std::chrono::seconds;
using Milliseconds = std::chrono::milliseconds;

inline constexpr Instant never = Instant::max();

}  // namespace kestrel
