#include "core/decision/catalog_installer.hpp"

#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"

namespace kestrel {
namespace {

// Each decision reads all of a catalog's offers, so a source's further ones are stored loose.
constexpr std::ptrdiff_t most_offers_of_a_source = 64;

}  // namespace

// A reference to an offer, which may be `none`.
class CatalogInstaller::HeldOffer {
 public:
  HeldOffer(OfferStore& store, OfferId id) : store_{store}, id_{id} {}
  HeldOffer(const HeldOffer&) = delete;
  HeldOffer& operator=(const HeldOffer&) = delete;
  HeldOffer(HeldOffer&&) = delete;
  HeldOffer& operator=(HeldOffer&&) = delete;
  ~HeldOffer() {
    if (id_ != OfferId::none) store_.release(id_);
  }

  [[nodiscard]] OfferId id() const { return id_; }

 private:
  OfferStore& store_;
  OfferId id_;
};

void CatalogInstaller::set_offer(Slot source, Catalog& catalog, const EntrySet& entries,
                                 OfferId offer, bool is_new) {
  if (!has_room(catalog, source, offer)) {
    end_offers();
    for_each_block(catalog, entries,
                   [&](PrefixGroup places) { make_loose_at(source, places, offer); });
    return;
  }
  if (offer == OfferId::none) end_offers();
  const EntrySet others = store(source, catalog, entries, offer, true);
  if (is_new) return;
  if (offer == OfferId::none || others.intersects(catalog.loose)) {
    end_offers();
    take_elsewhere(source, catalog, others);
    return;
  }
  arriving_from_ = source;
  catalog.for_each_twin(others, [&](Entry /*entry*/, std::size_t index) {
    arrivals_.push_back(catalog.twins[index].home);
    prefetch_line(&table_.catalogs[arrivals_.back()]);
  });
}

// The latest first, so that of two arrivals of one prefix the earlier finds itself replaced.
void CatalogInstaller::end_offers() {
  Catalogs& catalogs = table_.catalogs;
  std::ranges::reverse(arrivals_);
  const auto load = [&](HomeRef home, unsigned step) {
    const Home& other = catalogs[catalogs[home].next];
    start_loading(table_, other.catalog, step, {.offers = true}, bit(other.entry / block_size));
  };
  for_each_loaded(std::span{arrivals_}, load, [&](HomeRef ref) {
    const Home& home = catalogs[ref];
    const auto has_it = [&](const CatalogOffer& offer) {
      return offer.source == arriving_from_ && offer.entries.has(home.entry);
    };
    if (std::ranges::any_of(catalogs[home.catalog].offers, has_it)) {
      take_from_other_homes(arriving_from_, ref);
    }
  });
  arrivals_.clear();
}

void CatalogInstaller::set_offer_at(Slot source, PrefixGroup places, OfferId offer, bool is_named) {
  const PageRole role = table_.catalogs.role(places.page);
  Catalog& catalog = table_.catalogs[role.catalog];
  const auto set = [&](PrefixMask part, OfferId labelled) {
    if (has_room(catalog, source, labelled)) {
      take_elsewhere(source, catalog, store(source, catalog, {role.block, part}, labelled, is_named));
    } else {
      make_loose_at(source, {places.page, part}, offer);
    }
  };
  if (offer == OfferId::none || table_.offers[offer].is_labelled()) {
    set(places.prefixes, offer);
    return;
  }
  const PrefixMask bare = places.prefixes & ~table_.prefixes.labels(places.page).labelled();
  if (bare != 0) set(bare, refit(offer, {}, {}, true).id());
  if (bare != places.prefixes) make_loose_at(source, {places.page, places.prefixes & ~bare}, offer);
}

void CatalogInstaller::set_offer(Slot source, PrefixGroup ids, OfferId offer) {
  while (ids.prefixes != 0) {
    PrefixGroup alike = ids;
    if (offer != OfferId::none && !table_.offers[offer].is_labelled()) {
      PageLabels::Cursor{table_.prefixes.labels(ids.page)}.narrow(alike.prefixes);
    }
    const Homes homes{table_, alike};
    ids.prefixes &= ~homes.group().prefixes;
    if (offer == OfferId::none || !try_to_list(source, homes, offer)) {
      make_loose(source, homes, offer);
    }
  }
}

// Our own route goes only where it would be cut, since our announcing it discloses that catalog.
bool CatalogInstaller::try_to_list(Slot source, const Homes& homes, OfferId offer) {
  const Label label = table_.prefixes.label(first_of(homes.group()));
  // A twin's route most likely belongs where the source offers the same for other prefixes.
  for (const bool must_be_known : {true, false}) {
    for (const Listing& listing : homes.listings()) {
      Catalog& catalog = table_.catalogs[listing.catalog];
      const HeldOffer fitted =
          refit(offer, label, table_.prefixes.label(first_of(listing.places)), true);
      if (fitted.id() == OfferId::none || !has_room(catalog, source, fitted.id())) continue;
      const bool belongs =
          source == local_slot
              ? std::ranges::equal(catalog.own_offer, table_.offers[fitted.id()].words())
              : !must_be_known ||
                    std::ranges::count(catalog.offers, fitted.id(), &CatalogOffer::id) != 0;
      if (!belongs) continue;
      take_elsewhere(source, catalog,
 store(source, catalog, listing.entries(), fitted.id(), source == local_slot));
      return true;
    }
  }
  return false;
}

// The same route for a prefix with another label. It is `none` if it cannot have the wanted form.
CatalogInstaller::HeldOffer CatalogInstaller::refit(OfferId offer, Label from, Label to,
                                                    bool must_be_labelled) {
  Offer route = table_.offers[offer];
  if (route.is_labelled() && is_same_label(from, to) && (must_be_labelled || !to.empty())) {
    table_.offers.retain(offer);
    return {table_.offers, offer};
  }
  if (route.is_labelled()) route = Offer{route.replace_lead(0, from, false, whole_)};
  route = Offer{to.empty() && must_be_labelled ? route.replace_lead(0, {}, true, fitted_)
                                               : route.fitted_to(to, fitted_)};
  const bool fits = route.is_labelled() || !must_be_labelled;
  return {table_.offers, fits ? table_.offers.intern(route.words()) : OfferId::none};
}

bool CatalogInstaller::has_room(const Catalog& catalog, Slot source, OfferId offer) {
  const auto is_rival = [&](const CatalogOffer& other) {
    return other.source == source && other.id != offer && !other.entries.empty();
  };
  return offer == OfferId::none || std::ssize(catalog.offers) < most_offers_of_a_source ||
         std::ranges::count_if(catalog.offers, is_rival) < most_offers_of_a_source;
}

EntrySet CatalogInstaller::store(Slot source, Catalog& catalog, const EntrySet& entries, OfferId offer,
                             bool is_named) {
  EntrySet others{entries};
  for (CatalogOffer& old : catalog.offers) {
    if (old.source != source) continue;
    const EntrySet replaced{old.entries, entries};
    others -= replaced;
    if (old.id != offer && !replaced.empty()) take(catalog, old, replaced);
  }
  if (offer != OfferId::none) add(catalog, entries, offer, is_named);
  return others;
}

void CatalogInstaller::add(Catalog& catalog, const EntrySet& entries, OfferId offer,
                           bool is_named) {
  auto stored = std::ranges::find(catalog.offers, offer, &CatalogOffer::id);
  if (stored == catalog.offers.end()) {
    const Offer route = table_.offers[offer];
    table_.offers.retain(offer);
    stored = catalog.offers.insert(stored, {StoredEntries{catalog.size}, offer, route.source(),
                                            false, route.attributes().med() != 0, route.is_eligible()});
    catalog.has_had_meds |= stored->has_med;
  }
  stored->is_named |= is_named;
  EntrySet added{entries};
  added -= stored->entries;
  if (added.empty()) return;
  stored->entries |= added;
  feed_.count_offered(stored->source, stored->is_eligible, catalog.family, added.count());
  note_change(catalog, added, {stored->source});
}

// The offer must have all the entries.
void CatalogInstaller::take(Catalog& catalog, CatalogOffer& offer, const EntrySet& entries) {
  offer.entries -= entries;
  feed_.count_offered(offer.source, offer.is_eligible, catalog.family, -std::ptrdiff_t{entries.count()});
  note_change(catalog, entries, {.source = offer.source, .before = offer.id});
}

void CatalogInstaller::take(Slot source, Catalog& catalog, const EntrySet& entries) {
  for (CatalogOffer& offer : catalog.offers) {
    if (offer.source == source && offer.entries.intersects(entries)) {
      take(catalog, offer, {offer.entries, entries});
    }
  }
}

void CatalogInstaller::take_elsewhere(Slot source, Catalog& catalog, const EntrySet& entries) {
  catalog.for_each_twin(entries, [&](Entry /*entry*/, std::size_t index) {
    take_from_other_homes(source, catalog.twins[index].home);
  });
  for_each_block(catalog, EntrySet{entries, catalog.loose}, [&](PrefixGroup places) {
    for_each_id(table_, places, [&](PrefixGroup ids, PrefixGroup /*places*/) {
      store_loose(source, ids, OfferId::none);
    });
  });
}

void CatalogInstaller::take_from_other_homes(Slot source, HomeRef home) {
  Catalogs& catalogs = table_.catalogs;
  for (HomeRef other = catalogs[home].next; other != home; other = catalogs[other].next) {
    take(source, catalogs[catalogs[other].catalog], catalogs[other].entries());
  }
}

void CatalogInstaller::note_change(Catalog& catalog, const EntrySet& entries, OfferChange change) {
  if (changed_.empty()) are_offers_followed_ = feed_.are_offers_followed();
  if (!std::exchange(catalog.is_changed, true)) changed_.push_back(catalog.id);
  catalog.changed |= entries;
  if (!are_offers_followed_) return;
  for_each_block(catalog, entries,
                 [&](PrefixGroup places) {
 change.group = places;
 unreported_.push_back(change); });
}

void CatalogInstaller::make_loose(Slot source, const Homes& homes, OfferId offer) {
  for (const Listing& listing : homes.listings()) {
    take(source, table_.catalogs[listing.catalog], listing.entries());
  }
  store_loose(source, homes.group(), offer);
}

void CatalogInstaller::make_loose_at(Slot source, PrefixGroup places, OfferId offer) {
  for_each_id(table_, places, [&](PrefixGroup ids, PrefixGroup at) {
    while (ids.prefixes != 0) {
      PrefixGroup alike = ids;
      const Label label = PageLabels::Cursor{table_.prefixes.labels(ids.page)}.narrow(alike.prefixes);
      const Homes homes{table_, alike};
      ids.prefixes &= ~homes.group().prefixes;
      const Label listed = at.page == ids.page ? label : table_.prefixes.label(first_of(at));
      make_loose(source, homes, refit(offer, listed, label, false).id());
    }
  });
}

void CatalogInstaller::store_loose(Slot source, PrefixGroup ids, OfferId offer) {
  RoutePage& page = table_.page(ids.page);
  Column column = page.column_of(source);
  if (column == no_column) {
    if (offer == OfferId::none) return;
    column = page.add_column(source);
  }
  for_each_row(table_, ids, [&](PrefixGroup part, RowIndex row) {
    const OfferId replaced = row == no_row ? OfferId::none : page.offer(row, column);
    if (replaced == offer) return;
    row = table_.isolate(part);
    table_.mark_untidy(ids.page);
    const OfferId was_installed = page.installed(row);
    page.set_offer(row, column, offer);
    if (offer != OfferId::none) feed_.count_in(offer, page.family(), count_bits(part.prefixes));
    decider_.decide(part, was_installed);
    report({.source = source, .group = part, .before = replaced});
    if (replaced != OfferId::none) {
      feed_.count_out(replaced, page.family(), count_bits(part.prefixes));
    }
  });
}

// Output hears of it where the prefixes have a row of their own, or stale holders.
void CatalogInstaller::report(OfferChange change) {
  feed_.offer_changed(change);
  for (PrefixGroup rest = change.group; rest.prefixes != 0;) {
    Homes homes{table_, rest};
    RowRef row = homes.find_state();
    const Listing* listing = homes.listing_of(row);
    const bool is_of_interest =
        row.row != no_row && (listing == nullptr || table_.page(row.page).stale_routes(row.row) != 0);
    if (is_of_interest) {
      Homes::Offers offers;
      Homes::Listings listings;
      homes.find_offers(offers, listings);
      row = listing != nullptr ? isolate(table_, row, listing->entries())
                               : RowRef{rest.page, table_.isolate(homes.group())};
      feed_.offer_changed_for_output(
          {change.source, {row.page, table_.page(row.page).members(row.row)}, row.row, change.before,
           offer_of(table_, first_of(rest), change.source).first});
      if (listing != nullptr) merge_bundle(table_, row);
    }
    rest.prefixes &= ~homes.group().prefixes;
  }
}

void CatalogInstaller::sweep(Catalog& catalog, const std::vector<bool>& is_being_swept) {
  for (CatalogOffer& offer : catalog.offers) {
    if (!is_being_swept[offer.source] || offer.entries.empty()) continue;
    are_reranked_ = true;
    if (table_.sources[offer.source].state == SourceState::lost) {
      take(catalog, offer, EntrySet{offer.entries});
    } else {
      note_change(catalog, EntrySet{offer.entries}, {.source = offer.source, .before = offer.id});
    }
  }
}

void CatalogInstaller::sweep(PrefixGroup ids, Slot source) {
  if (table_.sources[source].state == SourceState::lost) {
    store_loose(source, ids, OfferId::none);
    return;
  }
  const RoutePage& page = table_.page(ids.page);
  for_each_row(table_, ids, [&](PrefixGroup part, RowIndex row) {
    const OfferId offer = row == no_row ? OfferId::none : page.offer(row, page.column_of(source));
    if (offer == OfferId::none) return;
    decider_.decide(part);
    report({.source = source, .group = part, .before = offer});
  });
}

void CatalogInstaller::decide_changed() {
  decider_.decide(changed_, std::exchange(are_reranked_, false));
  for (const OfferChange& change : std::exchange(unreported_, {})) {
    for_each_id(table_, change.group, [&](PrefixGroup ids, PrefixGroup /*places*/) {
      report({.source = change.source, .group = ids, .before = change.before});
    });
  }
  for (const CatalogId id : changed_) {
    Catalog& catalog = table_.catalogs[id];
    catalog.is_changed = false;
    catalog.changed.clear();
    catalog.idle_rounds = 0;
    std::erase_if(catalog.offers, [&](const CatalogOffer& offer) {
      if (offer.entries.empty()) table_.offers.release(offer.id);
      return offer.entries.empty();
    });
  }
  changed_.clear();
}

}  // namespace kestrel
