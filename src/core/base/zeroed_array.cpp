#include "core/base/zeroed_array.hpp"

#include <sys/mman.h>

#include <bit>
#include <new>

namespace kestrel {

Mapping::~Mapping() {
  if (start_ != nullptr) munmap(start_, size_);
}

void Mapping::grow(std::size_t least_size) {
  constexpr std::size_t smallest = 16 << 10;
  const std::size_t size = std::bit_ceil(std::max(least_size, smallest));
  void* const start = start_ == nullptr ? mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                        : mremap(start_, size_, size, MREMAP_MAYMOVE);
  if (start == MAP_FAILED) throw std::bad_alloc{};
  start_ = start;
  size_ = size;
}

}  // namespace kestrel
