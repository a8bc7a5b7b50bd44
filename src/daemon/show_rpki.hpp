#pragma once

#include <string>

#include "rpki/roa_feed.hpp"

namespace kestrel {

// The answer to `kestrelctl show rpki`: a line for each cache.
std::string show_rpki(const rpki::RoaFeed& feed, bool json);

}  // namespace kestrel
