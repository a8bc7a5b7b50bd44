#pragma once

#include "core/router/router.hpp"

namespace kestrel {

// How many more bytes the neighbors' routes would take under another configuration's import rules.
// It is by a sample, for which it passes over the whole table. `roas` is null if the router's
// records stay.
std::int64_t import_growth(const Router& router, const Config& candidate,
                           const std::shared_ptr<const RoaTable>& roas);

}  // namespace kestrel
