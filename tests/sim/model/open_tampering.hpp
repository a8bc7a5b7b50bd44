#pragma once

#include <optional>
#include <span>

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

// Lowers the limit on places to `most`, and returns it. Nothing if groups are not offered.
inline std::optional<std::uint32_t> cap_group_limit(std::span<std::uint8_t> open,
                                                    std::uint32_t most) {
  constexpr std::array<std::uint8_t, 5> lead{'K', 'R', 'G', 'P', 1};
  std::optional<std::uint32_t> limit;
  for_each_capability(open, [&](std::uint8_t code, std::span<std::uint8_t> value) {
    if (code != 239 || value.size() != 9 || !std::ranges::equal(value.first(5), lead)) return;
    limit = std::min(load_big_u32(&value[lead.size()]), most);
    store_big_u32(&value[lead.size()], *limit);
  });
  return limit;
}

}  // namespace kestrel::sim
