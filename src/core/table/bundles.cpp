#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// A bundle's row has one column, for its installed route.
constexpr Column only_column = 0;

template <typename Entries>
void note_entries(Catalog& catalog, std::size_t index, const Entries& entries) {
  if (catalog.bundle_of_entry.empty()) return;
  for (const unsigned block : SetBits{entries.blocks()}) {
    for (const unsigned place : SetBits{entries.in_block(block)})
      catalog.bundle_of_entry[entry_at(block, place)] = static_cast<std::uint16_t>(index);
  }
}

// The first that is vacant, or the number of bundles.
std::size_t find_vacancy(Catalog& catalog) {
  const std::size_t count = catalog.bundles.size();
  for (const std::size_t page : SetBits{~catalog.full_bundle_pages}) {
    for (std::size_t index = page * page_size; index < (page + 1) * page_size; ++index) {
      if (index == count || catalog.bundles[index].count == 0) return index;
    }
    catalog.full_bundle_pages |= bit(page);
  }
  return count;
}

void vacate(Table& table, RowRef row) {
  table.catalog_of(row.page).full_bundle_pages &= ~bit(table.catalogs.role(row.page).block);
  Bundle& bundle = table.bundle(row);
  bundle.entries.clear();
  bundle.count = 0;
  set_installed(table, row, OfferId::none);
  table.page(row.page).clear_output(row.row);
  table.mark_untidy(row.page);
}

}  // namespace

void add_bundle_page(Table& table, Catalog& catalog) {
  const PageId id = table.prefixes.add_pinned_page(catalog.family);
  table.add_spare_page();
  table.catalogs.set_role(id, {catalog.id, static_cast<std::uint8_t>(catalog.bundle_pages.size())});
  table.page(id).set_use(PageUse::bundles);
  catalog.bundle_pages.push_back(id);
}

RowRef add_bundle(Table& table, Catalog& catalog, const EntrySet& entries) {
  const std::size_t index = find_vacancy(catalog);
  if (index == page_size && catalog.bundle_of_entry.empty()) {
    catalog.bundle_of_entry.resize(catalog.size);
    for (std::size_t at = 0; at < index; ++at)
      note_entries(catalog, at, catalog.bundles[at].entries);
  }
  note_entries(catalog, index, entries);
  if (index == catalog.bundle_pages.size() * page_size) add_bundle_page(table, catalog);
  const RowRef row = row_of_bundle(catalog, index);
  if (index == catalog.bundles.size()) {
    RoutePage& page = table.page(row.page);
    if (page.column_count() == 0) page.add_column(local_slot);
    page.set_family(catalog.family);
    page.split(bit(row.row));
    catalog.bundles.push_back({StoredEntries{catalog.size}});
  }
  Bundle& bundle = catalog.bundles[index];
  bundle.entries |= entries;
  bundle.count = entries.count();
  table.mark_untidy(row.page);
  return row;
}

void remove_from_bundle(Table& table, RowRef bundle, const EntrySet& entries) {
  Bundle& from = table.bundle(bundle);
  from.entries -= entries;
  from.count -= entries.count();
  if (from.count == 0) vacate(table, bundle);
}

RowRef isolate(Table& table, RowRef bundle, const EntrySet& part) {
  if (part.count() == table.bundle(bundle).count) return bundle;
  const RowRef row = add_bundle(table, table.catalog_of(bundle.page), part);
  set_installed(table, row, table.page(bundle.page).installed(bundle.row));
  table.page(row.page).copy_output(row.row, table.page(bundle.page), bundle.row);
  remove_from_bundle(table, bundle, part);
  if (row.page != bundle.page) table.on_row_moved(row);
  return row;
}

void set_installed(Table& table, RowRef bundle, OfferId offer) {
  RoutePage& page = table.page(bundle.page);
  page.set_offer(bundle.row, only_column, offer);
  page.set_best_column(bundle.row, offer == OfferId::none ? no_column : only_column);
}

void merge_bundle(Table& table, RowRef bundle) {
  const RoutePage& page = table.page(bundle.page);
  const Bundle& merged = table.bundle(bundle);
  if (merged.count == 0) return;
  if (page.is_blank(bundle.row)) {
    vacate(table, bundle);
    return;
  }
  for (RowIndex row = 0; row < page.row_count(); ++row) {
    if (row == bundle.row || !page.are_equal(row, bundle.row)) continue;
    Bundle& into = table.bundle({bundle.page, row});
    Catalog& catalog = table.catalog_of(bundle.page);
    note_entries(catalog, &into - catalog.bundles.data(), merged.entries);
    into.entries |= merged.entries;
    into.count += merged.count;
    vacate(table, bundle);
    return;
  }
}

bool tidy_bundles(Table& table, PageId id) {
  RoutePage& page = table.page(id);
  bool is_pending = false;
  for (RowIndex row = page.row_count(); row-- > 0;) {
    merge_bundle(table, {id, row});
    is_pending |= page.has_pending_output(row);
  }
  Catalog& catalog = table.catalog_of(id);
  while (!catalog.bundles.empty() && catalog.bundles.back().count == 0) {
    table.page(row_of_bundle(catalog, catalog.bundles.size() - 1).page).drop_last_row();
    catalog.bundles.pop_back();
  }
  if (catalog.bundles.size() <= page_size) catalog.bundle_of_entry = std::vector<std::uint16_t>{};
  return is_pending;
}

}  // namespace kestrel
