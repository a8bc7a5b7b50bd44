#pragma once

namespace kestrel {

// Starts loading a cache line. Without the empty statement, g++ takes a function that only
// prefetches to have no effect, and deletes the calls to it.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

}  // namespace kestrel
