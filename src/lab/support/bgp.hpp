#pragma once

#include <cstddef>
#include <cstdint>

// The little of BGP's format that the lab needs to read a recording and to feed a router.

namespace kestrel::lab::bgp {

inline constexpr std::size_t marker_size = 16;
inline constexpr std::size_t header_size = 19;
inline constexpr std::size_t longest_message = 4096;

enum class Message : std::uint8_t { open = 1, update = 2, keepalive = 4 };
enum class Attribute : std::uint8_t {
  origin = 1,
  path = 2,
  next_hop = 3,
  communities = 8,
  large_communities = 32
};

inline constexpr std::uint8_t optional_flag = 0x80;
inline constexpr std::uint8_t transitive_flag = 0x40;
inline constexpr std::uint8_t long_length_flag = 0x10;
inline constexpr std::uint8_t as_sequence = 2;

}  // namespace kestrel::lab::bgp
