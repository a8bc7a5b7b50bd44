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
  route_groups = 240
};

inline constexpr std::size_t marker_size = 16;
inline constexpr std::size_t header_size = 19;
inline constexpr std::size_t classic_message_limit = 4096;
inline constexpr std::size_t extended_message_limit = 65535;  // RFC 8654
inline constexpr std::uint8_t unicast_safi = 1;

struct Message {
  MessageType type{};
  Bytes body;

  [[nodiscard]] std::size_t size() const { return header_size + body.size(); }
};

// The message at the front of `input`, or nothing while it is incomplete. Kestrel always offers
// extended messages, so it always accepts them.
std::expected<std::optional<Message>, Notification> frame_message(Bytes input);

Notification bad_message_type(MessageType type);

// Writes a header, and returns the offset that finish_message() needs to fill in the length.
std::size_t begin_message(MessageType type, Buffer& out);
void finish_message(std::size_t start, Buffer& out);

constexpr std::uint16_t afi_of(Family family) { return family == Family::ipv4 ? 1 : 2; }
// Nothing for any family but IPv4 and IPv6 unicast.
std::optional<Family> family_of(std::uint16_t afi, std::uint16_t safi);

void encode_keepalive(Buffer& out);
void encode_route_refresh(Family family, Buffer& out);
// The family to send again; nothing if the request is to be ignored.
std::optional<Family> decode_route_refresh(Bytes body);

}  // namespace kestrel
