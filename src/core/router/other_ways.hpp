#pragma once

#include <span>

#include "core/table/table.hpp"

namespace kestrel {

// Whether the table shows that each of that neighbor's prefixes can be reached through another AS,
// so that none is the worse for a withdrawal. It says no if there are too many to check.
bool has_other_way(const Table& table, Slot neighbor);

// The same, as the customer sees it: whether one of the `others` holds each prefix that we have
// sent to the `provider`, or an aggregate of it. It takes `sent` of them to be sure.
bool is_all_sent_elsewhere(const Table& table, Slot provider, std::size_t sent,
                           std::span<const Slot> others);

}  // namespace kestrel
