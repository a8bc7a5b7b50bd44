#include "core/wire/extended_communities.hpp"

#include <bit>
#include <cmath>

#include "core/wire/attribute_encoder.hpp"
#include "core/wire/open.hpp"

namespace kestrel {

Bytes extended_attribute_in(Bytes opaque) {
  for (Reader attributes{opaque}; !attributes.empty();) {
    const RawAttribute attribute = read_attribute(attributes);
    if (attribute.type == AttributeType::extended_communities) return attribute.value;
  }
  return {};
}

bool set_extended_communities(std::vector<std::uint8_t>& opaque,
                              std::span<const ExtendedCommunity> communities) {
  constexpr AttributeType type = AttributeType::extended_communities;
  if (communities.size_bytes() > 0xffff) return false;
  std::uint8_t flags = rule_for(type).flags;
  std::size_t start = 0;  // of the attribute, or of its place in the order of types
  std::size_t end = 0;
  for (Reader attributes{opaque}; !attributes.empty();) {
    const RawAttribute attribute = read_attribute(attributes);
    if (attribute.type > type) break;
    end = opaque.size() - attributes.rest().size();
    if (attribute.type < type) start = end;
    if (attribute.type == type) flags = attribute.flags;  // a partial bit must stay
  }
  thread_local std::vector<std::uint8_t> value;
  value.resize(communities.size_bytes());
  for (std::uint8_t* out = value.data(); const ExtendedCommunity community : communities) {
    store_big_u32(out, std::to_underlying(community) >> 32);
    store_big_u32(out + 4, static_cast<std::uint32_t>(std::to_underlying(community)));
    out += sizeof(community);
  }
  thread_local Buffer encoded;
  encoded.clear();
  if (!value.empty()) encode({flags, type, value}, encoded);
  const auto at = [&](std::size_t offset) {
    return std::next(opaque.begin(), static_cast<std::ptrdiff_t>(offset));
  };
  opaque.insert(opaque.erase(at(start), at(end)), encoded.bytes().begin(), encoded.bytes().end());
  return true;
}

ExtendedCommunity bandwidth_community(Asn asn, std::uint32_t megabits) {
  const std::uint64_t owner = std::to_underlying(asn > Asn{0xffff} ? as_trans : asn);
  const auto bytes = static_cast<float>(double{bytes_in_a_megabit} * megabits);
  return ExtendedCommunity{0x0004ULL << 48 | owner << 32 | std::bit_cast<std::uint32_t>(bytes)};
}

std::optional<float> bandwidth_in(Bytes opaque) {
  std::optional<float> lowest;
  for (const ExtendedCommunity community : extended_communities_in(opaque)) {
    const auto bytes = std::bit_cast<float>(static_cast<std::uint32_t>(community));
    if (is_bandwidth(community) && std::isfinite(bytes) && bytes > 0)
      lowest = std::min(bytes, lowest.value_or(bytes));
  }
  return lowest;
}

}  // namespace kestrel
