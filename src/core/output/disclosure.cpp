#include "core/output/disclosure.hpp"

#include <map>

#include "core/output/export_classes.hpp"
#include "core/table/policy_classes.hpp"
#include "core/table/whereabouts.hpp"

namespace kestrel {
namespace {

// The entries that were in the list under whose name the source's routes came.
EntrySet entries_named_by(const Table& table, const Catalog& catalog, Slot source) {
  if (!catalog.has_had_editions || !table.sources[source].takes_catalogs)
    return EntrySet::all(catalog.size);
  const Binding* binding = catalog.binding_of(source);
  if (binding == nullptr) return {};  // its routes have outlasted its number
  return binding->edition ? EntrySet{binding->edition->shared()} : EntrySet::all(catalog.size);
}

// Further on, another AS has accepted every entry and passed it on, so none is a secret. If each
// filter on the way made an edition, no two lists would be alike (journal/hiding-entries.md).
bool is_from_its_maker(const Table& table, OfferId offer) {
  const Offer::Words path = table.offers[offer].received().path();
  return std::ranges::adjacent_find(path, std::not_equal_to{}) == path.end();
}

// Beside the AS that made the catalog, takes from `shown` the entries to which our policy rejects
// every route. Returns those of `recipients` who may see the others: none must have been marked by
// the offer's source to stay inside.
SlotMask may_see_entries(const Table& table, const Recipients& bank, const Catalog& catalog,
                         OfferId offer, SlotMask recipients, EntrySet& shown) {
  if (!table.offers.has_restricted() && catalog.unwanted.empty()) return recipients;
  const Slot source = table.offers.source_of(offer);
  EntrySet rejected{catalog.unwanted};
  EntrySet wanted;
  for_each_row_of(table, catalog, [&](unsigned block, PrefixMask places, RowId row) {
    for (const OfferId id : table.rows[row].offers()) {
      const Rank rank = table.offers.rank(id);
      if (rank.is_eligible() &&
          (rank.reach() == Reach::customers || rank.reach() == Reach::everyone)) {
        wanted.add(block, places);
        continue;
      }
      const Assessment assessment = table.offers[id].assessment();
      if (assessment.is_from_feed) continue;  // nobody is to learn of its routes
      if (assessment.source == source && is_confined(assessment))
        recipients &= bank.audience(table, id, catalog.family);
      (is_unwanted(assessment) ? rejected : wanted).add(block, places);
    }
  });
  rejected -= wanted;
  if (is_from_its_maker(table, offer)) shown -= rejected;
  return recipients;
}

// Whether the filter also passes what the naming offer's source really offers for each entry.
bool passes_other_offers(const Table& table, const Catalog& catalog, OfferId naming,
                         const ExportProfile& profile, const EntrySet& shown) {
  std::map<OfferId, std::vector<PrefixGroup>> others;
  for_each_row_of(table, catalog, [&](unsigned block, PrefixMask places, RowId row) {
    const OfferId offer = table.offer_of(table.offers.source_of(naming), row);
    if (!table.offers.rank(offer).is_eligible()) return;
    table.for_each_id({catalog.pages[block], places & shown.in_block(block)}, [&](PrefixGroup ids) {
      table.for_each_place(offer, ids, [&](PrefixGroup /*ids*/, PrefixGroup its) {
        // With the same path, a twin may still have another catalog's label.
        if (number_of(offer) != number_of(naming) || its.page != catalog.pages[block])
          others[offer].push_back(its);
      });
    });
  });
  ExportJudge judge{table};
  return std::ranges::all_of(others, [&](const auto& entry) {
    judge.begin(entry.first, profile);
    return std::ranges::all_of(entry.second, [&](PrefixGroup places) {
      return judge.accepted(places) == places.prefixes;
    });
  });
}

// Takes from `shown` what the profile refuses. False if it must judge some entries one by one.
bool keep_accepted(const Table& table, const Catalog& catalog, OfferId offer,
                   const ExportProfile& profile, EntrySet& shown) {
  bool has_classes = true;
  ExportedRoute route;
  const auto judge = [&](const EntrySet& part, std::optional<ExportClass> its) {
    has_classes &= its.has_value();
    if (its &&
        !route.rewrite(table, offer, catalog.family, profile, its->prefix_class, its->example)
             .accepted)
      shown -= part;
  };
  for_each_export_class(table, catalog, EntrySet{shown}, offer, profile, judge);
  return has_classes;
}

}  // namespace

void introduce(const Table& table, const Recipients& bank, CatalogNames& names,
               const Catalog& catalog, OfferId offer, const EntrySet& due, SlotMask strangers) {
  const Slot source = table.offers.source_of(offer);
  const Reach reach = table.offers.rank(offer).reach();
  EntrySet shown = entries_named_by(table, catalog, source);
  SlotMask passing = may_see_entries(table, bank, catalog, offer, strangers, shown);
  for (const unsigned position : SetBits{catalog.has_tails ? passing & ~bank.internal() : 0}) {
    if (is_in_a_tail(table, catalog, bank[position].profile.neighbor_asn))
      passing &= ~bit(position);
  }
  const auto name_to = [&](SlotMask those, const ExportProfile& profile) {
    EntrySet entries{shown};
    if ((profile.filter || catalog.has_tails) &&
        !keep_accepted(table, catalog, offer, profile, entries))
      return;
    if (entries.empty()) return;
    if (!entries.intersects(due)) {
      strangers &= ~those;  // a list is named only along with a route for one of its entries
    } else if (!profile.filter || passes_other_offers(table, catalog, offer, profile, entries)) {
      names.name(catalog, entries, reach, those);
    }
  };
  bank.for_each_kind(passing, bank.at_next_hop(table, offer), name_to);
  names.exclude(catalog.id, strangers & names.strangers(catalog.id));
}

// An internal neighbor passes a name on as far as the route that bears it goes.
SlotMask taking_name_of(const Table& table, const Recipients& bank, const CatalogNames& names,
                        const Catalog& catalog, OfferId offer) {
  const SlotMask knowing = names.knowing(catalog.id);
  if (!is_named(offer)) return knowing & ~bank.internal();
  if (!catalog.has_had_editions) return knowing;
  SlotMask misled =
      knowing & bank.internal() & ~names.named_for(catalog.id, table.offers.rank(offer).reach());
  if (misled == 0) return knowing;
  const EntrySet named = entries_named_by(table, catalog, table.offers.source_of(offer));
  if (named.count() == catalog.size) return knowing;
  names.for_each_edition(catalog.id, misled, [&](const Edition& edition, SlotMask those) {
    if (named.includes(edition.shared())) misled &= ~those;
  });
  return knowing & ~misled;
}

}  // namespace kestrel
