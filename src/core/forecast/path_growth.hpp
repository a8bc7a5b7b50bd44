#pragma once

#include "core/router/router.hpp"

namespace kestrel {

// How many more paths the sessions with ADD-PATH or backups would hold under another configuration.
// It is by a sample of the table. `roas` is null if the router's records stay.
std::size_t path_growth(const Router& router, const Config& candidate,
                        std::shared_ptr<const RoaTable> roas);

}  // namespace kestrel
