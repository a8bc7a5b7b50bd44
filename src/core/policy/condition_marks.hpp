#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "core/base/attributes.hpp"

// A conditional route names the routers whose conditions it rests on, as a path names ASes, so that
// none of them takes it for evidence. The marks are large communities that end in the router's AS
// and identifier. They cross eBGP, as a fabric needs, but no session with the Internet baseline.
// journal/aggregates.md has the reasons.

namespace kestrel {

inline constexpr std::uint32_t dependence_mark = 4'294'967'294;
// Of the one router that announces the route only while no other does.
inline constexpr std::uint32_t standby_mark = 4'294'967'293;

inline std::optional<LargeCommunity> standby_mark_of(std::span<const LargeCommunity> all) {
  const auto found = std::ranges::find(all, standby_mark, &LargeCommunity::global);
  return found == all.end() ? std::nullopt : std::optional{*found};
}

inline void remove_condition_marks(Attributes& route) {
  std::erase_if(route.large_communities, [](LargeCommunity community) {
    return community.global == dependence_mark || community.global == standby_mark;
  });
}

}  // namespace kestrel
