#pragma once

#include <optional>

#include "core/table/table.hpp"

// A catalog's bundles. Each has a place in one of the catalog's bundle pages, and the row with the
// same number, so output treats it as it does any row. An entry without state is in no bundle.

namespace kestrel {

void add_bundle_page(Table& table, Catalog& catalog);

inline RowRef row_of_bundle(const Catalog& catalog, std::size_t index) {
  return {catalog.bundle_pages[index / page_size], static_cast<RowIndex>(index % page_size)};
}

// The entries must be in none. It has no route and no state yet.
RowRef add_bundle(Table& table, Catalog& catalog, const EntrySet& entries);
// They must all be in it. A bundle without entries is vacant.
void remove_from_bundle(Table& table, RowRef bundle, const EntrySet& entries);
// The bundle that holds exactly `part` of this one.
RowRef isolate(Table& table, RowRef bundle, const EntrySet& part);
void set_installed(Table& table, RowRef bundle, OfferId offer);

// Empties it into an equal bundle, if there is one, or drops it if it has no state. No other row
// changes its number.
void merge_bundle(Table& table, RowRef bundle);
// The same for all of a page. Returns whether output is still pending.
bool tidy_bundles(Table& table, PageId id);

// For a catalog that has `bundle_of_entry`.
inline std::optional<std::size_t> look_up_bundle(const Catalog& catalog, Entry entry) {
  const std::size_t index = catalog.bundle_of_entry[entry];
  if (index >= catalog.bundles.size() || !catalog.bundles[index].entries.has(entry)) return {};
  return index;
}

// Takes out the entries that are in bundles, and calls `visit(bundle, part)` for each that has
// some. That may split the part off, and merge it into another.
template <typename Visit>
void take_bundled(const Catalog& catalog, EntrySet& entries, const Visit& visit) {
  const auto take = [&](std::size_t index) {
    const EntrySet part{entries, catalog.bundles[index].entries};
    if (part.empty()) return;
    entries -= part;
    visit(row_of_bundle(catalog, index), part);
  };
  if (catalog.bundle_of_entry.empty()) {
    for (std::size_t index = 0; index < catalog.bundles.size() && !entries.empty(); ++index)
      take(index);
    return;
  }
  for (const unsigned block : SetBits{entries.blocks()}) {
    for (const unsigned place : SetBits{entries.in_block(block)}) {
      const Entry entry = entry_at(block, place);
      if (!entries.has(entry)) continue;
      if (const auto index = look_up_bundle(catalog, entry)) take(*index);
    }
  }
}

inline PrefixGroup first_block(const Catalog& catalog, const EntrySet& entries) {
  const unsigned block = lowest_bit(entries.blocks());
  return {catalog.pages[block], entries.in_block(block)};
}

// The row with just those prefixes of any row that `pick(group)` returns, if it returns any.
template <typename Pick>
RowRef isolate_picked(Table& table, RowRef row, const Pick& pick) {
  const RoutePage& page = table.page(row.page);
  if (!page.holds_bundles()) {
    const PrefixMask picked = pick(PrefixGroup{row.page, page.members(row.row)});
    return {row.page, picked == 0 ? no_row : table.isolate({row.page, picked})};
  }
  EntrySet picked;
  for_each_block(table.catalog_of(row.page), table.bundle(row).entries, [&](PrefixGroup group) {
    picked.add(table.catalogs.role(group.page).block, pick(group));
  });
  return picked.empty() ? RowRef{} : isolate(table, row, picked);
}

}  // namespace kestrel
