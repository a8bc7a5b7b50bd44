#pragma once

#include <functional>
#include <string_view>

#include "core/policy/prefix_list.hpp"

namespace kestrel::config {

// Visits the entries of a prefix list as `bgpq4 -j` prints it. Throws Error.
void parse_bgpq4(std::string_view text, const std::function<void(const PrefixRange&)>& visit);

}  // namespace kestrel::config
