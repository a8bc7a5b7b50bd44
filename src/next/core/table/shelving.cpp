#include "core/table/shelving.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "core/table/policy_classes.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

// A twin's homes are searched one by one, so one neighbor must not be able to add many.
constexpr std::ptrdiff_t most_homes_from_a_source = 64;

// A body that breaks a rule is an error, even if it would be refused too.
std::optional<ShelvingFault> check(const Table& table, const Catalog& catalog,
                                   const CatalogBody& body,
                                   std::span<const PrefixIndex::Repeat> repeats) {
  // Import recognizes a default route by its id, and would not at an alias.
  bool is_unwelcome = body.has_default_route;
  const auto is_from_the_source = [&](Home home) {
    return table.catalogs[home.catalog].fetched_from == catalog.fetched_from;
  };
  std::vector<PrefixId> ids;
  for (const auto [entry, id] : repeats) table.twins.prefetch_page(page_of(id));
  for (const auto [entry, id] : repeats) {
    if (table.catalogs.role(page_of(id)).catalog == catalog.id)
      return ShelvingFault::repeats_a_prefix;
    ids.push_back(id);
    table.twins.prefetch(id);
    if ((table.twins.in_page(page_of(id)) & bit(place_of(id))) == 0) continue;
    is_unwelcome |= std::ranges::count_if(homes_of_prefix(table, id), is_from_the_source) >=
                    most_homes_from_a_source;
  }
  boost::sort::pdqsort_branchless(ids.begin(), ids.end());
  if (std::ranges::adjacent_find(ids) != ids.end()) return ShelvingFault::repeats_a_prefix;
  return is_unwelcome ? std::optional{ShelvingFault::unwelcome} : std::nullopt;
}

}  // namespace

bool has_room_for_catalogs(const Table& table) {
  return table.prefixes.pages_spoken_for() < page_of(PrefixIndex::absent) / 2 &&
         table.catalogs.size() < no_catalog;
}

std::expected<Catalog*, ShelvingFault> shelve(Table& table, const CatalogBody& body, Slot from) {
  if (!has_room_for_catalogs(table)) return std::unexpected(ShelvingFault::unwelcome);
  Catalog& catalog = table.catalogs.create(body.name);
  catalog.fetched_from = from;
  if (body.has_tails) {
    table.catalogs.set_has_tails(catalog);
    index_tails(catalog, body);
  }
  std::vector<PrefixIndex::Repeat> repeats;
  catalog.pages = table.prefixes.insert_pinned(body, repeats);
  table.add_pages();
  std::vector<PrefixGroup> ids;
  ids.reserve(catalog.pages.size());
  for (std::uint8_t block = 0; const PageId page : catalog.pages) {
    table.catalogs.set_role(page, {catalog.id, block++});
    ids.push_back({page, table.prefixes.used(page)});
  }
  if (const auto fault = check(table, catalog, body, repeats)) {
    for (const PageId page : unshelve(table, catalog))
      table.prefixes.release({page, ~PrefixMask{0}});  // nothing refers to them yet
    return std::unexpected(*fault);
  }
  table.rows.add_rest(catalog, std::move(ids));
  for (const auto [entry, id] : repeats) table.twins.add_alias(id, catalog.place_of_entry(entry));
  return &catalog;
}

std::vector<PageId> unshelve(Table& table, Catalog& catalog) {
  table.rows.dissolve_classes(catalog);
  std::vector<PageId> pages = std::move(catalog.pages);
  for (const PageId page : pages) {
    for (const unsigned place : SetBits{table.twins.aliases(page)})
      table.twins.remove_alias(prefix_id(page, place));
    table.catalogs.set_role(page, {});
    table.rows.merge_in_page(page);
  }
  table.prefixes.unpin(pages);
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
