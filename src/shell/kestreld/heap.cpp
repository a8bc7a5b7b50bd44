#include "shell/kestreld/heap.hpp"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <utility>

#include "shell/io/last_reserve.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {
namespace {

constexpr Duration look_interval = Seconds{5};
// Freeing a megabyte takes longer, so a daemon that has worked less has nothing to look for.
constexpr std::clock_t least_work = CLOCKS_PER_SEC / 100;
constexpr std::int64_t least_worth_giving_back = 2 << 20;
// Past the exchange's daemons, which are many to a host and for which each megabyte counts.
constexpr std::ptrdiff_t large_heap = 48 << 20;
// Untouched, so it costs no memory. Only what is advised before its first use gets huge pages.
constexpr std::int64_t large_growth_step = 16 << 20;

char* heap_end() { return static_cast<char*>(sbrk(0)); }

// A limit counts what is merely reserved, so no one step may take much of the margin.
std::int64_t largest_step() { return memory_margin() / 8; }

// NOLINTNEXTLINE(cert-err58-cpp): it cannot throw
const char* const heap_start = heap_end();

}  // namespace

// Each free block wastes less than one piece. Other threads' arenas serve none.
std::size_t spare_heap_for_pieces(std::size_t bytes_in_a_piece) {
  constexpr std::size_t overhead = 64;
  const auto heap = mallinfo2();
  const std::size_t of_others =
      heap.arena - std::min<std::size_t>(heap.arena, heap_end() - heap_start);
  const std::size_t useless =
      heap.fsmblks + heap.ordblks * (bytes_in_a_piece + overhead) + of_others;
  return heap.fordblks - std::min(heap.fordblks, useless);
}

void follow_memory_limits() {
  read_memory_limits();
  pthread_attr_t defaults;
  pthread_getattr_default_np(&defaults);
  std::size_t usual = 0;
  pthread_attr_getstacksize(&defaults, &usual);
  // Where a whole stack counts, one that is made as the limit falls could take all the margin.
  const std::size_t most = is_reserving_limited() ? 512 << 10 : largest_step() >> 20 << 20;
  pthread_attr_setstacksize(&defaults, std::min(usual, most));
  pthread_setattr_default_np(&defaults);
  pthread_attr_destroy(&defaults);
  if (!is_reserving_limited()) return;
  // NOLINTBEGIN(concurrency-mt-unsafe): glibc locks its heap
  // A thread's own arena reserves 64 MiB, and what is free in one is of no use to another.
  mallopt(M_ARENA_MAX, 1);
  // The table's chunks then stop counting once they are freed, wherever they lay.
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  // NOLINTEND(concurrency-mt-unsafe)
}

void set_up_allocator() {
  memory_use();  // while descriptors are free
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet
  mallopt(M_TOP_PAD, 1 << 20);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  // NOLINTEND(concurrency-mt-unsafe)
  follow_memory_limits();
  refill_last_reserve();
  std::set_new_handler([] {  // for aligned types, which do not come to allocate()
    if (!spend_last_reserve()) throw std::bad_alloc{};
  });
}

Heap::Heap(EventLoop& loop) : timer_{loop, [this] { give_back(); }}, start_{heap_end()} {
  set_up_allocator();
  timer_.set(Clock::now() + look_interval);
}

void Heap::follow_growth() {
  const char* old_end = std::exchange(end_, heap_end());
  const bool has_grown_large = end_ > old_end && end_ - start_ >= large_heap;
  // A limit may also be lowered later. A step that does not fit would fail the smallest allocation.
  const std::int64_t step = std::min(has_grown_large ? large_growth_step : step_,
                                     largest_step() / (is_reserving_limited() ? 8 : 1));
  // NOLINTNEXTLINE(concurrency-mt-unsafe): glibc locks its heap
  if (std::exchange(step_, step) != step) mallopt(M_TOP_PAD, static_cast<int>(step));
  if (has_grown_large) madvise(start_, end_ - start_, MADV_HUGEPAGE);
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
