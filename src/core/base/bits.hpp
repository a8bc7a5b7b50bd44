#pragma once

#include <bit>
#include <cstdint>

namespace kestrel {

constexpr std::uint64_t bit(unsigned position) { return std::uint64_t{1} << position; }
// `count` bits from `first` on; the count is 1 to 64.
constexpr std::uint64_t bit_run(unsigned first, unsigned count) {
  return ~std::uint64_t{0} >> (64 - count) << first;
}
constexpr unsigned lowest_bit(std::uint64_t mask) { return std::countr_zero(mask); }

// Without the instruction, which baseline x86-64 lacks, std::popcount is a library call.
constexpr unsigned count_bits(std::uint64_t mask) {
  mask -= mask >> 1 & 0x5555555555555555;
  mask = (mask & 0x3333333333333333) + (mask >> 2 & 0x3333333333333333);
  return ((mask + (mask >> 4)) & 0x0f0f0f0f0f0f0f0f) * 0x0101010101010101 >> 56;
}

// For the same reason, this is not std::has_single_bit.
constexpr bool is_one_bit(std::uint64_t mask) { return (mask ^ (mask - 1)) > mask - 1; }

// The positions of a mask's set bits, lowest first, for a range-based loop.
class SetBits {
 public:
  explicit constexpr SetBits(std::uint64_t mask) : rest_{mask} {}

  [[nodiscard]] constexpr SetBits begin() const { return *this; }
  [[nodiscard]] static constexpr SetBits end() { return SetBits{0}; }
  constexpr unsigned operator*() const { return lowest_bit(rest_); }
  constexpr void operator++() { rest_ &= rest_ - 1; }
  constexpr bool operator==(const SetBits&) const = default;

 private:
  std::uint64_t rest_;
};

// Leaves in `mask` the bits whose `key(position)` is that of its lowest, and returns that key.
template <typename Key>
auto keep_alike(std::uint64_t& mask, const Key& key) {
  const auto first = key(lowest_bit(mask));
  for (const unsigned position : SetBits{mask & (mask - 1)}) {
    if (key(position) != first) mask &= ~bit(position);
  }
  return first;
}

}  // namespace kestrel
