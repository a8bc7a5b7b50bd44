#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/policy/filter.hpp"
#include "core/policy/prefix_list.hpp"

// What a router originates only while its host or its learned routes bear it out.

namespace kestrel {

// Whether a neighbor gets a generated default route while none is learned.
enum class DefaultRoute : std::uint8_t { no, always, while_provider };

struct ConditionalPrefix {
  Prefix prefix;
  Attributes attributes;

  bool operator==(const ConditionalPrefix&) const = default;
};

// One [[originate]]. It has either prefixes, or sources and a filter.
struct Origination {
  std::string location;  // FILE:LINE
  std::vector<ConditionalPrefix> prefixes;
  std::vector<Prefix> witnesses;  // any one will do; without them each prefix is its own
  std::vector<PrefixRange> while_learned;
  std::vector<PrefixRange> unless_learned;
  bool hides_specifics = false;
  bool takes_connected = false;
  bool takes_static = false;
  PerFamily<bool> takes_default_route;
  std::shared_ptr<const Filter> filter;  // null accepts everything

  [[nodiscard]] bool follows_learned_routes() const {
    return !while_learned.empty() || !unless_learned.empty();
  }
  // The prefix is announced only while nobody else announces it.
  [[nodiscard]] bool stands_by_for(const Prefix& prefix) const {
    return std::ranges::any_of(unless_learned, [&](const PrefixRange& range) {
      return range.prefix.contains(prefix) && range.shortest <= prefix.length() &&
             prefix.length() <= range.longest;
    });
  }
  bool operator==(const Origination&) const = default;
};

}  // namespace kestrel
