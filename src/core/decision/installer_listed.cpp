// What the installer does only for prefixes that are in catalogs: it says whether an offer goes
// into a catalog's sets or into a row, and spills the entries for which sets will not do.

#include "core/decision/installer.hpp"
#include "core/table/bundles.hpp"
#include "core/table/catalog_loads.hpp"

namespace kestrel {

std::expected<Catalog*, ShelvingFault> Installer::add_catalog(const CatalogBody& body, Slot from) {
  std::vector<PrefixIndex::Repeat> repeats;
  const auto added = shelve(table_, body, from, repeats);
  if (!added) return added;
  Catalog& catalog = **added;
  const auto load = [&](PrefixIndex::Repeat repeat, unsigned step) {
    start_loading_repeat(table_, repeat.id, step);
  };
  for_each_loaded<repeat_load_steps>(std::span{repeats}, load, [&](PrefixIndex::Repeat repeat) {
    const auto [entry, id] = repeat;
    const Whereabouts first = whereabouts_of(table_, group_of(id));
    PrefixId row = first_of(first.rows);
    const Label label = table_.prefixes.label(catalog.place_of_entry(entry));
    if (first.is_in_sets()) {
      row = table_.annex(id);
      spill(table_.catalogs[first.catalog], first, row);
    } else if (!label.empty() && !table_.is_listed(id) &&
               (catalog.has_tails || table_.prefixes.label(id).empty())) {
      set_label(group_of(id), label);
    }
    const Label own = table_.prefixes.label(id);
    const bool differs = !is_same_label(label, own);
    add_twin(table_, catalog, {row, entry, differs && (catalog.has_tails || has_tail(own))});
    if (differs) table_.twins.note_other_label(row);
  });
  return added;
}

// No route changes. But a sweep may have passed the new rows and not yet the catalog, so they are
// swept here, once observers can find them by their ids.
void Installer::spill(Catalog& catalog, Whereabouts some, PrefixId row) {
  sets_.decide(catalog);
  const bool is_in_place = row == first_of(some.ids);
  catalog.has_spilled_in_place |= is_in_place;
  if (!is_in_place) ++annexation_count_;
  for_each_whereabouts(table_, some.ids, [&](Whereabouts& alike) {
    const RowRef bundle = keep_one_state(table_, alike);
    for (const CatalogOffer& offer : catalog.offers) {
      alike.keep_alike_in(offer.entries.in_block(alike.block));
    }
    spill_alike(catalog, alike, bundle, is_in_place ? alike.ids : group_of(row));
  });
  if (!is_in_place)
    add_twin(table_, catalog, {row, entry_at(some.block, place_of(first_of(some.ids)))});
  if (is_sweeping_) sweep(page_of(row));
}

void Installer::spill_alike(Catalog& catalog, const Whereabouts& alike, RowRef bundle,
                            PrefixGroup rows) {
  const EntrySet entries = alike.entries();
  const OfferId installed =
      bundle.row == no_row ? OfferId::none : table_.page(bundle.page).installed(bundle.row);
  catalog.spilled |= entries;
  RoutePage& page = table_.page(rows.page);
  const RowIndex row = table_.isolate(rows);
  for (CatalogOffer& offer : catalog.offers) {
    if (!offer.entries.intersects(entries)) continue;
    offer.entries -= entries;
    if (offer.entries.empty()) sets_.mark(catalog);
    const Column column = page.column_for(offer.source);
    page.set_offer(row, column, offer.id);
    if (offer.id == installed) page.set_best_column(row, column);
    table_.offers.retain(offer.id, count_bits(rows.prefixes));
  }
  if (bundle.row != no_row) {
    page.copy_output(row, table_.page(bundle.page), bundle.row);
    remove_from_bundle(table_, bundle, entries);
    table_.on_row_moved({rows.page, row});
  }
}

// A further offer takes a set, and a bundle too if it is installed.
void Installer::set_offer_in_sets(Slot slot, Catalog& catalog, const EntrySet& entries,
                                  OfferId offer) {
  const std::size_t before = catalog.offers.size();
  sets_.set_offer(slot, catalog, entries, offer);
  if (catalog.offers.size() > before)
    table_.note_growth(slot, sizeof(CatalogOffer) + catalog.size / 8);
}

void Installer::set_named_offer(Slot slot, Catalog& catalog, const EntrySet& entries,
                                OfferId offer) {
  if (sets_.can_hold(catalog, slot, offer)) {
    set_offer_in_sets(slot, catalog, entries, offer);
    return;
  }
  for_each_block(catalog, entries, [&](PrefixGroup ids) { set_offer(slot, ids, offer); });
}

void Installer::set_listed_offer(Slot slot, PrefixGroup ids, OfferId offer) {
  for_each_whereabouts(table_, ids, [&](Whereabouts& some) {
    if (slot == local_slot && offer != OfferId::none && try_set_own_twin(some, offer)) return;
    const bool is_labelled = offer == OfferId::none || table_.offers[offer].is_labelled();
    const bool has_label = some.keep_alike_in(table_.prefixes.labels(some.rows.page).labelled());
    const bool fits = is_labelled || !has_label;
    OfferId listed = offer;
    if (offer != OfferId::none && fits) listed = listed_form(slot, some, offer);
    if (some.is_in_sets()) {
      Catalog& catalog = table_.catalogs[some.catalog];
      if (fits && sets_.can_hold(catalog, slot, listed)) {
        set_offer_in_sets(slot, catalog, some.entries(), listed);
      } else {
        reshape_for(slot, some.ids.page, [&] { spill(catalog, some, first_of(some.ids)); });
        set_offer_in_form_of_rows(slot, some.rows, listed);
      }
    } else {
      set_offer_in_form_of_rows(slot, some.rows, listed);
    }
    if (listed != OfferId::none && fits) table_.offers.release(listed);
  });
}

// Where other origins gave the prefix its label, our own route goes by the name of the catalog that
// has it whole. It narrows the prefixes.
bool Installer::try_set_own_twin(Whereabouts& some, OfferId offer) {
  if (!some.keep_alike_in(table_.twins.with_several_labels(some.rows.page))) return false;
  some.keep_alike_in(some.rows.prefixes & -some.rows.prefixes);
  const PrefixId row = first_of(some.rows);
  table_.offers[offer].spelled_out(table_.prefixes.label(row), whole_);
  const Homes homes = table_.twins.homes_of(row);
  const auto home = std::ranges::find_if(homes, [&](Home one) {
    const Catalog& catalog = table_.catalogs[one.catalog];
    if (catalog.own_offer.empty() || catalog.twins.find(one.entry).value().has_other_tail)
      return false;
    const Label label = table_.prefixes.label(catalog.place_of_entry(one.entry));
    return std::ranges::equal(Offer{catalog.own_offer}.spelled_out(label, fitted_), whole_);
  });
  if (home == homes.end()) return false;
  fitted_ = table_.catalogs[home->catalog].own_offer;
  Offer::name_after(home->catalog, fitted_);
  const OfferId named = table_.offers.intern(fitted_);
  set_offer_in_form_of_rows(local_slot, some.rows, named);
  if (named != OfferId::none) table_.offers.release(named);
  return true;
}

// The offer as a catalog holds it, with a reference. A route bears a catalog's name if that
// was cut for it, since announcing it under the name discloses the catalog. It may narrow the
// prefixes.
OfferId Installer::listed_form(Slot slot, Whereabouts& some, OfferId offer) {
  const Offer route = table_.offers[offer];
  const bool may_be_cut =
      slot == local_slot || (route.is_tailed() && !table_.sources[slot].takes_catalogs);
  if (route.is_labelled() && !may_be_cut) {
    table_.offers.retain(offer);
    return offer;
  }
  route.without_name(fitted_);
  if (!may_be_cut) return table_.offers.intern(fitted_);
  const PageId page = some.rows.page;
  const auto name_at = [&](unsigned place) {
    Homes homes = table_.twins.homes_of(prefix_id(page, place));
    if (table_.page(page).use() == PageUse::entries) {
      const PageRole role = table_.catalogs.role(page);
      homes.push_back({role.catalog, entry_at(role.block, place)});
    }
    const PrefixId id = page == some.ids.page ? prefix_id(page, place) : first_of(some.ids);
    const auto cut_for_it = std::ranges::find_if(homes, [&](Home home) {
      const Catalog& catalog = table_.catalogs[home.catalog];
      return catalog.own_offer == fitted_ &&
             is_same_label(table_.prefixes.label(catalog.place_of_entry(home.entry)),
                           table_.prefixes.label(id));
    });
    return cut_for_it == homes.end() ? no_catalog : cut_for_it->catalog;
  };
  // A run of twins with one name stays together: a row for each would copy every other source's
  // offer.
  const bool are_twins = some.keep_alike_in(table_.twins.in_page(page));
  const CatalogId name = name_at(lowest_bit(some.rows.prefixes));
  PrefixMask rest = are_twins ? some.rows.prefixes & (some.rows.prefixes - 1) : 0;
  while (rest != 0 && name_at(lowest_bit(rest)) == name) rest &= rest - 1;
  some.keep_alike_in(~rest);
  if (name != no_catalog) Offer::name_after(name, fitted_);
  return table_.offers.intern(fitted_);
}

}  // namespace kestrel
