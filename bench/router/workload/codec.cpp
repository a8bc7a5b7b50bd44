#include "workload/codec.hpp"

#include <stdexcept>
#include <utility>

namespace kestrel::bench {
namespace {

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

void put_prefix(Stream& out, Key key) {
  out.push_back(length_of(key));
  put(out, Bytes{address_of(key)}.first((length_of(key) + 7) / 8));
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

void append_announcement(Stream& out, const Route& route, Host next_hop,
                         std::span<const Key> keys) {
  const Family family = family_of(keys.front());
  const Address hop = next_hop.address(family);
  const Stream attributes =
      encode_attributes(route, family == Family::ipv4 ? std::optional{hop} : std::nullopt);
  constexpr std::size_t overhead = header_size + 4 + 25 + 8;  // lengths, MP_REACH, one more prefix
  Stream prefixes;
  for (auto key = keys.begin(); key != keys.end(); prefixes.clear()) {
    while (key != keys.end() && overhead + attributes.size() + prefixes.size() < max_message_size) {
      put_prefix(prefixes, *key++);
    }
    if (family == Family::ipv4) {
      append_update(out, {}, attributes, prefixes);
    } else {
      Stream all = ipv6_reach(hop, prefixes);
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
