#include "core/flowspec/messages.hpp"

#include "core/wire/attribute_encoder.hpp"
#include "core/wire/message.hpp"

namespace kestrel::flow {
namespace {

constexpr std::size_t long_form = 0xf0;  // RFC 8955 §4.1

// Returns the message's length.
std::size_t encode_update(AttributeType type, Family family, const Match* match, Bytes attributes,
                          Buffer& out) {
  Buffer value;
  value.u16(afi_of(family));
  value.u8(flowspec_safi);
  if (type == AttributeType::mp_reach) value.u16(0);  // no next hop
  if (match != nullptr) {
    const Buffer nlri = match->encode();
    nlri.size() < long_form ? value.u8(static_cast<std::uint8_t>(nlri.size()))
                            : value.u16(static_cast<std::uint16_t>(long_form << 8 | nlri.size()));
    value.append(nlri.bytes());
  }
  const std::size_t start = begin_message(MessageType::update, out);
  out.u32(0);
  encode({attribute_flag::optional, type, value.bytes()}, out);
  out.append(attributes);
  const std::size_t length = out.size() - start;
  store_big_u16(out.data() + start + header_size + 2,
                static_cast<std::uint16_t>(length - empty_update_size));
  finish_message(start, out);
  return length;
}

}  // namespace

Listing read_listing(Bytes value, bool is_reach, PerFamily<bool> families) {
  Reader reader{value};
  const std::optional<Family> family = family_of(reader.u16(), unicast_safi);
  if (reader.u8() != flowspec_safi || !family || !families[*family]) return {};
  if (is_reach) reader.take(reader.u8() + 1U);
  Listing listing{*family};
  while (!reader.empty()) {
    std::size_t length = reader.u8();
    if (length >= long_form) length = (length - long_form) << 8 | reader.u8();
    auto match = Match::decode(*family, reader.take(length));
    if (!match) return {*family, {}, reader.ok() ? match.error() : "it is cut short"};
    listing.matches.push_back(std::move(*match));
  }
  return listing;
}

bool encode_announcement(const Match& match, Bytes attributes, std::size_t limit, Buffer& out) {
  const std::size_t start = out.size();
  if (encode_update(AttributeType::mp_reach, match.family(), &match, attributes, out) <= limit)
    return true;
  out.truncate(start);
  return false;
}

void encode_withdrawal(const Match& match, Buffer& out) {
  encode_update(AttributeType::mp_unreach, match.family(), &match, {}, out);
}

void encode_end_of_rib(Family family, Buffer& out) {
  encode_update(AttributeType::mp_unreach, family, nullptr, {}, out);
}

}  // namespace kestrel::flow
