#pragma once

#include <optional>
#include <vector>

#include "core/table/table.hpp"

// An originated default route tells our other routers whether a provider's lies behind it. One that
// has none may follow one that has, and since that one follows no other, they cannot loop.

namespace kestrel {

// Whether a provider offers a default route that beats every colleague's own, the neighbor in the
// slot `without` aside.
bool has_providers_default(const Table& table, Family family, std::optional<Slot> without = {});
// Gives our offer for a default route the preference that says so, if it is an originated one.
// Returns whether that changed it.
bool rank_own_default(std::vector<std::uint32_t>& offer, bool has_exit);

}  // namespace kestrel
