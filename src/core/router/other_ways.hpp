#pragma once

#include "core/table/table.hpp"

namespace kestrel {

// Whether withdrawing that neighbor's routes would give their traffic another way, as far as the
// table shows. One prefix is enough, but of a provider's it takes most, since the price is sending
// a whole table again.
bool has_other_way(const Table& table, Slot neighbor);

}  // namespace kestrel
