#pragma once

#include <algorithm>
#include <span>

#include "catalogs/format.hpp"
#include "core/wire/message.hpp"

// Reads and changes a whole OPEN of Kestrel's in place, as it travels.

namespace kestrel::sim {

// Calls `visit` with each capability's code, which it may change, and value.
template <typename Visit>
void for_each_capability(std::span<std::uint8_t> open, const Visit& visit) {
  constexpr std::size_t first_capability = header_size + 12;
  for (std::size_t at = first_capability; at < open.size(); at += 2 + open[at + 1]) {
    visit(open[at], open.subspan(at + 2, open[at + 1]));
  }
}

// Gives four-byte ASes and extended messages an unassigned code.
inline void hide_modern_capabilities(std::span<std::uint8_t> open) {
  for_each_capability(open, [](std::uint8_t& code, Bytes /*value*/) {
    if (code == 65 || code == 6) code = 200;
  });
}

inline std::optional<bool> says_it_reflects(std::span<std::uint8_t> open) {
  std::optional<bool> reflects;
  for_each_capability(open, [&](std::uint8_t code, Bytes value) {
    if (code == 240) reflects = value.back() == 1;
  });
  return reflects;
}

inline std::uint16_t features_of(std::span<std::uint8_t> open) {
  std::uint16_t features = 0;
  for_each_capability(open, [&](std::uint8_t code, Bytes value) {
    if (code == catalogs::capability_code) features |= catalogs::features_in(value);
  });
  return features;
}

inline bool offers_catalogs(std::span<std::uint8_t> open) {
  bool offers = false;
  for_each_capability(open, [&](std::uint8_t code, Bytes value) {
    offers |=
        code == catalogs::capability_code && std::ranges::equal(value, catalogs::capability_value);
  });
  return offers;
}

}  // namespace kestrel::sim
