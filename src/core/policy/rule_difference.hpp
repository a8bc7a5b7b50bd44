#pragma once

#include "core/policy/filter.hpp"
#include "core/policy/rule.hpp"

namespace kestrel {

// The routes that two versions of a list of rules may judge differently; nothing if any route may
// be.
//
// The rules at both ends that have kept their shape differ only where a list's answer does. Those
// between were edited, added or removed, and matter only to routes for which one of them fires.
std::optional<AffectedRoutes> difference(const Rules& before, const Rules& after,
                                         FilterContext context);

// The same as rules, which reject the routes that may be judged differently. They do not depend on
// what the rules that have stayed test. A route that comes with BLACKHOLE may be missed.
std::optional<Rules> telltale_rules(const Rules& before, const Rules& after, FilterContext context);

}  // namespace kestrel
