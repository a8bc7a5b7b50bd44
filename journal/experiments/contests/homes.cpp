#include "core/table/homes.hpp"

#include "core/table/bundles.hpp"

namespace kestrel {

Homes::Homes(const Table& table, PrefixGroup among) : table_{table}, group_{among} {
  const Catalogs& catalogs = table.catalogs;
  const PageRole role = catalogs.role(among.page);
  const unsigned place = lowest_bit(among.prefixes);
  HomeRef ring = HomeRef::none;
  if (role.catalog == no_catalog) {
    ring = catalogs.alias_of(prefix_id(among.page, place));
  } else if (const PrefixMask twins = catalogs[role.catalog].twinned.in_block(role.block);
             (twins & bit(place)) != 0) {
    ring = catalogs[role.catalog].twin_at(entry_at(role.block, place)).home;
  } else {
    group_.prefixes &= ~twins;
    listings_.push_back({role.catalog, role.block, group_});
    return;
  }
  group_.prefixes = bit(place);
  catalogs.for_each_home(ring, [&](HomeRef home) {
    const Entry entry = catalogs[home].entry;
    const CatalogId catalog = catalogs[home].catalog;
    listings_.push_back({catalog, static_cast<std::uint8_t>(entry / block_size),
                         group_of(catalogs[catalog].place_of_entry(entry)), home});
  });
}

void Homes::keep(PrefixMask prefixes) {
  if (std::has_single_bit(group_.prefixes)) return;
  listings_.front().places.prefixes = group_.prefixes &= prefixes;
}

bool Homes::keep_alike_in(const Listing& listing, const StoredEntries& entries) {
  const PrefixMask places = entries.in_block(listing.block);
  const bool has_lowest = (places & bit(lowest_bit(listing.places.prefixes))) != 0;
  keep(has_lowest ? places : ~places);
  return has_lowest;
}

RowIndex Homes::keep_one_row() {
  const RoutePage& page = table_.page(group_.page);
  if (page.row_count() == 0) return no_row;
  const RowIndex row = page.row_at(lowest_bit(group_.prefixes));
  keep(page.members(row));
  return row;
}

RowRef Homes::find_state() {
  for (const Listing& listing : listings_) {
    const Catalog& catalog = table_.catalogs[listing.catalog];
    for (std::size_t index = 0; index < catalog.bundles.size(); ++index) {
      if (keep_alike_in(listing, catalog.bundles[index].entries)) {
        return row_of_bundle(catalog, index);
      }
    }
  }
  return {group_.page, keep_one_row()};
}

const Listing* Homes::listing_of(RowRef state) const {
  if (state.page == group_.page) return nullptr;
  const CatalogId catalog = table_.catalogs.role(state.page).catalog;
  return &*std::ranges::find(listings_, catalog, &Listing::catalog);
}

void Homes::find_offers(Offers& offers, Listings& in) {
  if (const RowIndex row = keep_one_row(); row != no_row) {
    const std::span<const std::uint32_t> loose = table_.page(group_.page).offers(row);
    offers.assign(loose.begin(), loose.end());
    in.resize(loose.size());
  }
  for (const Listing& listing : listings_) {
    for (const CatalogOffer& offer : table_.catalogs[listing.catalog].offers) {
      if (!keep_alike_in(listing, offer.entries)) continue;
      offers.push_back(std::to_underlying(offer.id));
      in.push_back(&listing);
    }
  }
}

std::pair<OfferId, PrefixId> offer_of(const Table& table, PrefixId id, Slot source) {
  if (table.is_listed(id)) {
    const Homes homes{table, group_of(id)};
    for (const Listing& listing : homes.listings()) {
      for (const CatalogOffer& offer : table.catalogs[listing.catalog].offers) {
        if (offer.source == source && offer.entries.has(listing.first())) {
          return {offer.id, first_of(listing.places)};
        }
      }
    }
  }
  const RoutePage& page = table.page(page_of(id));
  const RowIndex row = page.row_at(place_of(id));
  return {row == no_row ? OfferId::none : page.offer(row, page.column_of(source)), id};
}

}  // namespace kestrel
