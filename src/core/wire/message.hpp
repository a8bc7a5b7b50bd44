#pragma once

#include <expected>
#include <optional>

#include "core/base/address.hpp"
#include "core/base/buffer.hpp"
#include "core/wire/notification.hpp"

// Framing (RFC 4271 §4.1), and the messages too small for a file of their own.

namespace kestrel {

enum class MessageType : std::uint8_t {
  open = 1,
  update = 2,
  notification = 3,
  keepalive = 4,
  route_refresh = 5,
  catalogs = 240
};

inline constexpr std::size_t marker_size = 16;
inline constexpr std::size_t header_size = 19;
inline constexpr std::size_t empty_update_size = header_size + 4;
inline constexpr std::size_t classic_message_limit = 4096;
inline constexpr std::size_t extended_message_limit = 65535;  // RFC 8654
inline constexpr std::uint8_t unicast_safi = 1;
inline constexpr std::uint8_t flowspec_safi = 133;

struct Message {
  MessageType type{};
  Bytes body;

  [[nodiscard]] std::size_t size() const { return header_size + body.size(); }
};

// The message at the front of `input`, or nothing while it is incomplete. Kestrel always offers
// extended messages, so it always accepts them.
std::expected<std::optional<Message>, Notification> frame_message(Bytes input);

inline bool starts_with_marker(const std::uint8_t* header) {
  return (load_big_u64(header) & load_big_u64(header + 8)) == ~std::uint64_t{0};
}

// The body of the message at the front of `input`, if that is a whole UPDATE with a sound header.
inline Bytes whole_update(Bytes input) {
  if (input.size() < header_size || !starts_with_marker(input.data()) ||
      MessageType{input[marker_size + 2]} != MessageType::update) {
    return {};
  }
  const std::size_t length = load_big_u16(&input[marker_size]);
  if (length < empty_update_size || length > input.size()) return {};
  return input.subspan(header_size, length - header_size);
}

Notification bad_message_type(MessageType type);

// Returns its end.
inline std::uint8_t* write_header(MessageType type, std::size_t length, std::uint8_t* out) {
  std::memset(out, 0xff, marker_size);
  store_big_u16(out + marker_size, static_cast<std::uint16_t>(length));
  out[marker_size + 2] = std::to_underlying(type);
  return out + header_size;
}
// Writes a header, and returns the offset that finish_message() needs to fill in the length.
std::size_t begin_message(MessageType type, Buffer& out);
void finish_message(std::size_t start, Buffer& out);

constexpr std::uint16_t afi_of(Family family) { return family == Family::ipv4 ? 1 : 2; }
// Nothing for any family but IPv4 and IPv6 unicast.
std::optional<Family> family_of(std::uint16_t afi, std::uint16_t safi);

void encode_keepalive(Buffer& out);
void encode_route_refresh(Family family, Buffer& out, std::uint8_t safi = unicast_safi);
// The family to send again; nothing if the request is to be ignored.
std::optional<Family> decode_route_refresh(Bytes body, std::uint8_t wanted_safi = unicast_safi);
// A ROUTE-REFRESH of a private subtype, which amends Open::reflects.
void encode_reflector_notice(bool reflects, Buffer& out);
std::optional<bool> decode_reflector_notice(Bytes body);

}  // namespace kestrel
