#pragma once

#include <cstddef>

namespace kestrel {

// Starts loading a cache line. Without the empty statement, g++ takes a function that only
// prefetches to have no effect, and deletes the calls to it.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Every line that these bytes touch. There must be two or more of them.
[[gnu::always_inline]] inline void prefetch_bytes(const void* start, std::size_t size) {
  constexpr std::size_t line_size = 64;
  const auto* bytes = static_cast<const char*>(start);
  for (std::size_t at = 0; at + 1 < size; at += line_size) prefetch_line(bytes + at);
  prefetch_line(bytes + size - 1);
}

}  // namespace kestrel
