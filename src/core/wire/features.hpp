#pragma once

#include <cstdint>
#include <utility>

namespace kestrel {

// Records beyond those of the catalog capability's version (docs/catalogs.md). Each is a bit of a
// capability of its own, and is in use on a session with catalogs if both OPENs have it.
enum class Feature : std::uint16_t { route_questions = 1, losses = 2, markers = 4 };

struct Features {
  std::uint16_t bits = 0;

  [[nodiscard]] constexpr bool has(Feature one) const {
    return (bits & std::to_underlying(one)) != 0;
  }
  constexpr Features operator&(Features other) const {
    return {static_cast<std::uint16_t>(bits & other.bits)};
  }
  bool operator==(const Features&) const = default;
};

inline constexpr Features our_features{0b111};

}  // namespace kestrel
