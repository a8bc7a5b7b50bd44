#include "workload/codec.hpp"

#include <ranges>
#include <stdexcept>
#include <utility>

namespace kestrel::bench {
namespace {

constexpr std::uint8_t well_known = 0x40;
constexpr std::uint8_t optional_local = 0x80;
constexpr std::uint8_t optional_transitive = 0xc0;
constexpr std::uint8_t as_sequence = 2;

constexpr std::uint16_t afi(Family family) { return family == Family::ipv4 ? 1 : 2; }

// The order of a path counts. That of communities does not, since some routers sort them.
class Hasher {
 public:
  void add_origin(std::uint8_t origin) { unordered_ += mix(std::uint64_t{origin + 1U} << 32U); }
  void add_as(std::uint32_t asn) { ordered_ = mix(ordered_ + asn); }
  void add_community(std::uint32_t community) { unordered_ += mix(community); }
  void add_community(const LargeCommunity& parts) {
    unordered_ += mix(mix(mix(parts[0]) + parts[1]) + parts[2]);
  }
  void add_value(AttributeType type, std::uint32_t value) {
    unordered_ += mix((static_cast<std::uint64_t>(type) << 40U) | value);
  }
  void remove_community(std::uint32_t community) { unordered_ -= mix(community); }
  [[nodiscard]] Fingerprint result() const { return (mix(ordered_ ^ unordered_) >> 32U) | 1U; }

 private:
  static std::uint64_t mix(std::uint64_t value) {
    value = (value + 1) * 0x9e3779b97f4a7c15;
    return value ^ (value >> 29U);
  }

  std::uint64_t ordered_ = 0;
  std::uint64_t unordered_ = 0;
};

void put(Stream& out, Bytes bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void append_message(Stream& out, MessageType type, Bytes body) {
  out.insert(out.end(), 16, 0xff);
  put16(out, header_size + body.size());
  out.push_back(static_cast<std::uint8_t>(type));
  put(out, body);
}

void put_attribute_header(Stream& out, std::uint8_t flags, AttributeType type, std::size_t size) {
  out.push_back(size > 255 ? flags | 0x10U : flags);
  out.push_back(static_cast<std::uint8_t>(type));
  if (size > 255) out.push_back(size >> 8U);
  out.push_back(size);
}

void put_prefix(Stream& out, Key key) {
  out.push_back(length_of(key));
  put(out, Bytes{address_of(key)}.first((length_of(key) + 7) / 8));
}

Stream encode_attributes(const Route& route, Host next_hop, Family family) {
  Stream out;
  out.reserve(128);
  put_attribute_header(out, well_known, AttributeType::origin, 1);
  out.push_back(route.origin);
  put_attribute_header(out, well_known, AttributeType::path, 2 + (4 * route.path.size()));
  out.push_back(as_sequence);
  out.push_back(route.path.size());
  for (const std::uint32_t asn : route.path) put32(out, asn);
  if (family == Family::ipv4) {
    put_attribute_header(out, well_known, AttributeType::next_hop, 4);
    put(out, next_hop.address(family).bytes());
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

Stream ipv6_reach(Host next_hop, Bytes prefixes) {
  Stream out;
  put_attribute_header(out, optional_local, AttributeType::reach, 21 + prefixes.size());
  put(out, std::array<std::uint8_t, 4>{0, afi(Family::ipv6), 1, 16});
  put(out, next_hop.address(Family::ipv6).bytes());
  out.push_back(0);
  put(out, prefixes);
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

void require(bool condition, const char* fault) {
  if (!condition) throw std::runtime_error{std::string{"the router sent "} + fault};
}

void decode_prefixes(Bytes field, Family family, Fingerprint route, std::vector<Change>& changes) {
  for (Reader reader{field}; !reader.empty();) {
    const unsigned length = reader.u8();
    require(length <= longest_key, "a prefix longer than any in the table");
    std::uint64_t bits = 0;
    unsigned shift = 64;
    for (const std::uint64_t byte : reader.take((length + 7) / 8)) bits |= byte << (shift -= 8);
    require(reader.ok(), "a truncated prefix");
    changes.push_back({make_key(family, bits, length), route});
  }
}

void hash_path(Bytes value, bool own_as_first, Hasher& hasher) {
  Reader path{value};
  while (!path.empty()) {
    require(path.u8() == as_sequence, "a path segment that is no sequence");
    for (unsigned count = path.u8(); count > 0; --count) {
      if (std::exchange(own_as_first, false)) {
        require(path.u32() == router_asn, "a path that starts with another AS than its own");
      } else {
        hasher.add_as(path.u32());
      }
    }
  }
  require(path.ok() && !own_as_first, "a truncated path");
}

Family take_family(Reader& reader) {
  const Family family = reader.u16() == afi(Family::ipv4) ? Family::ipv4 : Family::ipv6;
  reader.u8();
  return family;
}

}  // namespace

Fingerprint fingerprint(const Route& route, std::optional<Host> next_hop) {
  Hasher hasher;
  hasher.add_origin(route.origin);
  for (const std::uint32_t asn : route.path) hasher.add_as(asn);
  for (const std::uint32_t community : route.communities) hasher.add_community(community);
  for (const LargeCommunity& community : route.large_communities) hasher.add_community(community);
  if (next_hop) {
    hasher.add_value(AttributeType::next_hop,
                     load_big_u32(next_hop->address(Family::ipv4).bytes().data()));
    if (route.med != 0) hasher.add_value(AttributeType::med, route.med);
  }
  return hasher.result();
}

void put16(Stream& out, std::size_t value) {
  out.push_back(value >> 8U);
  out.push_back(value);
}

void put32(Stream& out, std::uint32_t value) {
  put16(out, value >> 16U);
  put16(out, value);
}

Stream open_message(const Peer& peer, PerFamily<bool> families, std::uint16_t hold_time) {
  constexpr std::uint32_t as_trans = 23456;
  Stream capabilities{65, 4};
  put32(capabilities, peer.asn);
  for (const Family family : all_families) {
    if (!families[family]) continue;
    put(capabilities, std::array<std::uint8_t, 2>{1, 4});
    put16(capabilities, afi(family));
    put16(capabilities, 1);
  }
  Stream body{4};
  put16(body, peer.asn > 0xffff ? as_trans : peer.asn);
  put16(body, hold_time);
  put(body, peer.host.address(Family::ipv4).bytes());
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

void append_announcement(Stream& out, const Route& route, Host next_hop,
                         std::span<const Key> keys) {
  const Family family = family_of(keys.front());
  const Stream attributes = encode_attributes(route, next_hop, family);
  constexpr std::size_t overhead = header_size + 4 + 25 + 8;  // lengths, MP_REACH, one more prefix
  Stream prefixes;
  for (auto key = keys.begin(); key != keys.end(); prefixes.clear()) {
    while (key != keys.end() && overhead + attributes.size() + prefixes.size() < max_message_size) {
      put_prefix(prefixes, *key++);
    }
    if (family == Family::ipv4) {
      append_update(out, {}, attributes, prefixes);
    } else {
      Stream all = ipv6_reach(next_hop, prefixes);
      put(all, attributes);
      append_update(out, {}, all, {});
    }
  }
}

void append_withdrawals(Stream& out, std::span<const Key> ipv4_keys) {
  constexpr std::size_t keys_in_a_message = 800;
  for (std::size_t first = 0; first < ipv4_keys.size(); first += keys_in_a_message) {
    Stream prefixes;
    const std::size_t count = std::min(keys_in_a_message, ipv4_keys.size() - first);
    for (const Key key : ipv4_keys.subspan(first, count)) put_prefix(prefixes, key);
    append_update(out, prefixes, {}, {});
  }
}

void append_end_of_rib(Stream& out, Family family) {
  Stream attributes;
  if (family == Family::ipv6) {
    put_attribute_header(attributes, optional_local, AttributeType::unreach, 3);
    put(attributes, std::array<std::uint8_t, 3>{0, afi(Family::ipv6), 1});
  }
  append_update(out, {}, attributes, {});
}

void decode_update(Bytes message, Additions additions, std::vector<Change>& changes) {
  Reader body{message.subspan(header_size)};
  decode_prefixes(body.take(body.u16()), Family::ipv4, no_route, changes);
  Reader attributes{body.take(body.u16())};
  Hasher hasher;
  Bytes reach;
  bool looped = false;
  while (!attributes.empty()) {
    const Attribute attribute = take_attribute(attributes);
    Reader value{attribute.value};
    if (attribute.type == AttributeType::origin) {
      hasher.add_origin(value.u8());
    } else if (attribute.type == AttributeType::path) {
      hash_path(attribute.value, additions.own_as, hasher);
      value.u16();
      looped = additions.client_asn != 0 && value.u32() == additions.client_asn;
    } else if (attribute.type == AttributeType::next_hop || attribute.type == AttributeType::med) {
      if (additions.client_asn != 0) hasher.add_value(attribute.type, value.u32());
    } else if (attribute.type == AttributeType::large_communities) {
      while (!value.empty()) hasher.add_community({value.u32(), value.u32(), value.u32()});
    } else if (attribute.type == AttributeType::communities) {
      while (!value.empty()) hasher.add_community(value.u32());
    } else if (attribute.type == AttributeType::reach) {
      reach = attribute.value;
    } else if (attribute.type == AttributeType::unreach) {
      const Family family = take_family(value);
      decode_prefixes(value.rest(), family, no_route, changes);
    }
  }
  require(body.ok() && attributes.ok(), "an UPDATE whose lengths do not add up");
  if (additions.tag != 0) hasher.remove_community((router_asn << 16U) | additions.tag);
  const Fingerprint route = looped ? no_route : hasher.result();
  decode_prefixes(body.rest(), Family::ipv4, route, changes);
  if (!reach.empty()) {
    Reader value{reach};
    const Family family = take_family(value);
    value.take(value.u8() + 1U);
    decode_prefixes(value.rest(), family, route, changes);
  }
}

}  // namespace kestrel::bench
