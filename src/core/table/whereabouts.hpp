#pragma once

#include "core/table/table.hpp"

// From any prefixes' ids to where their offers and their output state are.

namespace kestrel {

// Where some prefixes are routed: in a catalog's sets, or else in rows.
struct Whereabouts {
  PrefixGroup ids;
  PrefixGroup rows;  // the same, but for a twin in an annex
  CatalogId catalog = no_catalog;
  unsigned block = 0;

  [[nodiscard]] bool is_in_sets() const { return catalog != no_catalog; }
  [[nodiscard]] EntrySet entries() const { return {block, ids.prefixes}; }
  // Keeps those that the mask has if it has the lowest, and otherwise those that it lacks. It is by
  // the places of `rows`. Returns whether it has the lowest.
  bool keep_alike_in(PrefixMask mask) {
    const bool has_lowest = (mask & rows.prefixes & -rows.prefixes) != 0;
    rows.prefixes &= has_lowest ? mask : ~mask;
    if (rows.page == ids.page) ids = rows;
    return has_lowest;
  }
};

// For the lowest of these prefixes, and others like it.
Whereabouts whereabouts_of(const Table& table, PrefixGroup among);
// Narrows them to those with one output state, and returns its row. They may have none.
RowRef keep_one_state(const Table& table, Whereabouts& some);
// After that: the row that has just them.
RowRef isolate(Table& table, RowRef state, const Whereabouts& some);
OfferId offer_of(const Table& table, PrefixId id, Slot source);
// All the entries that list it.
Homes homes_of_prefix(const Table& table, PrefixId id);

// Calls `visit(whereabouts)` until each prefix has been in one. It may narrow them.
template <typename Visit>
void for_each_whereabouts(const Table& table, PrefixGroup ids, const Visit& visit) {
  while (ids.prefixes != 0) {
    Whereabouts some = whereabouts_of(table, ids);
    visit(some);
    ids.prefixes &= ~some.ids.prefixes;
  }
}

}  // namespace kestrel
