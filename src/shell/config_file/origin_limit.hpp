#pragma once

#include "core/config/config.hpp"
#include "core/policy/rule.hpp"

namespace kestrel::config {

// Whether most of the Internet's table is kept out. `allowed` is its allow_prefixes_file, or null.
bool has_list(const PrefixList* allowed, const Rules& imports);

// The most origin ASes that the neighbor may send, if nothing else bounds what we take from it.
std::optional<std::uint64_t> origin_limit(const NeighborConfig& neighbor, bool has_list);

}  // namespace kestrel::config
