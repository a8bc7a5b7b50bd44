#include "core/wire/message.hpp"

#include <cassert>
#include <utility>

namespace kestrel {
namespace {

constexpr std::uint8_t reflector_notice_subtype = 240;

// RFC 4271 §6.1, RFC 2918 §3, RFC 8654 §4.
bool length_suits(MessageType type, std::size_t length) {
  switch (type) {
    case MessageType::open:
      return length >= header_size + 10 && length <= classic_message_limit;
    case MessageType::update:
    case MessageType::route_refresh:
      return length >= header_size + 4;
    case MessageType::notification:
      return length >= header_size + 2;
    case MessageType::keepalive:
      return length == header_size;
    case MessageType::catalogs:
      break;
  }
  return length >= header_size;
}

}  // namespace

std::expected<std::optional<Message>, Notification> frame_message(Bytes input) {
  if (input.size() < header_size) return std::nullopt;
  if (!starts_with_marker(input.data())) {
    return std::unexpected(Notification{ErrorCode::connection_not_synchronized});
  }
  const std::size_t length = load_big_u16(&input[marker_size]);
  const MessageType type{input[marker_size + 2]};
  if (!length_suits(type, length)) {
    return std::unexpected(Notification{
        ErrorCode::bad_message_length, {}, {input[marker_size], input[marker_size + 1]}});
  }
  const bool is_standard = type >= MessageType::open && type <= MessageType::route_refresh;
  if (!is_standard && type != MessageType::catalogs) {
    return std::unexpected(bad_message_type(type));
  }
  if (input.size() < length) return std::nullopt;
  return Message{type, input.subspan(header_size, length - header_size)};
}

Notification bad_message_type(MessageType type) {
  return {ErrorCode::bad_message_type, {}, {std::to_underlying(type)}};
}

std::size_t begin_message(MessageType type, Buffer& out) {
  const std::size_t start = out.size();
  write_header(type, 0, out.extend(header_size));
  return start;
}

void finish_message(std::size_t start, Buffer& out) {
  const std::size_t length = out.size() - start;
  assert(length <= extended_message_limit);
  store_big_u16(out.data() + start + marker_size, static_cast<std::uint16_t>(length));
}

std::optional<Family> family_of(std::uint16_t afi, std::uint16_t safi) {
  for (const Family family : all_families) {
    if (afi == afi_of(family) && safi == unicast_safi) return family;
  }
  return std::nullopt;
}

void encode_keepalive(Buffer& out) {
  finish_message(begin_message(MessageType::keepalive, out), out);
}

void encode_route_refresh(Family family, Buffer& out, std::uint8_t safi) {
  const std::size_t start = begin_message(MessageType::route_refresh, out);
  out.u16(afi_of(family));
  out.u8(0);
  out.u8(safi);
  finish_message(start, out);
}

std::optional<Family> decode_route_refresh(Bytes body, std::uint8_t wanted_safi) {
  Reader reader{body};
  const std::uint16_t afi = reader.u16();
  const std::uint8_t subtype = reader.u8();
  const std::uint8_t safi = reader.u8();
  if (subtype != 0) return std::nullopt;  // RFC 7313's markers, which we did not offer
  return safi == wanted_safi ? family_of(afi, unicast_safi) : std::nullopt;
}

void encode_reflector_notice(bool reflects, Buffer& out) {
  const std::size_t start = begin_message(MessageType::route_refresh, out);
  out.u16(0);  // no family
  out.u8(reflector_notice_subtype);
  out.u8(reflects ? 1 : 0);
  finish_message(start, out);
}

std::optional<bool> decode_reflector_notice(Bytes body) {
  Reader reader{body};
  if (reader.u16() != 0 || reader.u8() != reflector_notice_subtype) return std::nullopt;
  return reader.u8() == 1;
}

}  // namespace kestrel
