#pragma once

#include <span>

#include "core/table/table.hpp"

// Nearly all that a change to a catalog costs is waiting for memory, and it takes three loads in a
// row to reach a set or an offer. So a few catalogs take each step together, and the waits overlap.

namespace kestrel {

// Which parts of a catalog some work will read.
struct CatalogParts {
  bool offers = false;
  bool ranks = false;  // the offers' attributes
  bool twins = false;
  bool counts = false;  // of the bundles
  bool bundles = false;
  bool bindings = false;
};

inline constexpr unsigned load_steps = 3;

inline void load_fields(const Catalog& catalog, CatalogParts parts) {
  const void* end = &catalog.spilled;
  if (parts.offers || parts.counts || parts.bundles) end = &catalog.fetched_from;
  if (parts.bindings) end = &catalog.own_offer;
  prefetch_bytes(&catalog, static_cast<const char*>(end) - reinterpret_cast<const char*>(&catalog));
}

inline void load_lists(const Table& table, const Catalog& catalog, CatalogParts parts,
                       std::uint64_t blocks) {
  const auto load = [](const auto& items) {
    if (!items.empty())
      prefetch_bytes(items.data(), std::min(items.size() * sizeof(items[0]), 512UZ));
  };
  if (parts.offers) load(catalog.offers);
  if (parts.offers) catalog.changed.prefetch(blocks);
  if (parts.twins) catalog.twins.prefetch_ranks(blocks);
  if (parts.bindings) load(catalog.bindings);
  if (parts.counts || parts.bundles) load(catalog.bundles);
  if (!parts.bundles) return;
  load(catalog.pages);
  table.prefetch_page(prefix_id(catalog.bundle_pages.front(), 0));
}

// `blocks` are those whose sets will be read. Zero stands for the changed ones.
inline void start_loading(const Table& table, CatalogId id, unsigned step, CatalogParts parts,
                          std::uint64_t blocks) {
  const Catalog& catalog = table.catalogs[id];
  if (step == 0) {
    load_fields(catalog, parts);
    return;
  }
  blocks = blocks == 0 ? catalog.changed.blocks() : blocks & catalog.all_blocks();
  if (step == 1) {
    load_lists(table, catalog, parts, blocks);
    return;
  }
  // More would only push each other out of the cache.
  constexpr std::size_t most_sets = 64;
  for (const CatalogOffer& offer : std::span{catalog.offers}.first(
           parts.offers ? std::min(catalog.offers.size(), most_sets) : 0)) {
    offer.entries.prefetch(blocks & offer.entries.blocks());
    if (parts.ranks) table.offers.prefetch(offer.id);
  }
  if (!parts.bundles || catalog.bundles.size() > most_sets) return;
  table.page(catalog.bundle_pages.front()).prefetch_rows();
  for (const Bundle& bundle : catalog.bundles) bundle.entries.prefetch(blocks);
}

inline constexpr unsigned repeat_load_steps = 4;

// For a prefix that another catalog has come to list. Becoming a twin reads its first catalog's
// sets. One that is a twin already only gets another home.
inline void start_loading_repeat(const Table& table, PrefixId id, unsigned step) {
  const PageRole role = table.catalogs.role(page_of(id));
  if (role.catalog == no_catalog) return;
  const Catalog& catalog = table.catalogs[role.catalog];
  const Entry entry = entry_at(role.block, place_of(id));
  constexpr CatalogParts sets{.offers = true, .ranks = true, .bundles = true};
  if (step == 0) {
    load_fields(catalog, sets);
    table.prefetch_page(id);
    table.prefixes.prefetch_labels(page_of(id));
  } else if (step == 1) {
    catalog.twins.prefetch_ranks(bit(role.block));
    catalog.spilled.prefetch(bit(role.block));
    table.prefixes.labels(page_of(id)).prefetch();
  } else if (!catalog.twins.entries().has(entry)) {
    catalog.twins.prefetch_row(entry);
    start_loading(table, role.catalog, step - 1, sets, bit(role.block));
  } else if (step == 2) {
    catalog.twins.prefetch_row(entry);
  } else {
    table.twins.prefetch_homes(catalog.twins.find(entry).value().row);
  }
}

// For a walk in the order of the pages: call it on reaching each.
inline void load_catalogs_ahead(const Table& table, PageId id, CatalogParts parts) {
  constexpr PageId lead = 3;
  for (unsigned step = 0; step < load_steps; ++step) {
    const PageId ahead = id + (load_steps - step) * lead;
    if (ahead < table.page_count() && table.page(ahead).holds_bundles())
      start_loading(table, table.catalogs.role(ahead).catalog, step, parts, ~0ULL);
  }
}

// The same for the rows at these places, with their installed routes.
inline void load_rows(const Table& table, std::span<const PrefixId> places) {
  for (const PrefixId place : places) table.prefetch_page(place);
  for (const PrefixId place : places) {
    const RoutePage& page = table.page(page_of(place));
    page.prefetch_row(page.row_at(place_of(place)));
    table.twins.prefetch(place);
  }
  for (const PrefixId place : places) table.offers.prefetch_whole(table.installed(place));
}

// Calls `load(item, step)` for each step, and then `visit(items)`, for a few items at a time.
template <unsigned steps = load_steps, typename Item, typename Load, typename Visit>
void for_each_loaded_few(std::span<Item> items, const Load& load, const Visit& visit) {
  constexpr std::size_t together = 12;
  while (!items.empty()) {
    const std::span<Item> some = items.first(std::min(together, items.size()));
    items = items.subspan(some.size());
    for (unsigned step = 0; step < steps; ++step) {
      for (Item& item : some) load(item, step);
    }
    visit(some);
  }
}

// The same with `visit(item)`.
template <unsigned steps = load_steps, typename Item, typename Load, typename Visit>
void for_each_loaded(std::span<Item> items, const Load& load, const Visit& visit) {
  for_each_loaded_few<steps>(items, load,
                             [&](std::span<Item> some) { std::ranges::for_each(some, visit); });
}

}  // namespace kestrel
