#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>

namespace kestrel {

// Anonymous memory. It is all zeros until written, and only the parts that are written cost any.
class Mapping {
 public:
  Mapping() = default;
  Mapping(Mapping&& other) noexcept
      : start_{std::exchange(other.start_, nullptr)}, size_{std::exchange(other.size_, 0)} {}
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  Mapping& operator=(Mapping&&) = delete;
  ~Mapping();

  [[nodiscard]] void* start() const { return start_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  // It may move, but nothing is copied. Throws std::bad_alloc only if it lacks what is `needed`.
  void grow(std::size_t least_size, std::size_t needed);
  // Gives the system the whole pages between these offsets, which become zeros.
  void release(std::size_t first, std::size_t end);
  // Gives the system the pages before that offset that hold only zeros, which changes no value.
  void release_zeros(std::size_t end);

  // These are for the whole process. Doubling saves calls, but near a limit one step could pass it.
  static void grow_sparingly(bool is_sparing);
  static std::size_t total_size();
  // Whether the system has refused any since the last call.
  static bool take_refusal();

 private:
  void* start_ = nullptr;
  std::size_t size_ = 0;
};

// An array that only grows, for what is kept by page. A vector of that size leaves as much again
// behind in the heap, and pays for the elements that are never used.
//
// Zero bytes must be a `T` as `T{}` makes it, and a `T` must not mind being moved with its bytes.
template <typename T>
class ZeroedArray {
 public:
  ZeroedArray() = default;
  ZeroedArray(ZeroedArray&& other) noexcept
      : mapping_{std::move(other.mapping_)},
        size_{std::exchange(other.size_, 0)},
        reserved_{std::exchange(other.reserved_, 0)} {}
  ZeroedArray(const ZeroedArray&) = delete;
  ZeroedArray& operator=(const ZeroedArray&) = delete;
  ZeroedArray& operator=(ZeroedArray&&) = delete;
  ~ZeroedArray() { std::destroy_n(data(), size_); }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] T* data() { return static_cast<T*>(mapping_.start()); }
  [[nodiscard]] const T* data() const { return static_cast<const T*>(mapping_.start()); }
  T& operator[](std::size_t index) { return data()[index]; }
  const T& operator[](std::size_t index) const { return data()[index]; }

  // The elements then stay where they are, up to that size. It asks ahead of its need, so that the
  // step of work in which the system first refuses can still be finished.
  void reserve(std::size_t size) {
    constexpr std::size_t most_ahead = 8192;
    const std::size_t wanted = (size + std::min(size / 4, most_ahead)) * sizeof(T);
    if (size > reserved_ && wanted > mapping_.size()) mapping_.grow(wanted, size * sizeof(T));
    reserved_ = std::max(reserved_, size);
  }
  void grow_to(std::size_t size) {
    reserve(size);
    size_ = std::max(size_, size);
  }
  // For elements that own nothing, and whose values no longer matter.
  void release(std::size_t first, std::size_t end) {
    mapping_.release(first * sizeof(T), end * sizeof(T));
  }
  void release_zeros() { mapping_.release_zeros(size_ * sizeof(T)); }

 private:
  Mapping mapping_;
  std::size_t size_ = 0;
  std::size_t reserved_ = 0;
};

}  // namespace kestrel
