#pragma once

#include <functional>
#include <span>

#include "core/decision/best_path.hpp"
#include "core/output/export_policy.hpp"

namespace kestrel {

// Calls `take(column)` for each offer that the recipient is due, the best first. That returns
// false if the recipient may not have the offer, and then another may be tried in its place.
void choose_paths(std::span<const Offer> offers, std::span<const Source> sources, Column installed,
                  const ExportProfile& recipient, Family family,
                  const std::function<bool(Column)>& take);

}  // namespace kestrel
