#pragma once

#include "core/policy/rule.hpp"

namespace kestrel {

inline constexpr std::uint32_t longest_baseline_path = 100;

// The import rules that every external session on the public Internet needs. They only reject.
// `location` is where the operator turned them on.
Rules internet_baseline(Asn neighbor, std::shared_ptr<const PrefixList> own_prefixes,
                        std::string_view location);

}  // namespace kestrel
