#include "lab/support/bgp.hpp"

#include <ranges>

namespace kestrel::lab::bgp {
namespace {

constexpr std::uint8_t well_known = 0x40;
constexpr std::uint8_t optional_local = 0x80;
constexpr std::uint8_t optional_transitive = 0xc0;

void append_message(Stream& out, MessageType type, Bytes body) {
  out.insert(out.end(), 16, 0xff);
  put16(out, header_size + body.size());
  out.push_back(static_cast<std::uint8_t>(type));
  put(out, body);
}

void put_attribute_header(Stream& out, std::uint8_t flags, AttributeType type, std::size_t size) {
  out.push_back(size > 255 ? flags | long_length_flag : flags);
  out.push_back(static_cast<std::uint8_t>(type));
  if (size > 255) out.push_back(size >> 8U);
  out.push_back(size);
}

}  // namespace

void put(Stream& out, Bytes bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void put16(Stream& out, std::size_t value) {
  out.push_back(value >> 8U);
  out.push_back(value);
}

void put32(Stream& out, std::uint32_t value) {
  put16(out, value >> 16U);
  put16(out, value);
}

Stream encode_attributes(const Route& route, std::optional<Address> ipv4_next_hop) {
  Stream out;
  out.reserve(128);
  put_attribute_header(out, well_known, AttributeType::origin, 1);
  out.push_back(route.origin);
  put_attribute_header(out, well_known, AttributeType::path, 2 + (4 * route.path.size()));
  out.push_back(as_sequence);
  out.push_back(route.path.size());
  for (const std::uint32_t asn : route.path) put32(out, asn);
  if (ipv4_next_hop) {
    put_attribute_header(out, well_known, AttributeType::next_hop, 4);
    put(out, ipv4_next_hop->bytes());
  }
  if (route.med != 0) {
    put_attribute_header(out, optional_local, AttributeType::med, 4);
    put32(out, route.med);
  }
  if (!route.communities.empty()) {
    put_attribute_header(out, optional_transitive, AttributeType::communities,
                         4 * route.communities.size());
    for (const std::uint32_t community : route.communities) put32(out, community);
  }
  if (!route.large_communities.empty()) {
    put_attribute_header(out, optional_transitive, AttributeType::large_communities,
                         12 * route.large_communities.size());
    for (const std::uint32_t part : std::views::join(route.large_communities)) put32(out, part);
  }
  return out;
}

Stream ipv6_reach(const Address& next_hop, Bytes prefixes) {
  Stream out;
  put_attribute_header(out, optional_local, AttributeType::reach, 21 + prefixes.size());
  put(out, std::array<std::uint8_t, 4>{0, afi(Family::ipv6), 1, 16});
  put(out, next_hop.bytes());
  out.push_back(0);
  put(out, prefixes);
  return out;
}

Stream open_message(std::uint32_t asn, std::uint32_t id, PerFamily<bool> families,
                    std::uint16_t hold_time) {
  constexpr std::uint32_t as_trans = 23456;
  Stream capabilities{65, 4};
  put32(capabilities, asn);
  for (const Family family : all_families) {
    if (!families[family]) continue;
    put(capabilities, std::array<std::uint8_t, 2>{1, 4});
    put16(capabilities, afi(family));
    put16(capabilities, 1);
  }
  Stream body{4};
  put16(body, asn > 0xffff ? as_trans : asn);
  put16(body, hold_time);
  put32(body, id);
  body.push_back(capabilities.size() + 2);
  body.push_back(2);
  body.push_back(capabilities.size());
  put(body, capabilities);
  Stream out;
  append_message(out, MessageType::open, body);
  return out;
}

Stream keepalive_message() {
  Stream out;
  append_message(out, MessageType::keepalive, {});
  return out;
}

void append_update(Stream& out, Bytes withdrawn, Bytes attributes, Bytes announced) {
  Stream body;
  body.reserve(4 + withdrawn.size() + attributes.size() + announced.size());
  put16(body, withdrawn.size());
  put(body, withdrawn);
  put16(body, attributes.size());
  put(body, attributes);
  put(body, announced);
  append_message(out, MessageType::update, body);
}

void append_end_of_rib(Stream& out, Family family) {
  Stream attributes;
  if (family == Family::ipv6) {
    put_attribute_header(attributes, optional_local, AttributeType::unreach, 3);
    put(attributes, std::array<std::uint8_t, 3>{0, afi(Family::ipv6), 1});
  }
  append_update(out, {}, attributes, {});
}

}  // namespace kestrel::lab::bgp
