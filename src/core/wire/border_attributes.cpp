#include "core/wire/border_attributes.hpp"

#include "core/wire/attribute_encoder.hpp"

namespace kestrel {
namespace {

// Their transitive bit would carry them through every router that does not know them. A route
// server would pass them on even without it.
constexpr std::array confined_attributes{
    AttributeType{23},  // Tunnel Encapsulation, RFC 9012 §11
    AttributeType{26},  // AIGP, RFC 7311 §3.3
    AttributeType{28},  // Entropy Label Capability, RFC 7447
    AttributeType{40},  // Prefix-SID, RFC 8669 §4
    AttributeType{41},  // BIER, RFC 9793
};

constexpr std::size_t extended_community_size = 8;
constexpr std::uint16_t non_transitive_bit = 0x4000;  // RFC 4360 §6
constexpr std::uint16_t validation_state = 0x4300;    // RFC 8097 §2
constexpr std::uint16_t encapsulation = 0x030c;       // RFC 9012 §11

struct Unwanted {
  std::span<const AttributeType> types;
  bool (*is_community)(std::uint16_t type);

  [[nodiscard]] bool has(AttributeType type) const {
    return std::ranges::find(types, type) != types.end();
  }
  [[nodiscard]] bool has(Bytes community) const {
    return is_community(load_big_u16(community.data()));
  }
  [[nodiscard]] bool is_in(const RawAttribute& attribute) const {
    if (attribute.type != AttributeType::extended_communities) return has(attribute.type);
    for (Reader reader{attribute.value}; !reader.empty();) {
      if (has(reader.take(extended_community_size))) return true;
    }
    return false;
  }
};

void encode_wanted_communities(const RawAttribute& attribute, Unwanted unwanted, Buffer& out) {
  Buffer kept;
  for (Reader reader{attribute.value}; !reader.empty();) {
    if (const Bytes community = reader.take(extended_community_size); !unwanted.has(community)) {
      kept.append(community);
    }
  }
  if (!kept.empty()) encode({attribute.flags, attribute.type, kept.bytes()}, out);
}

bool is_clean(const std::vector<std::uint8_t>& opaque, Unwanted unwanted) {
  for (Reader reader{opaque}; !reader.empty();) {
    if (unwanted.is_in(read_attribute(reader))) return false;
  }
  return true;
}

// Allocates only if there is something to take out.
void strip(std::vector<std::uint8_t>& opaque, Unwanted unwanted) {
  if (is_clean(opaque, unwanted)) return;
  Buffer kept;
  for (Reader reader{opaque}; !reader.empty();) {
    const RawAttribute attribute = read_attribute(reader);
    if (attribute.type == AttributeType::extended_communities) {
      encode_wanted_communities(attribute, unwanted, kept);
    } else if (!unwanted.has(attribute.type)) {
      encode(attribute, kept);
    }
  }
  opaque.assign(kept.bytes().begin(), kept.bytes().end());
}

// A neighbor's other non-transitive communities, such as a link's bandwidth, are meant for us.
constexpr Unwanted unwanted_from_outside{confined_attributes, [](std::uint16_t type) {
                                           return type == validation_state || type == encapsulation;
                                         }};

}  // namespace

bool may_enter_the_as(const Attributes& attributes) {
  return is_clean(attributes.opaque, unwanted_from_outside);
}

void strip_entering_the_as(Attributes& attributes) {
  strip(attributes.opaque, unwanted_from_outside);
}

void strip_leaving_the_as(Attributes& attributes) {
  strip(attributes.opaque, {confined_attributes, [](std::uint16_t type) {
                              return (type & non_transitive_bit) != 0 || type == encapsulation;
                            }});
}

void drop_attributes(Attributes& attributes, std::span<const AttributeType> types) {
  strip(attributes.opaque, {types, [](std::uint16_t) { return false; }});
}

}  // namespace kestrel
