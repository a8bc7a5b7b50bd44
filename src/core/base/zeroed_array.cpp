#include "core/base/zeroed_array.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <bit>
#include <new>

namespace kestrel {
namespace {

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): limits are the process's
std::atomic<bool> grows_sparingly = false;
std::atomic<bool> was_refused = false;
std::atomic<std::size_t> size_of_all = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

void Mapping::grow_sparingly(bool is_sparing) { grows_sparingly = is_sparing; }

std::size_t Mapping::total_size() { return size_of_all; }

bool Mapping::take_refusal() { return was_refused && was_refused.exchange(false); }

Mapping::~Mapping() {
  size_of_all -= size_;
  if (start_ != nullptr) munmap(start_, size_);
}

void Mapping::grow(std::size_t least_size, std::size_t needed) {
  constexpr std::size_t smallest = 16 << 10;
  const std::size_t size = grows_sparingly ? (least_size + least_size / 64 + smallest) & -smallest
                                           : std::bit_ceil(std::max(least_size, smallest));
  void* const start = start_ == nullptr ? mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                        : mremap(start_, size_, size, MREMAP_MAYMOVE);
  if (start == MAP_FAILED) {
    was_refused = true;
    if (needed > size_) throw std::bad_alloc{};
    return;
  }
  // A large table is read at random. Smaller arrays would pay too much for their last huge page.
  constexpr std::size_t large = 16 << 20;
  if (size >= large && !grows_sparingly) madvise(start, size, MADV_HUGEPAGE);
  start_ = start;
  size_of_all += size - std::exchange(size_, size);
}

void Mapping::release(std::size_t first, std::size_t end) {
  const std::size_t page = getpagesize();
  first = (first + page - 1) & -page;
  end &= -page;
  if (first < end) madvise(static_cast<char*>(start_) + first, end - first, MADV_DONTNEED);
}

void Mapping::release_zeros(std::size_t end) {
  const std::size_t page = getpagesize();
  const auto* bytes = static_cast<const char*>(start_);
  for (std::size_t first = 0; first < end;) {
    const std::size_t used =
        std::find_if(bytes + first, bytes + end, [](char byte) { return byte != 0; }) - bytes;
    release(first, used);
    first = (used + page) & -page;
  }
}

}  // namespace kestrel
