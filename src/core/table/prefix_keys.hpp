#pragma once

#include <array>

#include "core/wire/nlri.hpp"

// How the prefix index stores and compares prefixes: as they are on the wire, with the bits past
// the length cleared, in cells of 4, 8 or 24 bytes. A whole wide key must be readable at `encoded`.

namespace kestrel::prefix_keys {

// Up to this length, a prefix and its length byte fit one word.
inline constexpr unsigned longest_in_a_word = 56;

using WideKey = std::array<std::uint8_t, 24>;

constexpr std::size_t narrow_cell(Family family) { return family == Family::ipv4 ? 4 : 8; }
constexpr std::size_t wide_cell(Family family) {
  return family == Family::ipv4 ? 8 : sizeof(WideKey);
}

inline bool is_narrow(Family family, const std::uint8_t* encoded) {
  return *encoded <= 8 * (narrow_cell(family) - 1);
}

inline std::size_t cell_for(Family family, const std::uint8_t* encoded) {
  return is_narrow(family, encoded) ? narrow_cell(family) : wide_cell(family);
}

inline std::uint64_t word_key(const std::uint8_t* encoded) {
  return load_big_u64(encoded) & ~std::uint64_t{0} << (longest_in_a_word - *encoded);
}

[[gnu::noinline]] inline WideKey wide_key(const std::uint8_t* encoded) {
  WideKey key{};
  const unsigned length = *encoded;
  std::memcpy(key.data(), encoded, encoded_size(length));
  if (length % 8 != 0) key[1 + length / 8] &= static_cast<std::uint8_t>(0xff00U >> (length % 8));
  return key;
}

inline void store(const std::uint8_t* encoded, std::size_t cell_size, std::uint8_t* cell) {
  if (cell_size == 4) {
    store_big_u32(cell, word_key(encoded) >> 32);
  } else if (cell_size == 8) {
    store_big_u64(cell, word_key(encoded));
  } else {
    put(wide_key(encoded), cell);
  }
}

// Bits past the length do not count (RFC 4271 §4.3).
inline bool is_same(const std::uint8_t* stored, const std::uint8_t* encoded) {
  const unsigned length = *stored;
  if (length <= longest_in_a_word) [[likely]] {
    return (load_big_u64(stored) ^ load_big_u64(encoded)) >> (longest_in_a_word - length) == 0;
  }
  return std::memcmp(stored, wide_key(encoded).data(), sizeof(WideKey)) == 0;
}

}  // namespace kestrel::prefix_keys
