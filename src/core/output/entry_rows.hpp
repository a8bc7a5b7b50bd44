#pragma once

#include "core/table/bundles.hpp"

// Between a catalog's entries, of which neighbors speak, and the rows that have their output state.

namespace kestrel {

// The one by whose name the row's route goes, if any.
inline CatalogId catalog_of(const Table& table, RowRef row) {
  const RoutePage& page = table.page(row.page);
  if (page.holds_bundles()) return table.catalogs.role(row.page).catalog;
  const OfferId route = page.installed(row.row);
  return route == OfferId::none ? no_catalog : table.offers[route].catalog();
}

// Calls `visit(block, places)` for the row's entries in that catalog.
template <typename Visit>
void for_each_entry_of(const Table& table, RowRef row, CatalogId catalog, const Visit& visit) {
  const RoutePage& page = table.page(row.page);
  if (page.holds_bundles()) {
    const StoredEntries& entries = table.bundle(row).entries;
    for (const unsigned block : SetBits{entries.blocks()}) visit(block, entries.in_block(block));
  } else if (const PageRole role = table.catalogs.role(row.page); role.catalog == catalog) {
    visit(role.block, page.members(row.row));
  } else {
    for (const unsigned place : SetBits{page.members(row.row)}) {
      for (const Home home : table.twins.homes_of(prefix_id(row.page, place))) {
        if (home.catalog == catalog) visit(home.entry / block_size, bit(home.entry % block_size));
      }
    }
  }
}

// Those of a row's prefixes that a neighbor has spoken of.
struct RowPart {
  RowRef row;
  const EntrySet& entries;
  PrefixMask places = 0;  // unless the row is a bundle

  [[nodiscard]] RowRef isolate_in(Table& table) const {
    return places == 0 ? isolate(table, row, entries)
                       : RowRef{row.page, table.isolate({row.page, places})};
  }
};

// Calls `visit(part)` for each of the entries that has a row. It may isolate the part.
template <typename Visit>
void for_each_row_part(const Table& table, const Catalog& catalog, const EntrySet& entries,
                       const Visit& visit) {
  EntrySet rest{entries};
  catalog.take_twins(rest, [&](Twin twin) {
    const RowRef row{page_of(twin.row), table.page(page_of(twin.row)).row_at(place_of(twin.row))};
    if (row.row == no_row) return;
    visit(RowPart{
        row, {twin.entry / block_size, bit(twin.entry % block_size)}, bit(place_of(twin.row))});
  });
  take_bundled(catalog, rest,
               [&](RowRef bundle, const EntrySet& part) { visit(RowPart{bundle, part}); });
  if (!catalog.has_spilled_in_place) return;
  const EntrySet in_place{rest, catalog.spilled};
  for (const unsigned block : SetBits{in_place.blocks()}) {
    const PrefixGroup group{catalog.pages[block], in_place.in_block(block)};
    for_each_row(table, group, [&](PrefixGroup part, RowIndex row) {
      if (row != no_row) visit(RowPart{{part.page, row}, {block, part.prefixes}, part.prefixes});
    });
  }
}

}  // namespace kestrel
