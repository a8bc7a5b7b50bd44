#pragma once

#include <expected>

#include "core/policy/filter.hpp"
#include "core/policy/rule.hpp"

namespace kestrel {

// A route that rules make grow by more is rejected. It would fit in no message, and the table has
// room only for so much beyond a message.
inline constexpr std::size_t most_added_bytes = 65535;

// Each distinct prefix list or RPKI test of a filter takes one bit of the PrefixClass.
inline constexpr std::size_t max_prefix_tests = 64;

// Runs the rules in order until one accepts or rejects, and accepts what none decides.
std::expected<std::shared_ptr<const Filter>, std::string> make_filter(const Rules& rules,
                                                                      FilterContext context);

// For one of those, or null. Nothing if the result would have too many prefix tests.
std::optional<std::shared_ptr<const Filter>> with_first_rule(Rule rule, const Filter* filter);

// For two of those. A fingerprint leaves the codes out, since they decide nothing.
bool have_same_reason_codes(const Filter& one, const Filter& other);

}  // namespace kestrel
