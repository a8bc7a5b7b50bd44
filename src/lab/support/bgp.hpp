#pragma once

#include <array>
#include <optional>
#include <vector>

#include "core/base/address.hpp"

// The little of BGP's format that the lab and the benchmarks need to read a recording and to play
// a neighbor. It shares no wire code with the daemon that they check.

namespace kestrel::lab::bgp {

using Stream = std::vector<std::uint8_t>;

inline constexpr std::size_t header_size = 19;
inline constexpr std::size_t max_message_size = 4096;
enum class MessageType : std::uint8_t { open = 1, update = 2, notification = 3, keepalive = 4 };

inline std::size_t message_size(Bytes header) { return load_big_u16(&header[16]); }
inline MessageType message_type(Bytes header) { return MessageType{header[18]}; }

constexpr std::uint8_t afi(Family family) { return family == Family::ipv4 ? 1 : 2; }
inline constexpr std::uint8_t as_sequence = 2;
inline constexpr std::uint8_t long_length_flag = 0x10;

enum class AttributeType : std::uint8_t {
  reserved = 0,
  origin = 1,
  path = 2,
  next_hop = 3,
  med = 4,
  communities = 8,
  reach = 14,
  unreach = 15,
  large_communities = 32,
};

struct Attribute {
  AttributeType type{};
  Bytes value;
};

inline Attribute take_attribute(Reader& attributes) {
  const bool is_long = (attributes.u8() & long_length_flag) != 0;
  const AttributeType type{attributes.u8()};
  return {type, attributes.take(is_long ? attributes.u16() : attributes.u8())};
}

using LargeCommunity = std::array<std::uint32_t, 3>;

struct Route {
  std::uint8_t origin = 0;
  std::vector<std::uint32_t> path;
  std::vector<std::uint32_t> communities;
  std::vector<LargeCommunity> large_communities;
  std::uint32_t med = 0;  // sent unless zero
};

void put(Stream& out, Bytes bytes);
void put16(Stream& out, std::size_t value);
void put32(Stream& out, std::uint32_t value);
// An IPv6 route's next hop goes in ipv6_reach() instead.
Stream encode_attributes(const Route& route, std::optional<Address> ipv4_next_hop);
Stream ipv6_reach(const Address& next_hop, Bytes prefixes);

Stream open_message(std::uint32_t asn, std::uint32_t id, PerFamily<bool> families,
                    std::uint16_t hold_time);
Stream keepalive_message();
void append_update(Stream& out, Bytes withdrawn, Bytes attributes, Bytes announced);
void append_end_of_rib(Stream& out, Family family);

}  // namespace kestrel::lab::bgp
