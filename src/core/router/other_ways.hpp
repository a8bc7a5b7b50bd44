#pragma once

#include "core/table/table.hpp"

namespace kestrel {

// Whether the table shows that each of that neighbor's prefixes can be reached through another AS,
// so that none is the worse for a withdrawal. It says no if there are too many to check.
bool has_other_way(const Table& table, Slot neighbor);

}  // namespace kestrel
