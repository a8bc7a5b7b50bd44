#pragma once

#include "core/policy/rule.hpp"

// The rules that every external session on the public Internet needs. They only reject. `location`
// is where the operator turned them on.

namespace kestrel {

inline constexpr std::uint32_t longest_baseline_path = 100;

Rules import_baseline(Asn neighbor, Relationship relationship, bool takes_blackholes,
                      std::shared_ptr<const PrefixList> own_prefixes, std::string_view location);
Rules export_baseline(Relationship relationship, bool removes_private_as,
                      std::string_view location);

}  // namespace kestrel
