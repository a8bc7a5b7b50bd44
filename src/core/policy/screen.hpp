#pragma once

#include "core/policy/rule.hpp"

namespace kestrel {

// A test that a route must pass, as it reaches a filter, for one of the rules to apply to it.
//
// Two filters treat a route alike if it passes screens with the same identities in both, and so one
// of them can be run for the two.
struct Screen {
  std::uint64_t identity = 0;
  std::vector<const Condition*> on_prefix;  // each has a list
  std::vector<const Condition*> on_path;
  std::vector<const Condition*> on_other_attributes;
  std::vector<std::uint32_t> needs_one_of;  // if any: a path without these ASes fails
  bool needs_class = false;                 // it tells prefixes apart by more than those lists
};

// They point into the rules.
std::vector<Screen> screens_of(const Rules& rules, FilterContext context);

}  // namespace kestrel
