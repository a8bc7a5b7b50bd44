#include "core/table/shelving.hpp"

#include <boost/container/static_vector.hpp>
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
  for (const auto [entry, id] : repeats) {
    table.twins.prefetch_page(page_of(id));
    table.rows.prefetch_page(page_of(id));
    table.catalogs.prefetch_role(page_of(id));
  }
  for (const auto [entry, id] : repeats) table.twins.prefetch(id);
  for (const auto [entry, id] : repeats) {
    if (table.catalogs.role(page_of(id)).catalog == catalog.id)
      return ShelvingFault::repeats_a_prefix;
    ids.push_back(id);
    if (table.twins.highest_home(id) + 1 < most_homes_from_a_source) continue;
    is_unwelcome |= std::ranges::count_if(homes_of_prefix(table, id), is_from_the_source) >=
                    most_homes_from_a_source;
  }
  boost::sort::pdqsort_branchless(ids.begin(), ids.end());
  if (std::ranges::adjacent_find(ids) != ids.end()) return ShelvingFault::repeats_a_prefix;
  return is_unwelcome ? std::optional{ShelvingFault::unwelcome} : std::nullopt;
}

Catalog* first_home_of(Table& table, PrefixId id) {
  const CatalogId catalog = table.catalogs.role(page_of(id)).catalog;
  return catalog == no_catalog ? nullptr : &table.catalogs[catalog];
}

// Catalogs that overlap widely have runs of twins in one order, and so do the prefixes of an
// UPDATE. Those are routed page by page.
bool is_in_a_run(const Table& table, std::span<const PrefixIndex::Repeat> repeats, std::size_t at) {
  const PageId page = page_of(repeats[at].id);
  const auto is_near = [&](std::size_t other) {
    return other < repeats.size() && page_of(repeats[other].id) == page;
  };
  const std::size_t reach = table.catalogs.role(page).catalog == no_catalog ? 1 : 4;
  return (is_near(at - 1) && is_near(at - reach)) || (is_near(at + 1) && is_near(at + reach));
}

// In short loops, so that the waits for memory overlap.
void load(Table& table, std::span<const PrefixIndex::Repeat> repeats) {
  boost::container::static_vector<PrefixId, page_size> ids;
  for (const auto [entry, id] : repeats) {
    if (const Catalog* first = first_home_of(table, ids.emplace_back(id)))
      prefetch_bytes(first, 64);
  }
  table.rows.prefetch_to_set_apart({ids.data(), ids.size()});
  for (const PrefixId id : ids) {
    if (const Catalog* first = first_home_of(table, id)) first->lone_twins.prefetch_end();
  }
}

void add_twins(Table& table, Catalog& catalog, std::span<const PrefixIndex::Repeat> repeats) {
  constexpr std::size_t together = page_size;
  for (std::size_t at = 0; at < repeats.size(); ++at) {
    if (at % together == 0)
      load(table, repeats.subspan(at, std::min(together, repeats.size() - at)));
    const auto [entry, id] = repeats[at];
    const PrefixId alias = catalog.place_of_entry(entry);
    const unsigned home = table.twins.add_alias(id, alias);
    const bool is_lone = home < most_named_homes && !is_in_a_run(table, repeats, at);
    RowId row = table.rows.row_of(id);
    if (is_lone && !table.rows.kept_apart().has(row)) {
      row = table.rows.set_apart(id);
      table.rows.remember_home(row, {alias, home});
      if (Catalog* first = first_home_of(table, id))
        first->lone_twins.add(
            {row, entry_at(table.catalogs.role(page_of(id)).block, place_of(id))});
    }
    if (is_lone) catalog.lone_twins.add({row, entry, static_cast<std::uint8_t>(home)});
    catalog.has_runs_of_twins |= !is_lone;
  }
}

void remove_twin(Table& table, PrefixId alias) {
  const PrefixId id = table.twins.id_at(alias);
  table.twins.remove_alias(alias);
  const RowId row = table.rows.row_of(id);
  if (table.rows.kept_apart().has(row)) table.rows.remember_home(row, {});
  if (table.twins.highest_home(id) != 0) return;
  if (Catalog* first = first_home_of(table, id); table.rows.let_merge(row) && first != nullptr)
    first->lone_twins.remove(row);
}

}  // namespace

// A catalog outlasts the session that brought it, so closing that would free nothing.
bool has_room_for_catalogs(const Table& table) {
  return !table.budget.is_short() &&
         table.prefixes.pages_spoken_for() < page_of(PrefixIndex::absent) / 2 &&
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
  add_twins(table, catalog, repeats);
  return &catalog;
}

std::vector<PageId> unshelve(Table& table, Catalog& catalog) {
  table.rows.dissolve_classes(catalog);
  std::vector<PageId> pages = std::move(catalog.pages);
  for (const PageId page : pages) {
    for (const unsigned place : SetBits{table.twins.aliases(page)})
      remove_twin(table, prefix_id(page, place));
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
