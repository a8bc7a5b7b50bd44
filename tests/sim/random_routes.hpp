#pragma once

#include <gtest/gtest.h>

#include "core/base/attributes.hpp"
#include "core/wire/attribute_encoder.hpp"
#include "core/wire/nlri.hpp"
#include "sim/world/dice.hpp"

// Material for the property tests.

namespace kestrel::sim {

// Stops at the first seed that fails, and names it.
template <typename Property>
void for_each_seed(std::uint64_t count, const Property& property) {
  for (std::uint64_t seed = 1; seed <= count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Dice dice{Seed{seed}};
    property(dice);
  }
}

template <typename Make>
auto several(std::size_t count, const Make& make) {
  std::vector<decltype(make())> values(count);
  std::ranges::generate(values, make);
  return values;
}

inline std::vector<std::uint8_t> random_bytes(Dice& dice, std::size_t count) {
  return several(count, [&] { return static_cast<std::uint8_t>(dice.bits()); });
}

inline Address random_address(Dice& dice, Family family) {
  return {family, random_bytes(dice, address_size(family))};
}

inline Prefix random_prefix(Dice& dice, Family family) {
  const unsigned length = dice.one_in(2) ? 24 : dice.between(0, address_bits(family));
  return {random_address(dice, family), length};
}

inline Buffer as_nlri(std::span<const Prefix> prefixes) {
  Buffer nlri;
  for (const Prefix& prefix : prefixes) encode(prefix, nlri);
  return nlri;
}

// Any that a decoder could have produced. Lengths cluster where the encoding changes.
inline Attributes random_attributes(Dice& dice, Family hop_family) {
  const auto word = [&] { return static_cast<std::uint32_t>(dice.bits()); };
  const auto length = [&](std::size_t edge) -> std::size_t {
    return dice.one_in(8) ? edge + dice.below(3) : dice.below(3);
  };
  Attributes route{.origin = static_cast<Origin>(dice.below(3)),
                   .next_hop = random_address(dice, hop_family)};
  const std::uint32_t largest_asn = dice.one_in(2) ? 20'000 : 4'000'000'000;
  route.path = several(length(dice.pick(std::array{62, 126, 254, 509})),
                       [&] { return Asn{dice.between(1, largest_asn)}; });
  if (hop_family == Family::ipv6 && dice.one_in(2)) {
    route.link_local_next_hop = random_address(dice, hop_family);
  }
  if (dice.one_in(2)) route.med = dice.one_in(4) ? 0 : word();
  if (dice.one_in(2)) route.local_pref = word();
  if (dice.one_in(2)) route.only_to_customer = Asn{word()};
  if (dice.one_in(2)) route.originator = RouterId{word()};
  route.cluster_list = several(length(63), [&] { return RouterId{word()}; });
  route.communities = several(length(63), [&] { return Community{word()}; });
  route.large_communities = several(length(20), [&] { return LargeCommunity{word(), 1, word()}; });
  std::ranges::sort(route.large_communities);
  if (!route.communities.empty() && dice.one_in(4)) {
    route.partial = rule_for(AttributeType::communities).partial_bit;
  }
  Buffer opaque;
  for (const std::uint8_t type : {20, 99, 255}) {
    if (!dice.one_in(4)) continue;
    const std::vector<std::uint8_t> value = random_bytes(dice, length(254));
    encode(
        {attribute_flag::optional_transitive | attribute_flag::partial, AttributeType{type}, value},
        opaque);
  }
  route.opaque.assign(opaque.bytes().begin(), opaque.bytes().end());
  return route;
}

}  // namespace kestrel::sim
