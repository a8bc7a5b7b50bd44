#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "core/base/address.hpp"

namespace kestrel {

// Of sorted prefixes, those that lie in no other.
std::vector<Prefix> outermost_of(const auto& prefixes) {
  std::vector<Prefix> outermost;
  for (const Prefix& prefix : prefixes) {
    if (outermost.empty() || !outermost.back().contains(prefix)) outermost.push_back(prefix);
  }
  return outermost;
}

inline bool is_within(const std::vector<Prefix>& outermost, const Prefix& prefix) {
  const auto after = std::ranges::upper_bound(outermost, prefix);
  return after != outermost.begin() && std::prev(after)->contains(prefix);
}

// Its host bits repeat `filling`.
inline Address address_within(const Prefix& prefix, std::uint8_t filling) {
  std::array<std::uint8_t, address_size(Family::ipv6)> bytes{};
  std::ranges::copy(prefix.address().bytes(), bytes.begin());
  for (unsigned place = prefix.length(); place < address_bits(prefix.family()); ++place)
    bytes.at(place / 8) |= filling & (0x80 >> (place % 8));
  return {prefix.family(), bytes};
}

// As 0.0.0.0/1 and 2000::/3 are.
inline bool is_like_a_default(const Prefix& prefix) {
  constexpr PerFamily<unsigned> shortest_block{8, 16};
  return prefix.length() < shortest_block[prefix.family()];
}

}  // namespace kestrel
