#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "core/base/bytes.hpp"
#include "core/base/identity.hpp"

// Extended communities (RFC 4360), which routes keep in wire form in `Attributes::opaque`.

namespace kestrel {

enum class ExtendedCommunity : std::uint64_t {};

// The value of their attribute. Empty if there is none.
Bytes extended_attribute_in(Bytes opaque);

inline auto extended_communities_in(Bytes opaque) {
  const Bytes value = extended_attribute_in(opaque);
  return std::views::iota(0UZ, value.size() / sizeof(ExtendedCommunity)) |
         std::views::transform([value](std::size_t index) {
           return ExtendedCommunity{load_big_u64(&value[index * sizeof(ExtendedCommunity)])};
         });
}

// False, with nothing changed, if they are more than an attribute can hold.
bool set_extended_communities(std::vector<std::uint8_t>& opaque,
                              std::span<const ExtendedCommunity> communities);

void erase_extended_communities(std::vector<std::uint8_t>& opaque, const auto& is_unwanted) {
  std::vector<ExtendedCommunity> kept;
  if (std::ranges::none_of(extended_communities_in(opaque), is_unwanted)) return;
  std::ranges::remove_copy_if(extended_communities_in(opaque), std::back_inserter(kept),
                              is_unwanted);
  set_extended_communities(opaque, kept);
}

// The link bandwidth (draft-ietf-idr-link-bandwidth) has an AS, and bytes a second as a float.
inline constexpr float bytes_in_a_megabit = 125'000;

constexpr bool is_bandwidth(ExtendedCommunity community) {
  const std::uint64_t type = std::to_underlying(community) >> 48;
  return type == 0x0004 || type == 0x4004;
}
// The transitive form.
ExtendedCommunity bandwidth_community(Asn asn, std::uint32_t megabits);
// In bytes a second, the lowest if there are several. Only a positive number counts.
std::optional<float> bandwidth_in(Bytes opaque);

}  // namespace kestrel
