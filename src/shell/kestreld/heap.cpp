#include "shell/kestreld/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration look_interval = Seconds{5};
// Freeing a megabyte takes longer, so a daemon that has worked less has nothing to look for.
constexpr std::clock_t least_work = CLOCKS_PER_SEC / 100;
constexpr std::int64_t least_worth_giving_back = 2 << 20;
// Past the exchange's daemons, which are many to a host and for which each megabyte counts.
constexpr std::ptrdiff_t large_heap = 48 << 20;
// Untouched, so it costs no memory. Only what is advised before its first use gets huge pages.
constexpr int large_growth_step = 16 << 20;

char* heap_end() { return static_cast<char*>(sbrk(0)); }

}  // namespace

MemoryUse memory_use() {
  std::size_t total = 0;
  std::size_t resident = 0;
  std::size_t shared = 0;
  std::size_t skipped = 0;
  std::size_t data = 0;
  std::ifstream{"/proc/self/statm"} >> total >> resident >> shared >> skipped >> skipped >> data;
  const std::size_t page = getpagesize();
  return {total * page, data * page, (resident - shared) * page};
}

std::size_t spare_heap_bytes() { return mallinfo2().fordblks; }

Heap::Heap(EventLoop& loop) : timer_{loop, [this] { give_back(); }}, start_{heap_end()} {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet
  mallopt(M_TOP_PAD, 1 << 20);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
  timer_.set(Clock::now() + look_interval);
}

void Heap::follow_growth() {
  const char* old_end = std::exchange(end_, heap_end());
  if (end_ <= old_end || end_ - start_ < large_heap) return;
  mallopt(M_TOP_PAD, large_growth_step);  // NOLINT(concurrency-mt-unsafe): glibc locks its heap
  madvise(start_, end_ - start_, MADV_HUGEPAGE);
}

// Some waste cannot be given back, so only a rise counts.
void Heap::give_back() {
  timer_.set(std::chrono::floor<Seconds>(Clock::now()) + look_interval);  // with the keepalives
  if (std::clock() - processor_time_ < least_work) return;
  const auto heap = mallinfo2();
  const auto in_use = static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
  const auto waste = [&] { return static_cast<std::int64_t>(memory_use().resident) - in_use; };
  const std::int64_t wasted = waste();
  least_waste_ = std::min(least_waste_, wasted);
  if (wasted - least_waste_ >= std::max(least_worth_giving_back, in_use / 8)) {
    malloc_trim(0);
    least_waste_ = waste();
  }
  processor_time_ = std::clock();
}

}  // namespace kestrel
