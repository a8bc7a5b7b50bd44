#pragma once

#include "core/table/table.hpp"

// The decision of RFC 4271 §9.1.2.2, with RFC 4456 §9. A route's age never counts, so the result
// follows from the offers alone.

namespace kestrel {

enum class DecisionStep : std::uint8_t {
  preference,
  path_length,
  origin,
  med,
  external,
  identifier,
  cluster_list,
  address,
};

const char* to_string(DecisionStep step);

// The row's best eligible offer, or no_column. Without the best, it is the backup.
Column choose_best(const Table& table, const RoutePage& page, RowIndex row,
                   Column without = no_column);
// The same for offers that are in no table. `sources` are by slot.
std::optional<Offer> choose_best(std::span<const Offer> offers, std::span<const Source> sources);

// The row's best, after the offer in `changed` has replaced `replaced` and nothing else has
// changed. It usually reads only those two and the installed one.
Column revise_best(const Table& table, const RoutePage& page, RowIndex row, Column changed,
                   OfferId replaced);

// The step at which an eligible offer that is not installed lost.
DecisionStep step_lost_at(const Table& table, const RoutePage& page, RowIndex row, Column loser);

}  // namespace kestrel
