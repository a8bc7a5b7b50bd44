#pragma once

#include <cstdint>
#include <string>

#include "core/base/address.hpp"

namespace kestrel::bench {

// A prefix of at most 56 bits in one word: its address, then a bit for IPv6, then its length.
enum class Key : std::uint64_t {};

inline constexpr unsigned longest_key = 56;

constexpr Key make_key(Family family, std::uint64_t leading_bits, unsigned length) {
  const std::uint64_t mask = ~(~std::uint64_t{0} >> length);
  return Key{(leading_bits & mask) | (family == Family::ipv6 ? 0x80U : 0U) | length};
}
constexpr unsigned length_of(Key key) { return static_cast<std::uint64_t>(key) & 0x7fU; }
constexpr Family family_of(Key key) {
  return (static_cast<std::uint64_t>(key) & 0x80U) != 0 ? Family::ipv6 : Family::ipv4;
}
inline std::array<std::uint8_t, 8> address_of(Key key) {
  std::array<std::uint8_t, 8> bytes{};
  boost::endian::store_big_u64(bytes.data(), static_cast<std::uint64_t>(key) >> 8U << 8U);
  return bytes;
}
inline std::string to_string(Key key) {
  return to_string(Prefix{Address{family_of(key), address_of(key)}, length_of(key)});
}

}  // namespace kestrel::bench
