#pragma once

#include <cstddef>
#include <ctime>

#include "shell/io/event_loop.hpp"

namespace kestrel {

// Reads the limits again, and keeps the stacks of later threads small beside their margin.
void follow_memory_limits();

// Before any other thread exists.
void set_up_allocator();
// What the routing thread can surely take in such pieces before the heap grows. Counting is slow.
std::size_t spare_heap_for_pieces(std::size_t bytes_in_a_piece);

// Sets the allocator up, and gives the system back what routes, lists or ROAs have left behind.
// Only a large heap gets huge pages (journal/crowded-hosts.md).
class Heap {
 public:
  // Before any other thread exists.
  explicit Heap(EventLoop& loop);

  // Call after each turn.
  void follow_growth();

 private:
  void give_back();

  EventLoop::Timer timer_;
  char* start_;
  char* end_ = nullptr;
  std::int64_t step_ = 1 << 20;      // by which it grows
  std::clock_t processor_time_ = 0;  // at the last look
  std::int64_t least_waste_ = 0;     // since memory was last given back
};

}  // namespace kestrel
