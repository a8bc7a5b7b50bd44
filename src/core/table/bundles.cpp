#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// A bundle's row has one column, for its installed route.
constexpr Column only_column = 0;

void vacate(Table& table, RowRef row) {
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
  const std::size_t index =
      std::ranges::find(catalog.bundles, 0U, &Bundle::count) - catalog.bundles.begin();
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
  return is_pending;
}

}  // namespace kestrel
