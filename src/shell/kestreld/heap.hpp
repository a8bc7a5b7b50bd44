#pragma once

#include <cstdint>

namespace kestrel {

// Sets the allocator up for a routing table. Look-ups land all over it, and on small pages most of
// them miss the TLB as well as the cache, so the heap is put on huge pages. Its start is not: a
// small router pays nothing.
class Heap {
 public:
  Heap();

  // Call often. It costs nothing unless the heap has changed its size.
  void follow_growth();

 private:
  std::uintptr_t small_pages_end_;
  std::uintptr_t end_ = 0;
};

}  // namespace kestrel
