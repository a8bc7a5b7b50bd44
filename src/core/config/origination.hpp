#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/base/attributes.hpp"
#include "core/policy/filter.hpp"

// What a router originates only while its host bears it out.

namespace kestrel {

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
  bool takes_connected = false;
  bool takes_static = false;
  PerFamily<bool> takes_default_route;
  std::shared_ptr<const Filter> filter;  // null accepts everything

  bool operator==(const Origination&) const = default;
};

}  // namespace kestrel
