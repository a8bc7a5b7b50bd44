#pragma once

#include "core/policy/rule.hpp"

// Rules are read once for all neighbors, and the AS and address of some are known only when they
// call. Binding fills in what the rules leave open: PEER, "neighbor", and all that ASPA needs.

namespace kestrel {

bool needs_binding(const Rule& rule);
Rule bind_rule(Rule rule, const FilterSession& session, Asn own_asn);

// Why PEER cannot be this AS in the communities that are to be added, if it cannot.
std::optional<std::string_view> fault_of_peer(const Changes& changes, Asn peer, Asn own_asn);

}  // namespace kestrel
