#include "core/decision/catalog_installer.hpp"

#include "core/decision/best_path.hpp"
#include "core/decision/lingering.hpp"
#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"
#include "core/table/tails.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

// Each decision reads all of a catalog's offers, so a source's further ones spill their entries.
constexpr std::ptrdiff_t most_offers_of_a_source = 64;

void keep_same_offers_as_first(const Catalog& catalog, EntrySet& entries) {
  const Entry first = entries.first();
  for (const CatalogOffer& offer : catalog.offers) {
    offer.entries.has(first) ? entries &= offer.entries : entries -= offer.entries;
  }
}

// Narrows the entries to those for which the source offers what it does for the first.
OfferId keep_one_offer_of(Slot source, const Catalog& catalog, EntrySet& entries) {
  const Entry first = entries.first();
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.source != source) continue;
    if (offer.entries.has(first)) {
      entries &= offer.entries;
      return offer.id;
    }
    entries -= offer.entries;
  }
  return OfferId::none;
}

}  // namespace

bool CatalogInstaller::can_hold(const Catalog& catalog, Slot source, OfferId offer) const {
  if (offer == OfferId::none) return true;
  // What each of a route server's clients is owed is worked out from a row's offers.
  if (table_.sources[source].relationship == Relationship::route_server_client) return false;
  const auto is_rival = [&](const CatalogOffer& other) {
    return other.source == source && other.id != offer && !other.entries.empty();
  };
  return std::ssize(catalog.offers) < most_offers_of_a_source ||
         std::ranges::count_if(catalog.offers, is_rival) < most_offers_of_a_source;
}

void CatalogInstaller::set_offer(Slot source, Catalog& catalog, const EntrySet& entries,
                                 OfferId offer) {
  for (CatalogOffer& old : catalog.offers) {
    if (old.source != source || old.id == offer) continue;
    if (const EntrySet replaced{old.entries, entries}; !replaced.empty())
      take(catalog, old, replaced);
  }
  if (offer != OfferId::none) add(catalog, entries, offer);
}

void CatalogInstaller::add(Catalog& catalog, const EntrySet& entries, OfferId offer) {
  auto stored = std::ranges::find(catalog.offers, offer, &CatalogOffer::id);
  if (stored == catalog.offers.end()) {
    const Offer route = table_.offers[offer];
    table_.offers.retain(offer);
    stored = catalog.offers.insert(stored, {StoredEntries{catalog.size}, offer, route.source(),
                                            route.attributes().med() != 0, route.is_eligible()});
  }
  EntrySet added{entries};
  added -= stored->entries;
  if (added.empty()) return;
  stored->entries |= added;
  feed_.count_offered(stored->source, stored->is_eligible, catalog.family, added.count());
  if (catalog.has_tails && table_.sources[stored->source].origins_in_tails) {
    for_each_block(catalog, added,
                   [&](PrefixGroup ids) { note_origins(table_, table_.offers[offer], ids); });
  }
  note_change(catalog, added, stored->source, OfferId::none);
}

// The offer must have all the entries. It is kept until the decision has followed.
void CatalogInstaller::take(Catalog& catalog, CatalogOffer& offer, const EntrySet& entries) {
  offer.entries -= entries;
  feed_.count_offered(offer.source, offer.is_eligible, catalog.family,
                      -std::ptrdiff_t{entries.count()});
  note_change(catalog, entries, offer.source, offer.id);
}

void CatalogInstaller::note_change(Catalog& catalog, const EntrySet& entries, Slot source,
                                   OfferId before) {
  mark(catalog);
  catalog.changed |= entries;
  if (before != OfferId::none) {
    if (ended_.empty() || ended_.back().catalog != catalog.id || ended_.back().offer != before)
      ended_.emplace_back(catalog.id, before);
    ended_.back().entries |= entries;
  }
  if (!feed_.are_offers_followed()) return;
  for_each_block(catalog, entries, [&](PrefixGroup ids) { unreported_.push_back({source, ids}); });
}

void CatalogInstaller::sweep(Catalog& catalog, const std::vector<bool>& is_being_swept) {
  for (CatalogOffer& offer : catalog.offers) {
    if (!is_being_swept[offer.source] || offer.entries.empty()) continue;
    if (table_.sources[offer.source].state == SourceState::lost) {
      take(catalog, offer, EntrySet{offer.entries});
    } else {
      note_change(catalog, EntrySet{offer.entries}, offer.source, offer.id);
    }
  }
}

void CatalogInstaller::commit() {
  if (changed_.empty()) return;
  const auto load = [&](CatalogId id, unsigned step) {
    start_loading(table_, id, step, {.offers = true, .ranks = true, .bundles = true}, 0);
  };
  for_each_loaded(std::span{changed_}, load, [&](CatalogId id) {
    Catalog& catalog = table_.catalogs[id];
    decide(catalog);
    catalog.is_changed = false;
  });
  for (const OfferChange& change : std::exchange(unreported_, {}))
    feed_.offer_changed_for_others(change);
  for (const Ended& ended : std::exchange(ended_, {})) report(ended);
  for (const CatalogId id : changed_) drop_empty_offers(table_.catalogs[id]);
  changed_.clear();
}

void CatalogInstaller::drop_empty_offers(Catalog& catalog) {
  std::erase_if(catalog.offers, [&](const CatalogOffer& offer) {
    if (offer.entries.empty()) table_.offers.release(offer.id);
    return offer.entries.empty();
  });
}

void CatalogInstaller::decide(Catalog& catalog) {
  // With MEDs, which of two offers is the better depends on the others that are there.
  const bool has_meds = std::ranges::any_of(catalog.offers, &CatalogOffer::has_med);
  const bool has_lingering = std::ranges::any_of(
      catalog.offers, [&](const CatalogOffer& offer) { return lingers(table_, offer.id); });
  contenders_.resize(catalog.offers.size());
  while (!catalog.changed.empty()) {
    EntrySet won{catalog.changed};
    if (has_meds || has_lingering) keep_same_offers_as_first(catalog, won);
    std::ranges::transform(catalog.offers, contenders_.begin(), [&](const CatalogOffer& offer) {
      return std::to_underlying(offer.entries.intersects(won) ? offer.id : OfferId::none);
    });
    Column best = choose_best(table_, contenders_);
    if (has_lingering)
      best = linger_or(table_, contenders_, keep_one_installed(catalog, won), best);
    if (best != no_column) won &= catalog.offers[best].entries;
    catalog.changed -= won;
    install_winner(catalog, best == no_column ? OfferId::none : catalog.offers[best].id, won);
  }
}

// Narrows the entries to those with the first one's installed route, and finds the contender that
// has its source.
Column CatalogInstaller::keep_one_installed(const Catalog& catalog, EntrySet& entries) const {
  const Entry first = entries.first();
  OfferId installed = OfferId::none;
  for (std::size_t index = 0; index < catalog.bundles.size(); ++index) {
    const StoredEntries& members = catalog.bundles[index].entries;
    if (!members.has(first)) {
      entries -= members;
      continue;
    }
    entries &= members;
    const RowRef bundle = row_of_bundle(catalog, index);
    installed = table_.page(bundle.page).installed(bundle.row);
  }
  if (installed == OfferId::none) return no_column;
  const auto found = std::ranges::find_if(contenders_, [&](std::uint32_t id) {
    return OfferId{id} != OfferId::none &&
           table_.offers[OfferId{id}].source() == table_.offers[installed].source();
  });
  return found == contenders_.end() ? no_column : static_cast<Column>(found - contenders_.begin());
}

void CatalogInstaller::install_winner(Catalog& catalog, OfferId winner, EntrySet entries) {
  for (std::size_t index = 0; index < catalog.bundles.size() && !entries.empty(); ++index) {
    const EntrySet part{entries, catalog.bundles[index].entries};
    if (part.empty()) continue;
    entries -= part;
    replace(catalog, row_of_bundle(catalog, index), part, winner);
  }
  if (entries.empty() || winner == OfferId::none) return;
  install(add_bundle(table_, catalog, entries), {.after = winner});
}

// The route is lost for those entries for which its source has no other that is eligible.
void CatalogInstaller::replace(Catalog& catalog, RowRef bundle, const EntrySet& part,
                               OfferId after) {
  RouteChange change{.before = table_.page(bundle.page).installed(bundle.row), .after = after};
  if (change.before == after) return;
  if (!change.had_route()) {
    install(isolate(table_, bundle, part), change);
    return;
  }
  EntrySet lost{part};
  const Slot source = table_.offers[change.before].source();
  for (const CatalogOffer& offer : catalog.offers) {
    if (offer.source != source || !offer.entries.intersects(part)) continue;
    if (!offer.is_eligible) {
      change.is_rejected = true;
    } else if (table_.sources[source].is_usable()) {
      lost -= offer.entries;
    }
  }
  EntrySet others{part};
  others -= lost;
  if (!others.empty()) install(isolate(table_, bundle, others), change);
  change.lost = true;
  if (!lost.empty()) install(isolate(table_, bundle, lost), change);
}

void CatalogInstaller::install(RowRef bundle, RouteChange change) {
  set_installed(table_, bundle, change.after);
  table_.mark_untidy(bundle.page);
  change.group = {bundle.page, bit(bundle.row)};
  change.row = bundle.row;
  std::size_t count = 0;
  for_each_block(table_.catalog_of(bundle.page), table_.bundle(bundle).entries,
                 [&](PrefixGroup block) { ids_[count++] = block; });
  feed_.route_changed(change, table_.bundle(bundle).count, std::span{ids_}.first(count));
  merge_bundle(table_, bundle);
}

// Output needs to hear of it only where a neighbor still holds an earlier route.
void CatalogInstaller::report(const Ended& ended) {
  const Catalog& catalog = table_.catalogs[ended.catalog];
  const Slot source = table_.offers[ended.offer].source();
  const auto is_stale = [&](RowRef row) {
    return table_.page(row.page).stale_routes(row.row) != 0;
  };
  const auto tell = [&](RowRef row, OfferId after) {
    const PrefixGroup places{row.page, table_.page(row.page).members(row.row)};
    feed_.offer_changed_for_output({source, places, row.row, ended.offer, after});
  };
  EntrySet rest{ended.entries};
  // Those that have been spilled since the change.
  for_each_block(catalog, EntrySet{rest, catalog.spilled}, [&](PrefixGroup ids) {
    for_each_whereabouts(table_, ids, [&](Whereabouts& some) {
      const RowRef row = keep_one_state(table_, some);
      if (row.row == no_row || !is_stale(row)) return;
      tell(isolate(table_, row, some), offer_of(table_, first_of(some.ids), source));
    });
  });
  for (std::size_t index = 0; index < catalog.bundles.size() && !rest.empty(); ++index) {
    const RowRef bundle = row_of_bundle(catalog, index);
    while (is_stale(bundle) && rest.intersects(catalog.bundles[index].entries)) {
      EntrySet part{rest, catalog.bundles[index].entries};
      const OfferId after = keep_one_offer_of(source, catalog, part);
      rest -= part;
      const RowRef row = isolate(table_, bundle, part);
      tell(row, after);
      merge_bundle(table_, row);
    }
  }
}

}  // namespace kestrel
