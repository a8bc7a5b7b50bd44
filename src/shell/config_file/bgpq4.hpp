#pragma once

#include <functional>
#include <string_view>

#include "core/policy/prefix_list.hpp"

namespace kestrel::config {

// Visits the entries of a prefix list as `bgpq4 -j` prints it. Throws Error.
void parse_bgpq4(std::string_view text, const std::function<void(const PrefixRange&)>& visit);
// The same for AS numbers, as `bgpq4 -j -t` prints them.
void parse_bgpq4_asns(std::string_view text, const std::function<void(std::uint32_t)>& visit);

}  // namespace kestrel::config
