#pragma once

#include <cstddef>

#include "core/base/time.hpp"

// What kestreld and kestrelctl say to each other. A connection carries one request, a line of JSON
// such as {"words":["show","summary"],"json":true}, and then the frames of its answer: a kind, a
// 32-bit little-endian length, and a payload. Without a last frame, the answer was cut short.

namespace kestrel::control {

enum class FrameKind : char { output = 'D', success = 'K', failure = 'E' };
inline constexpr std::size_t frame_header_size = 5;
inline constexpr std::size_t largest_request = 4 << 20;
// A request with "input":N is followed by N bytes.
inline constexpr std::size_t largest_input = 64 << 20;
// A daemon with nothing to say sends an empty frame this often, so that silence means trouble.
inline constexpr Seconds heartbeat_interval{2};

}  // namespace kestrel::control
