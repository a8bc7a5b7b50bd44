#include "core/table/shelving.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/table/bundles.hpp"
#include "core/table/tails.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

// A twin's homes are searched one by one, so one neighbor must not be able to add many.
constexpr std::ptrdiff_t most_homes_from_a_source = 64;
static_assert(most_homes_from_a_source <= Twins::countless);

// A body that breaks a rule is an error, even if it would be refused too.
std::optional<ShelvingFault> check(const Table& table, const Catalog& catalog,
                                   const CatalogBody& body,
                                   std::span<const PrefixIndex::Repeat> repeats) {
  // A default route must stay loose: import recognizes it by its prefix id, and a twin is routed at
  // another place.
  bool is_unwelcome = body.has_default_route;
  std::vector<PrefixId> ids;
  for (const auto [entry, id] : repeats) {
    if (table.catalogs.role(page_of(id)).catalog == catalog.id)
      return ShelvingFault::repeats_a_prefix;
    ids.push_back(id);
    if (table.twins.most_homes() < most_homes_from_a_source) continue;
    const auto is_from_the_source = [&](Home home) {
      return table.catalogs[home.catalog].fetched_from == catalog.fetched_from;
    };
    const Homes homes = table.twins.homes_of(first_of(whereabouts_of(table, group_of(id)).rows));
    is_unwelcome |= std::ranges::count_if(homes, is_from_the_source) >= most_homes_from_a_source;
  }
  boost::sort::pdqsort_branchless(ids.begin(), ids.end());
  if (std::ranges::adjacent_find(ids) != ids.end()) return ShelvingFault::repeats_a_prefix;
  return is_unwelcome ? std::optional{ShelvingFault::unwelcome} : std::nullopt;
}

// Only the catalog that gave the prefix its id knows the way to the annex.
void leave_annex(Table& table, PrefixId row) {
  const PrefixId id = table.twins.id_at(row);
  table.move_row(row, id);
  const bool has_several_labels =
      (table.twins.with_several_labels(page_of(row)) & bit(place_of(row))) != 0;
  for (const Home home : table.twins.homes_of(row)) {
    table.catalogs[home.catalog].twins.move(home.entry, id);
    table.twins.remove_home(row, home.catalog);
    table.twins.add_home(id, home);
    if (has_several_labels) table.twins.note_other_label(id);
  }
  if (table.twins.leave_annex(table.prefixes, row)) table.vacate_page(page_of(row));
}

}  // namespace

bool has_room_for_catalogs(const Table& table) {
  return table.prefixes.pages_spoken_for() < page_of(PrefixIndex::absent) / 2 &&
         table.catalogs.size() < no_catalog;
}

std::expected<Catalog*, ShelvingFault> shelve(Table& table, const CatalogBody& body, Slot from,
                                              std::vector<PrefixIndex::Repeat>& repeats) {
  if (!has_room_for_catalogs(table)) return std::unexpected(ShelvingFault::unwelcome);
  Catalog& catalog = table.catalogs.create(body.name);
  catalog.fetched_from = from;
  if (body.has_tails) {
    table.catalogs.set_has_tails(catalog);
    index_tails(catalog, body);
  }
  catalog.pages = table.prefixes.insert_pinned(body, repeats);
  table.add_pages(PageUse::entries);
  table.count_listed(catalog.size - std::ssize(repeats));
  for (std::uint8_t block = 0; const PageId page : catalog.pages) {
    table.catalogs.set_role(page, {catalog.id, block++});
    table.page(page).set_use(PageUse::entries);
  }
  add_bundle_page(table, catalog);
  table.add_pages();
  if (const auto fault = check(table, catalog, body, repeats)) {
    for (const PageId page : unshelve(table, catalog)) {
      table.prefixes.release({page, ~PrefixMask{0}});  // nothing refers to them yet
    }
    return std::unexpected(*fault);
  }
  return &catalog;
}

void add_twin(Table& table, Catalog& catalog, Twin twin) {
  catalog.twins.add(twin);
  catalog.spilled.add(twin.entry);
  table.twins.add_home(twin.row, {catalog.id, twin.entry});
}

bool is_unused(const Table& table, const Catalog& catalog) {
  if (!catalog.offers.empty() || !catalog.bundles.empty()) return false;
  const auto bears_its_name = [&](std::uint32_t id) {
    return OfferId{id} != OfferId::none && table.offers[OfferId{id}].catalog() == catalog.id;
  };
  bool is_used = false;
  catalog.for_each_spilled([&](PrefixGroup rows) {
    for_each_row(table, rows, [&](PrefixGroup /*part*/, RowIndex row) {
      if (row == no_row) return;
      const RoutePage& page = table.page(rows.page);
      is_used |=
          page.has_pending_output(row) || std::ranges::any_of(page.offers(row), bears_its_name);
    });
  });
  return !is_used;
}

std::vector<PageId> unshelve(Table& table, Catalog& catalog) {
  assert(catalog.offers.empty() && catalog.bundles.empty() && !catalog.is_changed);
  catalog.twins.for_each([&](Twin twin) {
    table.twins.remove_home(twin.row, catalog.id);
    if (table.page(page_of(twin.row)).use() == PageUse::annex &&
        table.catalogs.role(page_of(table.twins.id_at(twin.row))).catalog == catalog.id) {
      leave_annex(table, twin.row);
    }
  });
  std::vector<PageId> pages = std::move(catalog.pages);
  for (const PageId page : pages) {
    table.count_listed(-std::ptrdiff_t{count_bits(table.prefixes.used(page))});
    table.catalogs.set_role(page, {});
    table.page(page).set_use(PageUse::loose);
  }
  table.prefixes.unpin(pages);
  for (const PageId page : catalog.bundle_pages) {
    table.catalogs.set_role(page, {});
    table.page(page).set_use(PageUse::loose);
    table.prefixes.remove_side_page(page);
  }
  table.catalogs.erase(catalog);
  return pages;
}

void write_body(const Table& table, const Catalog& catalog, Buffer& out) {
  begin_body(catalog.family, catalog.size, out);
  for_each_block(catalog, EntrySet::all(catalog.size), [&](PrefixGroup places) {
    const std::size_t starts_at = out.size();
    out.extend(sizeof(PrefixMask));
    table.prefixes.append_nlri(places, out);
    const PrefixMask starts = table.prefixes.labels(places.page).append(places.prefixes, out);
    store_big_u64(out.data() + starts_at, starts);
  });
}

}  // namespace kestrel
