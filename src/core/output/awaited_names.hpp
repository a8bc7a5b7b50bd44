#pragma once

#include "core/output/catalog_names.hpp"
#include "core/output/entry_rows.hpp"

namespace kestrel {

// Those who have yet to reply to the name of a list that has all the row's entries. A route that
// could not go by that name has no reason to wait for it.
inline SlotMask awaiting_name(const Table& table, const CatalogNames& names, RowRef row) {
  if (names.fetching() == 0) return 0;
  const CatalogId catalog = catalog_of(table, row);
  SlotMask waiting = names.fetching(catalog);
  names.for_each_edition(catalog, waiting, [&](const Edition& edition, SlotMask those) {
    for_each_entry_of(table, row, catalog, [&](unsigned block, std::uint64_t places) {
      if ((places & ~edition.shared().in_block(block)) != 0) waiting &= ~those;
    });
  });
  return waiting;
}

}  // namespace kestrel
