// What the installer does to keep offers in the form that their prefixes' labels call for.

#include "core/decision/installer.hpp"
#include "core/table/tails.hpp"

namespace kestrel {
namespace {

// Any one of them. They are all tailed, or none is.
OfferId some_offer(const RoutePage& page, RowIndex row) {
  if (row == no_row) return OfferId::none;
  for (const std::uint32_t offer : page.offers(row)) {
    if (OfferId{offer} != OfferId::none) return OfferId{offer};
  }
  return OfferId::none;
}

// Those of the rows for which the source has that very route already, but in another form. One that
// came before its neighbors in the page were listed is not labelled, for example.
PrefixMask offered_in_another_form(const Table& table, PrefixGroup rows, Offer offer,
                                   std::vector<std::uint32_t>& one,
                                   std::vector<std::uint32_t>& other) {
  const RoutePage& page = table.page(rows.page);
  const Column column = page.column_of(offer.source());
  if (column == no_column) return 0;
  rows.prefixes &= ~table.twins.with_several_labels(rows.page);
  PrefixMask found = 0;
  for_each_row(table, rows, [&](PrefixGroup alike, RowIndex row) {
    if (row == no_row || page.offer(row, column) == OfferId::none) return;
    const Offer old = table.offers[page.offer(row, column)];
    if (old.is_labelled() == offer.is_labelled() && old.catalog() == offer.catalog()) return;
    table.prefixes.labels(rows.page).for_each(alike.prefixes, [&](PrefixMask part, Label label) {
      if (std::ranges::equal(old.spelled_out(label, one), offer.spelled_out(label, other)))
        found |= part;
    });
  });
  return found;
}

}  // namespace

void Installer::set_label(PrefixGroup group, Label label) {
  if (table_.page(group.page).row_count() != 0) {
    table_.prefixes.labels(group.page).for_each(group.prefixes, [&](PrefixMask part, Label before) {
      fit_offers({group.page, part}, before, label);
    });
  }
  table_.prefixes.remove_label(group);
  table_.prefixes.add_label(group, label);
}

// From their form for one label to that for another. An empty one spells them out.
void Installer::fit_offers(PrefixGroup group, Label before, Label after) {
  RoutePage& page = table_.page(group.page);
  const auto fit = [&](OfferId offer, Label label) {
    const Offer whole{table_.offers[offer].spelled_out(before, whole_)};
    return Offer{whole.fitted_to(label, fitted_)};
  };
  for_each_row(table_, group, [&](PrefixGroup part, RowIndex row) {
    if (row == no_row) return;
    const bool may_fit = !has_tail(after) || std::ranges::all_of(page.offers(row), [&](auto offer) {
      return OfferId{offer} == OfferId::none || fit(OfferId{offer}, after).is_tailed();
    });
    for (Column column = 0; column < page.column_count(); ++column) {
      const OfferId old = page.offer(row, column);
      if (old == OfferId::none) continue;
      const Offer fitted = fit(old, may_fit ? after : Label{});
      // A prefix that was listed without a label may have labelled offers.
      if (!fitted.is_labelled() && !table_.offers[old].is_labelled()) continue;
      note_origin(table_, fitted, after);
      swap_offer(part, column, fitted.words());
      row = page.row_at(lowest_bit(part.prefixes));
    }
  });
}

// For another form of the same route, so nobody is told. The prefixes must be in one row.
void Installer::swap_offer(PrefixGroup alike, Column column, Offer::Words words) {
  const OfferId offer = table_.offers.intern(words);
  if (offer == OfferId::none) return;
  RoutePage& page = table_.page(alike.page);
  const RowIndex row = table_.isolate(alike);
  const OfferId old = page.offer(row, column);
  const unsigned count = count_bits(alike.prefixes);
  table_.mark_untidy(alike.page);
  page.set_offer(row, column, offer);
  table_.offers.retain(offer, count - 1);
  table_.offers.release(old, count);
}

void Installer::name_offers(const Catalog& catalog) {
  std::map<PageId, PrefixMask> pages;
  catalog.twins.for_each([&](Twin twin) {
    if (!twin.has_other_tail) pages[page_of(twin.row)] |= bit(place_of(twin.row));
  });
  std::vector<std::uint32_t> named = catalog.own_offer;
  Offer::name_after(catalog.id, named);
  for (const auto& [id, prefixes] : pages) {
    table_.merge_rows(id);
    const RoutePage& page = table_.page(id);
    const Column column = page.column_of(Offer{named}.source());
    for_each_row(table_, {id, prefixes}, [&](PrefixGroup alike, RowIndex row) {
      const OfferId offer = row == no_row ? OfferId::none : page.offer(row, column);
      if (offer != OfferId::none &&
          std::ranges::equal(table_.offers[offer].words(), catalog.own_offer)) {
        swap_offer(alike, column, named);
      }
    });
  }
}

void Installer::set_offer_among_tails(Slot slot, PrefixGroup group, OfferId offer) {
  const bool is_listed = table_.page(group.page).use() == PageUse::entries ||
                         (!table_.sources[slot].takes_catalogs && table_.listed(group.page) != 0);
  const auto set = [&](PrefixGroup part, OfferId form) {
    is_listed ? set_listed_offer(slot, part, form) : set_offer_in_form_of_rows(slot, part, form);
  };
  if (table_.offers[offer].is_labelled()) {
    set(group, offer);
    return;
  }
  table_.prefixes.labels(group.page).for_each(group.prefixes, [&](PrefixMask part, Label label) {
    const OfferId fitted = table_.offers.intern(table_.offers[offer].fitted_to(label, fitted_));
    set({group.page, part}, fitted);
    if (fitted != OfferId::none) table_.offers.release(fitted);
  });
}

// Where a tailed offer meets one that is not, it is spelled out.
void Installer::set_offer_in_form_of_rows(Slot slot, PrefixGroup rows, OfferId offer) {
  if (offer == OfferId::none || !table_.prefixes.has_tails(rows.page)) {
    set_offer_in_rows(slot, rows, offer);
    return;
  }
  // For the others, a name is news.
  if (slot != local_slot && !table_.sources[slot].takes_catalogs)
    rows.prefixes &= ~offered_in_another_form(table_, rows, table_.offers[offer], whole_, fitted_);
  const bool is_tailed = table_.offers[offer].is_tailed();
  for_each_row(table_, rows, [&](PrefixGroup alike, RowIndex row) {
    const OfferId other = some_offer(table_.page(rows.page), row);
    if (other == OfferId::none || table_.offers[other].is_tailed() == is_tailed) {
      set_offer_in_rows(slot, alike, offer);
      return;
    }
    table_.prefixes.labels(rows.page).for_each(alike.prefixes, [&](PrefixMask part, Label label) {
      if (!is_tailed) {
        fit_offers({rows.page, part}, label, {});
        set_offer_in_rows(slot, {rows.page, part}, offer);
        return;
      }
      const OfferId whole = table_.offers.intern(table_.offers[offer].spelled_out(label, whole_));
      set_offer_in_rows(slot, {rows.page, part}, whole);
      if (whole != OfferId::none) table_.offers.release(whole);
    });
  });
}

}  // namespace kestrel
