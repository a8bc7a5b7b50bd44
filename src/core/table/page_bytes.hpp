#pragma once

#include <cassert>
#include <cstdint>
#include <memory>
#include <utility>

namespace kestrel {

// Room for a page's keys or labels: an allocation of its own, or a part of another's. All the pages
// of a catalog share one, since a malloc for each would add a tenth to their size.
class PageBytes {
 public:
  PageBytes() = default;
  explicit PageBytes(std::unique_ptr<std::uint8_t[]> own) : marked_{own.release()} {}
  PageBytes(PageBytes&& other) noexcept : marked_{std::exchange(other.marked_, nullptr)} {}
  PageBytes& operator=(PageBytes&& other) noexcept {
    const PageBytes old{std::move(*this)};
    marked_ = std::exchange(other.marked_, nullptr);
    return *this;
  }
  PageBytes(const PageBytes&) = delete;
  PageBytes& operator=(const PageBytes&) = delete;
  ~PageBytes() {
    if (is_borrowed() == 0) delete[] marked_;
  }

  // The part must start at an even address.
  static PageBytes borrowed(std::uint8_t* part) {
    PageBytes bytes;
    bytes.marked_ = part + 1;
    assert(bytes.get() == part);
    return bytes;
  }

  [[nodiscard]] std::uint8_t* get() const { return marked_ - is_borrowed(); }
  std::uint8_t& operator[](std::size_t at) const { return get()[at]; }
  explicit operator bool() const { return marked_ != nullptr; }

 private:
  [[nodiscard]] std::size_t is_borrowed() const {
    return reinterpret_cast<std::uintptr_t>(marked_) % 2;
  }

  std::uint8_t* marked_ = nullptr;  // one past the start, if it is borrowed
};

}  // namespace kestrel
