#include "core/table/whereabouts.hpp"

#include "core/table/bundles.hpp"

namespace kestrel {

Whereabouts whereabouts_of(const Table& table, PrefixGroup among) {
  Whereabouts some{among, among};
  if (table.page(among.page).use() != PageUse::entries) return some;
  const PageRole role = table.catalogs.role(among.page);
  const Catalog& catalog = table.catalogs[role.catalog];
  if (!some.keep_alike_in(table.prefixes.used(among.page))) return some;  // they are no ids
  if (!some.keep_alike_in(catalog.spilled.in_block(role.block))) {
    some.catalog = role.catalog;
    some.block = role.block;
  } else if (some.keep_alike_in(catalog.twins.entries().in_block(role.block))) {
    some.ids = group_of(first_of(among));
    some.rows =
        group_of(catalog.twins.find(entry_at(role.block, lowest_bit(among.prefixes))).value().row);
  }
  return some;
}

RowRef keep_one_state(const Table& table, Whereabouts& some) {
  if (!some.is_in_sets()) {
    const RoutePage& page = table.page(some.rows.page);
    const RowIndex row = page.row_at(lowest_bit(some.rows.prefixes));
    some.keep_alike_in(page.members(row));
    return {some.rows.page, row};
  }
  const Catalog& catalog = table.catalogs[some.catalog];
  if (!catalog.bundle_of_entry.empty()) {
    const auto bundle_at = [&](unsigned place) {
      return look_up_bundle(catalog, entry_at(some.block, place));
    };
    if (const auto index = bundle_at(lowest_bit(some.rows.prefixes))) {
      some.keep_alike_in(catalog.bundles[*index].entries.in_block(some.block));
      return row_of_bundle(catalog, *index);
    }
    for (const unsigned place : SetBits{some.rows.prefixes}) {
      if (bundle_at(place)) some.keep_alike_in(bit(place));
    }
    return {};
  }
  for (std::size_t index = 0; index < catalog.bundles.size(); ++index) {
    if (some.keep_alike_in(catalog.bundles[index].entries.in_block(some.block))) {
      return row_of_bundle(catalog, index);
    }
  }
  return {};
}

RowRef isolate(Table& table, RowRef state, const Whereabouts& some) {
  if (some.is_in_sets()) return isolate(table, state, some.entries());
  return {some.rows.page, table.isolate(some.rows)};
}

OfferId offer_of(const Table& table, PrefixId id, Slot source) {
  const Whereabouts one = whereabouts_of(table, group_of(id));
  if (!one.is_in_sets()) {
    const RoutePage& page = table.page(one.rows.page);
    const RowIndex row = page.row_at(lowest_bit(one.rows.prefixes));
    return row == no_row ? OfferId::none : page.offer(row, page.column_of(source));
  }
  for (const CatalogOffer& offer : table.catalogs[one.catalog].offers) {
    if (offer.source == source && offer.entries.has(entry_at(one.block, place_of(id))))
      return offer.id;
  }
  return OfferId::none;
}

Homes homes_of_prefix(const Table& table, PrefixId id) {
  Homes homes = table.twins.homes_of(first_of(whereabouts_of(table, group_of(id)).rows));
  if (const PageRole role = table.catalogs.role(page_of(id)); role.catalog != no_catalog) {
    homes.push_back({role.catalog, entry_at(role.block, place_of(id))});
  }
  return homes;
}

}  // namespace kestrel
