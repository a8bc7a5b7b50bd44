#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>

// The process's memory and the limits on it, in bytes. Any thread may call these.

namespace kestrel {

struct MemoryUse {
  std::size_t address_space = 0;
  std::size_t data = 0;      // its private and writable part
  std::size_t resident = 0;  // without files, such as the program

  // If up to so many bytes that are only reserved, and are not `spare`, were resident too.
  [[nodiscard]] MemoryUse with_written(std::size_t bytes, std::size_t spare = 0) const {
    return {address_space, data,
            std::clamp(data - std::min(data, spare), resident, resident + bytes)};
  }
};

// Only the first call needs a free descriptor.
MemoryUse memory_use();
// What the allocator holds for reuse. This walks all of its free blocks.
std::size_t spare_heap_bytes();
// Reads RLIMIT_AS, RLIMIT_DATA, the machine's memory and the control group's limit again.
void read_memory_limits();
// Whether memory counts against a limit even while it is unused.
bool is_reserving_limited();
// The tightest of them.
std::int64_t memory_limit();
// What is left of it and not promised, if `spare` bytes of what is in use could serve again.
std::int64_t memory_left(MemoryUse use, std::size_t spare = 0);
// The last eighth of the least limit, which is kept for ending sessions and carrying on.
std::int64_t memory_margin();

// Memory that its holder will take later, and can then not do without. It counts as in use.
class PromisedMemory {
 public:
  PromisedMemory() = default;
  PromisedMemory(const PromisedMemory&) = delete;
  PromisedMemory& operator=(const PromisedMemory&) = delete;
  PromisedMemory(PromisedMemory&&) = delete;
  PromisedMemory& operator=(PromisedMemory&&) = delete;
  ~PromisedMemory() { set(0); }

  void set(std::size_t bytes);
  static std::int64_t total();

 private:
  std::int64_t bytes_ = 0;
};

// For work that can be refused, such as reading a file. False if it was abandoned, by
// std::bad_alloc, because it would have taken more than a quarter of the margin.
bool run_if_memory_allows(const std::function<void()>& work, bool builds_json = false);
// Counts such works, in any thread, that have come to take more than a little.
struct LargeWorks {
  std::uint64_t begun = 0;
  std::uint64_t ended = 0;
};
LargeWorks large_refusable_works();
// The daemon's operator new, by which such work is abandoned.
void* allocate(std::size_t bytes);

}  // namespace kestrel
