#pragma once

#include "core/policy/rule.hpp"

namespace kestrel {

// A community that a rule adds, and on which nothing else depends. Another value in its place would
// change only those bytes of the result, unless the route has one of the two already.
struct Tag {
  Tag() = default;
  explicit Tag(Community community) { store_big_u32(wire.data(), std::to_underlying(community)); }
  explicit Tag(LargeCommunity community) : is_large{true} {
    store_big_u32(wire.data(), community.global);
    store_big_u32(&wire[4], community.first);
    store_big_u32(&wire[8], community.second);
  }
  bool operator==(const Tag&) const = default;

  [[nodiscard]] Bytes bytes() const { return Bytes{wire}.first(is_large ? 12 : 4); }
  void write_to(std::uint8_t* out) const {
    is_large ? std::memcpy(out, wire.data(), 12) : std::memcpy(out, wire.data(), 4);
  }

  std::array<std::uint8_t, 12> wire{};
  bool is_large = false;
};

// A test that a route must pass, as it reaches a filter, for one of the rules to apply to it.
//
// Two filters treat a route alike if it passes screens with the same identities in both, and so one
// of them can be run for the two.
struct Screen {
  std::uint64_t identity = 0;
  std::vector<const Condition*> on_prefix;  // each has a list
  std::vector<const Condition*> on_path;
  std::vector<const Condition*> on_other_attributes;
  bool needs_class = false;  // it tells prefixes apart by more than those lists
  bool refuses = false;      // the filter refuses every route that passes it
  std::vector<Tag> tags;
  std::uint64_t identity_without_tags = 0;
};

// They point into the rules.
std::vector<Screen> screens_of(const Rules& rules, FilterContext context);

}  // namespace kestrel
