#include "core/decision/installer.hpp"

#include "core/decision/best_path.hpp"
#include "core/decision/lingering.hpp"
#include "core/table/tails.hpp"

namespace kestrel {
namespace {

Column decide(const Table& table, const RoutePage& page, RowIndex row) {
  return linger_or(table, page.offers(row), page.best_column(row),
                   choose_best(table, page.offers(row)));
}

}  // namespace

[[gnu::always_inline]] inline void Installer::install(RoutePage& page, RouteChange change,
                                                      unsigned prefix_count, Column best) {
  if (is_sweeping_ && change.had_route()) {
    const Slot source = page.source_of(page.best_column(change.row));
    change.lost = change.lost || !table_.sources[source].is_usable();
  }
  page.set_best_column(change.row, best);
  change.after = page.offer(change.row, best);
  if (change.after != change.before) feed_.route_changed(change, prefix_count);
}

void Installer::set_offer_in_rows(Slot slot, PrefixGroup group, OfferId offer) {
  RoutePage& page = table_.page(group.page);
  Column column = last_column_ = page.column_of(slot, last_column_);
  if (column == no_column) {
    if (offer == OfferId::none) return;
    reshape_for(slot, group.page, [&] { column = page.add_column(slot); });
  }
  const bool is_eligible = offer != OfferId::none && table_.offers[offer].is_eligible();
  if (offer != OfferId::none && table_.offers[offer].is_tailed())
    note_origins(table_, table_.offers[offer], group);
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    RowIndex row = page.row_at(lowest_bit(rest));
    const PrefixMask members = page.members(row);
    const PrefixGroup part{group.page, members & rest};
    rest &= ~members;
    const OfferId replaced = row == no_row ? OfferId::none : page.offer(row, column);
    if (replaced == offer) continue;

    if (row == no_row || part.prefixes != members)
      reshape_for(slot, group.page, [&] { row = table_.isolate(part); });
    table_.mark_untidy(group.page);
    const unsigned prefix_count = count_bits(part.prefixes);
    const Column old_best = page.best_column(row);
    const RouteChange change{part,
                             row,
                             page.offer(row, old_best),
                             OfferId::none,
                             old_best == column && !is_eligible,
                             offer != OfferId::none && !is_eligible};
    page.set_offer(row, column, offer);
    if (offer != OfferId::none) feed_.count_in(offer, page.family(), prefix_count);
    // Otherwise the installed route is known to have been the best.
    const bool decides_afresh = is_sweeping_ || lingers(table_, change.before) ||
                                (old_best == column && lingers(table_, offer));
    install(page, change, prefix_count,
            decides_afresh ? decide(table_, page, row)
                           : revise_best(table_, page, row, column, replaced));
    feed_.offer_changed({slot, part, row, replaced, offer});
    if (replaced != OfferId::none) feed_.count_out(replaced, page.family(), prefix_count);
  }
}

void Installer::change_state(Slot source, SourceState state) {
  table_.sources[source].state = state;
  table_.sources[source].recent_states |= 1U << std::to_underlying(state);
  is_being_swept_.resize(table_.sources.size());
  is_being_swept_[source] = is_sweeping_ = true;
}

void Installer::end_sweep(Slot source) {
  table_.sources[source].recent_states = 1U << std::to_underlying(table_.sources[source].state);
  is_being_swept_[source] = false;
  is_sweeping_ = std::ranges::any_of(is_being_swept_, std::identity{});
}

void Installer::sweep(PageId id) {
  is_being_swept_.resize(table_.sources.size());
  RoutePage& page = table_.page(id);
  if (page.holds_bundles()) {
    if (table_.catalogs.role(id).block == 0) sets_.sweep(table_.catalog_of(id), is_being_swept_);
    return;
  }
  swept_columns_.clear();
  for (Column column = 0; column < page.column_count(); ++column) {
    if (is_being_swept_[page.source_of(column)]) swept_columns_.push_back(column);
  }
  if (swept_columns_.empty()) return;
  table_.mark_untidy(id);
  if (page.use() == PageUse::annex) table_.twins.prefetch_page(id);
  // A page with one row mostly has the offers of the page before.
  for (RowIndex row = 1; row < page.row_count(); ++row) table_.prefetch_offers(page.offers(row));
  for (RowIndex row = 0; row < page.row_count(); ++row) sweep_row(id, row);
}

inline void Installer::sweep_row(PageId id, RowIndex row) {
  RoutePage& page = table_.page(id);
  auto column = swept_columns_.begin();
  while (page.offer(row, *column) == OfferId::none) {
    if (++column == swept_columns_.end()) return;
  }
  const PrefixGroup group{id, page.members(row)};
  const unsigned prefix_count = count_bits(group.prefixes);
  install(page, {group, row, page.installed(row)}, prefix_count, decide(table_, page, row));
  for (; column != swept_columns_.end(); ++column) {
    const OfferId offer = page.offer(row, *column);
    OfferChange change{page.source_of(*column), group, row, offer, offer};
    if (change.before == OfferId::none) continue;
    const bool is_lost = table_.sources[change.source].state == SourceState::lost;
    if (is_lost) page.set_offer(row, *column, change.after = OfferId::none);
    feed_.offer_changed(change);
    if (is_lost) feed_.count_out(change.before, page.family(), prefix_count);
  }
}

}  // namespace kestrel
