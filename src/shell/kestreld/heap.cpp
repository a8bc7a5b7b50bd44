#include "shell/kestreld/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

namespace kestrel {
namespace {

constexpr std::uintptr_t huge_page_size = 2 << 20;
// Untouched, so it costs no memory. Only what is advised before its first use gets huge pages.
constexpr int growth_step = 16 << 20;

std::uintptr_t heap_end() { return reinterpret_cast<std::uintptr_t>(sbrk(0)); }

}  // namespace

Heap::Heap() : small_pages_end_{(heap_end() / huge_page_size + 2) * huge_page_size} {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet
  mallopt(M_TOP_PAD, growth_step);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
}

void Heap::follow_growth() {
  const std::uintptr_t old_end = std::exchange(end_, heap_end());
  if (end_ <= old_end || end_ <= small_pages_end_) return;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the heap is known only by its addresses
  madvise(reinterpret_cast<void*>(small_pages_end_), end_ - small_pages_end_, MADV_HUGEPAGE);
}

}  // namespace kestrel
