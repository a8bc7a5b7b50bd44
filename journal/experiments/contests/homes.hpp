#pragma once

#include <boost/container/small_vector.hpp>

#include "core/table/table.hpp"

// A listed prefix may have offers in each catalog that lists it, and loose ones in its own row.
// These are its *homes*. Its output state is in one of them: that of the route last installed.

namespace kestrel {

// Where some prefixes are in one catalog.
struct Listing {
  CatalogId catalog = no_catalog;
  std::uint8_t block = 0;
  PrefixGroup places;  // with their labels. For a twin this may be another place than its id
  HomeRef home = HomeRef::none;  // for a twin

  [[nodiscard]] Entry first() const { return entry_at(block, lowest_bit(places.prefixes)); }
  [[nodiscard]] EntrySet entries() const { return {block, places.prefixes}; }
};

// Some prefixes that have the same homes. Only one at a time has more than one catalog.
class Homes {
 public:
  // For the lowest of these prefixes, which must all be listed, and others like it.
  Homes(const Table& table, PrefixGroup among);

  [[nodiscard]] PrefixGroup group() const { return group_; }
  [[nodiscard]] std::span<const Listing> listings() const {
    return {listings_.data(), listings_.size()};
  }

  // These two keep only the prefixes for which the result is the same as for the lowest.
  // The row with their output state. It has none if they have no state.
  RowRef find_state();
  // Appends their offers, and for each the listing that has it, or null for a loose one.
  using Offers = boost::container::small_vector<std::uint32_t, 8>;
  using Listings = boost::container::small_vector<const Listing*, 8>;
  void find_offers(Offers& offers, Listings& in);
  void keep(PrefixMask prefixes);
  // Null unless the row is a bundle.
  [[nodiscard]] const Listing* listing_of(RowRef state) const;

 private:
  // Whether the set has the lowest.
  bool keep_alike_in(const Listing& listing, const StoredEntries& entries);
  RowIndex keep_one_row();

  const Table& table_;
  PrefixGroup group_;
  boost::container::small_vector<Listing, 2> listings_;
};

// What a source offers for any prefix, listed or not, and where the label for that is.
std::pair<OfferId, PrefixId> offer_of(const Table& table, PrefixId id, Slot source);

// The ids of the prefixes at some places of a catalog's page, which they name as `for_each_block`
// does. Calls `visit(ids, places)` for them.
template <typename Visit>
void for_each_id(const Table& table, PrefixGroup places, const Visit& visit) {
  const PageRole role = table.catalogs.role(places.page);
  const Catalog& catalog = table.catalogs[role.catalog];
  const PrefixMask aliases = places.prefixes & catalog.aliases.in_block(role.block);
  if (aliases != places.prefixes) {
    const PrefixGroup own{places.page, places.prefixes & ~aliases};
    visit(own, own);
  }
  for (const unsigned place : SetBits{aliases}) {
    const PrefixId id = catalog.twin_at(entry_at(role.block, place)).id;
    visit(group_of(id), PrefixGroup{places.page, bit(place)});
  }
}

}  // namespace kestrel
