#include "core/decision/catalog_decider.hpp"

#include "core/decision/best_path.hpp"
#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"

namespace kestrel {
namespace {

// Leaves the entries that have the same offers as the first. Returns whether one of those has a MED.
bool keep_same_offers(const Catalog& catalog, EntrySet& entries) {
  const Entry first = entries.first();
  bool has_med = false;
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.entries.has(first)) {
      entries &= offer.entries;
      has_med |= offer.has_med;
    } else {
      entries -= offer.entries;
    }
  }
  return has_med;
}

// They are large only in a large repair.
template <typename Item>
void clear(std::vector<Item>& items) {
  items.clear();
  if (items.capacity() * sizeof(Item) > 4096) items.shrink_to_fit();
}

}  // namespace

// Calls `visit(winner, entries, has_med)` until each entry has been in a call.
template <typename Visit>
void CatalogDecider::for_each_winner(const Catalog& catalog, EntrySet rest, const Visit& visit) {
  // With MEDs, which of two offers is the better depends on the others that are there.
  const bool has_meds = std::ranges::any_of(catalog.offers, &CatalogOffer::has_med);
  Homes::Offers ids(catalog.offers.size());
  while (!rest.empty()) {
    EntrySet won{rest};
    const bool has_med = has_meds && keep_same_offers(catalog, won);
    std::ranges::transform(catalog.offers, ids.begin(), [&](const CatalogOffer& offer) {
      return std::to_underlying(offer.entries.intersects(won) ? offer.id : OfferId::none);
    });
    const Column best = choose_best(table_, {ids.data(), ids.size()});
    if (best != no_column) won &= catalog.offers[best].entries;
    rest -= won;
    visit(best == no_column ? OfferId::none : catalog.offers[best].id, won, has_med);
  }
}

// All homes learn their winners first, so that no twin moves to one that is about to lose its own.
void CatalogDecider::decide(std::span<const CatalogId> changed, bool are_reranked) {
  const auto loading = [&](CatalogParts parts) {
    return [this, parts](CatalogId id, unsigned step) { start_loading(table_, id, step, parts, 0); };
  };
  for_each_loaded(changed, loading({.offers = true, .ranks = true, .twins = true}),
                  [&](CatalogId id) { place_bids(table_.catalogs[id], are_reranked); });
  hold_contests();
  move_twins();
  for (const PrefixId id : tangled_) decide(group_of(id));
  for_each_loaded(std::span{contested_},
                  loading({.offers = true, .ranks = true, .twins = true, .bundles = true}),
                  [&](CatalogId id) { install_winners(table_.catalogs[id]); });
  clear(bids_);
  clear(moves_);
  clear(tangled_);
  clear(contested_);
}

// Leaves as changed only the entries that may need more.
void CatalogDecider::place_bids(Catalog& catalog, bool are_reranked) {
  const auto bid = [&](OfferId winner, const EntrySet& won, bool has_med) {
    catalog.for_each_twin(won, [&](Entry entry, std::size_t index) {
      Twin& twin = catalog.twins[index];
      const bool is_news = std::exchange(twin.best, winner) != winner;
      if (is_news || are_reranked || catalog.has_had_meds || catalog.loose.has(entry)) {
        bids_.push_back({twin.home, catalog.loose.has(entry) ? PrefixIndex::absent : twin.id, winner, has_med});
      } else {
        catalog.changed.remove(entry);
      }
    });
  };
  for_each_winner(catalog, {catalog.changed, catalog.twinned}, bid);
  if (!catalog.changed.empty()) contested_.push_back(catalog.id);
}

void CatalogDecider::hold_contests() {
  constexpr std::size_t lead = 12;
  Catalogs& catalogs = table_.catalogs;
  const auto ahead = [&](std::size_t at) { return bids_[std::min(at, bids_.size() - 1)].home; };
  for (std::size_t at = 0; at < bids_.size(); ++at) {
    prefetch_line(&catalogs[ahead(at + lead)]);
    Home& home = catalogs[bids_[at].home];
    home.best = bids_[at].best;
    home.has_med = bids_[at].has_med;
    home.knows_best = true;
    prefetch_line(&catalogs[home.next]);
  }
  for (std::size_t at = 0; at < bids_.size(); ++at) {
    table_.offers.prefetch(catalogs[catalogs[ahead(at + lead)].next].best);
    if (bids_[at].id != PrefixIndex::absent) hold_contest(bids_[at]);
  }
}

void CatalogDecider::hold_contest(const Bid& bid) {
  Catalogs& catalogs = table_.catalogs;
  Home* winner = nullptr;
  Home* holder = nullptr;
  bool has_med = false;
  catalogs.for_each_home(bid.home, [&](HomeRef ref) {
    Home& home = catalogs[ref];
    if (!home.knows_best) [[unlikely]] {
      for_each_winner(catalogs[home.catalog], home.entries(),
                      [&](OfferId best, const EntrySet& /*won*/, bool best_has_med) {
                        home.best = best;
                        home.has_med = best_has_med;
                      });
      home.knows_best = true;
    }
    has_med |= home.has_med;
    if (home.has_state) holder = &home;
    // A catalog that a sweep has yet to reach may still have a winner that is out of use.
    if (home.best == OfferId::none || !table_.sources[table_.offers[home.best].source()].is_eligible()) return;
    if (winner == nullptr || is_better(table_, home.best, winner->best)) winner = &home;
  });
  if (has_med) {
    tangled_.push_back(bid.id);
    catalogs[catalogs[bid.home].catalog].changed.remove(catalogs[bid.home].entry);
  } else if (winner != nullptr && winner != holder) {
    moves_.push_back({holder != nullptr ? *holder : Home{}, *winner, bid.id});
    winner->has_state = true;
    if (holder != nullptr) holder->has_state = false;
  }
}

void CatalogDecider::move_twins() {
  std::ranges::sort(moves_, {}, [](const Move& move) {
    return std::uint64_t{move.to.catalog} << 32 | std::uint64_t{move.from.catalog} << 16 | move.to.entry;
  });
  const auto load = [&](const Move& move, unsigned step) {
    start_loading(table_, move.to.catalog, step, {.bundles = true}, bit(move.to.entry / block_size));
    if (step == 0) table_.offers.prefetch_whole(move.to.best);
    if (move.from.catalog == no_catalog) return;
    start_loading(table_, move.from.catalog, step, {.offers = true, .bundles = true},
                  bit(move.from.entry / block_size));
  };
  for_each_loaded(std::span{moves_}, load, [&](const Move& move) { move_twin(move); });
}

void CatalogDecider::move_twin(const Move& move) {
  const auto& [from, to, id] = move;
  Catalog& catalog = table_.catalogs[to.catalog];
  catalog.away.remove(to.entry);
  const RowRef row = add_bundle(table_, catalog, to.entries());
  RouteChange change{.after = to.best, .has_moved = true};
  if (from.catalog != no_catalog) {
    Catalog& left = table_.catalogs[from.catalog];
    left.away.add(from.entry);
    if (const RowRef state = bundle_with(left, from.entry); state.row != no_row) {
      change.before = table_.page(state.page).installed(state.row);
      table_.copy_output(state, row);
      remove_from_bundle(table_, state, from.entries());
    }
    if (change.had_route()) {
      const bool is_replaced =
          table_.offers[change.before].source() == table_.offers[change.after].source();
      change.lost = !is_replaced && !lost_among(left, from.entries(), change).empty();
      change.is_relabelled = (from.has_own_label || to.has_own_label) &&
                             !is_same_label(table_.prefixes.label(left.place_of_entry(from.entry)),
                                            table_.prefixes.label(catalog.place_of_entry(to.entry)));
    }
  }
  const PrefixGroup ids = group_of(id);
  install(row, change, {&ids, 1});
}

void CatalogDecider::install_winners(Catalog& catalog) {
  EntrySet here{catalog.changed};
  const EntrySet loose{here, catalog.loose};
  here -= loose;
  here -= catalog.away;
  for_each_block(catalog, loose, [&](PrefixGroup places) {
    for_each_id(table_, places, [&](PrefixGroup ids, PrefixGroup /*places*/) { decide(ids); });
  });
  for_each_winner(catalog, here, [&](OfferId winner, EntrySet rest, bool /*has_med*/) {
    for (std::size_t index = 0; index < catalog.bundles.size() && !rest.empty(); ++index) {
      const EntrySet part{rest, catalog.bundles[index].entries};
      if (part.empty()) continue;
      rest -= part;
      replace(catalog, row_of_bundle(catalog, index), part, winner);
    }
    if (rest.empty() || winner == OfferId::none) return;
    install(add_bundle(table_, catalog, rest), {.after = winner});
  });
}

// Those for which the source of the route before has no other that is eligible.
EntrySet CatalogDecider::lost_among(const Catalog& catalog, const EntrySet& entries,
                                    RouteChange& change) const {
  if (!change.had_route()) return {};
  EntrySet lost{entries};
  const Slot source = table_.offers[change.before].source();
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.source != source || !offer.entries.intersects(entries)) continue;
    if (!offer.is_eligible) {
      change.is_rejected = true;
    } else if (table_.sources[source].is_usable()) {
      lost -= offer.entries;
    }
  }
  return lost;
}

void CatalogDecider::replace(Catalog& catalog, RowRef bundle, const EntrySet& part, OfferId after) {
  RouteChange change{.before = table_.page(bundle.page).installed(bundle.row), .after = after};
  if (change.before == after) return;
  const EntrySet lost = lost_among(catalog, part, change);
  EntrySet others{part};
  others -= lost;
  if (!others.empty()) install(isolate(table_, bundle, others), change);
  change.lost = true;
  if (!lost.empty()) install(isolate(table_, bundle, lost), change);
}

void CatalogDecider::install(RowRef bundle, const RouteChange& change) {
  const Catalog& catalog = table_.catalog_of(bundle.page);
  EntrySet own{table_.bundle(bundle).entries};
  const EntrySet aliases{own, catalog.aliases};
  own -= aliases;
  ids_.clear();
  for_each_block(catalog, own, [&](PrefixGroup ids) { ids_.push_back(ids); });
  catalog.for_each_twin(aliases, [&](Entry /*entry*/, std::size_t index) {
    ids_.push_back(group_of(catalog.twins[index].id));
  });
  install(bundle, change, ids_);
}

void CatalogDecider::install(RowRef bundle, RouteChange change, std::span<const PrefixGroup> ids) {
  set_installed(table_, bundle, change.after);
  table_.mark_untidy(bundle.page);
  change.group = {bundle.page, bit(bundle.row)};
  change.row = bundle.row;
  feed_.route_changed(change, table_.bundle(bundle).count, ids);
  merge_bundle(table_, bundle);
}

void CatalogDecider::decide(PrefixGroup ids, std::optional<OfferId> was_installed) {
  while (ids.prefixes != 0) {
    Homes homes{table_, ids};
    decide(homes, was_installed);
    ids.prefixes &= ~homes.group().prefixes;
  }
}

void CatalogDecider::decide(Homes& homes, std::optional<OfferId> was_installed) {
  const RowRef state = homes.find_state();
  Homes::Offers offers;
  Homes::Listings listings;
  homes.find_offers(offers, listings);
  const PrefixGroup ids = homes.group();
  const Column best = choose_best(table_, {offers.data(), offers.size()});
  const Listing* from = homes.listing_of(state);
  const Listing* to = best == no_column ? from : listings[best];

  RouteChange change{.after = best == no_column ? OfferId::none : OfferId{offers[best]},
                     .has_moved = from != to};
  if (state.row != no_row) change.before = table_.page(state.page).installed(state.row);
  if (from == nullptr && was_installed) change.before = *was_installed;
  change.lost = change.had_route();
  bool has_loose_offers = false;
  for (std::size_t at = 0; at < offers.size(); ++at) {
    if (OfferId{offers[at]} == OfferId::none) continue;
    has_loose_offers |= listings[at] == nullptr;
    const Offer offer = table_.offers[OfferId{offers[at]}];
    if (!change.had_route() || offer.source() != table_.offers[change.before].source()) continue;
    change.is_rejected = !offer.is_eligible();
    change.lost = change.is_rejected || !table_.sources[offer.source()].is_usable();
  }
  note_home(homes, to, has_loose_offers || (to == nullptr && state.row != no_row));
  if (change.before == change.after && !change.has_moved) return;

  change.is_relabelled = change.has_moved && change.had_route() &&
                         !is_same_label(label_in(from, ids), label_in(to, ids));
  const RowRef row = move_state(state, from, to, ids);
  if (to != nullptr) {
    install(row, change, {&ids, 1});
    return;
  }
  table_.page(row.page).set_best_column(row.row, best);
  table_.mark_untidy(row.page);
  change.group = ids;
  change.row = row.row;
  feed_.route_changed(change, count_bits(ids.prefixes), {&ids, 1});
}

// Returns the row in the new home, which has just these prefixes. Null stands for their own row.
RowRef CatalogDecider::move_state(RowRef state, const Listing* from, const Listing* to,
                                  PrefixGroup ids) {
  const auto own_row = [&] { return RowRef{ids.page, table_.isolate(ids)}; };
  if (from == to) return from == nullptr ? own_row() : isolate(table_, state, from->entries());
  const RowRef row =
      to == nullptr ? own_row() : add_bundle(table_, table_.catalogs[to->catalog], to->entries());
  if (from != nullptr) {
    table_.copy_output(state, row);
    remove_from_bundle(table_, state, from->entries());
  } else if (state.row != no_row) {
    state = own_row();
    table_.copy_output(state, row);
    table_.page(state.page).clear_output(state.row);
    table_.page(state.page).set_best_column(state.row, no_column);
    table_.mark_untidy(state.page);
  }
  return row;
}

void CatalogDecider::note_home(const Homes& homes, const Listing* home, bool needs_own_row) {
  for (const Listing& listing : homes.listings()) {
    Catalog& catalog = table_.catalogs[listing.catalog];
    if (listing.home != HomeRef::none) {
      table_.catalogs[listing.home].has_state = &listing == home;
      &listing == home ? catalog.away.remove(listing.first()) : catalog.away.add(listing.first());
    }
    StoredEntries& loose = catalog.loose;
    if (needs_own_row) {
      loose.add(listing.block, listing.places.prefixes);
    } else if (!loose.empty()) {
      loose.remove(listing.block, listing.places.prefixes);
    }
  }
}

Label CatalogDecider::label_in(const Listing* home, PrefixGroup ids) const {
  return table_.prefixes.label(first_of(home != nullptr ? home->places : ids));
}

}  // namespace kestrel
