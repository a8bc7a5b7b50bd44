#pragma once

#include <optional>
#include <span>
#include <vector>

#include "workload/key.hpp"
#include "workload/plan.hpp"

// The benchmark's own BGP codec. It shares no wire code with the daemon that it checks.

namespace kestrel::bench {

using Stream = std::vector<std::uint8_t>;

inline constexpr std::size_t header_size = 19;
inline constexpr std::size_t max_message_size = 4096;
enum class MessageType : std::uint8_t { open = 1, update = 2, notification = 3, keepalive = 4 };

inline std::size_t message_size(Bytes header) { return load_big_u16(&header[16]); }
inline MessageType message_type(Bytes header) { return MessageType{header[18]}; }

// A hash of a route's ORIGIN, path and communities, which is what a receiver checks.
using Fingerprint = std::uint32_t;
inline constexpr Fingerprint no_route = 0;

using LargeCommunity = std::array<std::uint32_t, 3>;

struct Route {
  std::uint8_t origin = 0;
  std::vector<std::uint32_t> path;
  std::vector<std::uint32_t> communities;
  std::vector<LargeCommunity> large_communities;
  std::uint32_t med = 0;  // sent unless zero
};

// With `next_hop`, the hash also covers that and the MED, which a route server leaves alone.
Fingerprint fingerprint(const Route& route, std::optional<Host> next_hop = std::nullopt);

void put16(Stream& out, std::size_t value);
void put32(Stream& out, std::uint32_t value);
Stream open_message(const Peer& peer, PerFamily<bool> families, std::uint16_t hold_time);
Stream keepalive_message();
// The prefixes are of one family, and take as many messages as they need.
void append_announcement(Stream& out, const Route& route, Host next_hop, std::span<const Key> keys);
void append_withdrawals(Stream& out, std::span<const Key> ipv4_keys);
inline void append_withdrawal(Stream& out, Key ipv4_key) {
  append_withdrawals(out, {&ipv4_key, 1});
}
void append_end_of_rib(Stream& out, Family family);

struct Change {
  Key key{};
  Fingerprint fingerprint = no_route;
};

// What the router must have added to each route, which the fingerprint leaves out.
struct Additions {
  bool own_as = false;
  std::uint16_t tag = 0;
  // If set, the router is a route server, and the receiver has this AS. It drops routes that start
  // with it, as a real one would.
  std::uint32_t client_asn = 0;
};

// Appends an UPDATE's changes in order. Throws if it is malformed.
void decode_update(Bytes message, Additions additions, std::vector<Change>& changes);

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
  const bool long_form = (attributes.u8() & 0x10U) != 0;
  const AttributeType type{attributes.u8()};
  return {type, attributes.take(long_form ? attributes.u16() : attributes.u8())};
}

}  // namespace kestrel::bench
