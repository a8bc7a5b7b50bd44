#include "shell/kestreld/revocable_buffer.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "shell/io/system_error.hpp"

namespace kestrel {
namespace {

constexpr std::size_t capacity = 64 << 10;

}  // namespace

// A shared mapping merges with no other and is charged only once, so mprotect() needs no memory.
RevocableBuffer::RevocableBuffer()
    : pages_{mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)} {
  if (pages_ == MAP_FAILED) throw_errno("mmap");
}

RevocableBuffer::~RevocableBuffer() { munmap(pages_, capacity); }

Bytes RevocableBuffer::fill(Bytes bytes) {
  const std::size_t size = std::min(bytes.size(), capacity);
  return {static_cast<const std::uint8_t*>(std::memcpy(pages_, bytes.data(), size)), size};
}

void RevocableBuffer::revoke() { checked(mprotect(pages_, capacity, PROT_NONE), "mprotect"); }

void RevocableBuffer::restore() {
  checked(mprotect(pages_, capacity, PROT_READ | PROT_WRITE), "mprotect");
}

}  // namespace kestrel
