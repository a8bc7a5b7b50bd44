#include "core/decision/installer.hpp"

#include <boost/container/small_vector.hpp>

#include "core/decision/best_path.hpp"

namespace kestrel {

void Installer::set_offer(Slot source, PrefixGroup group, OfferId offer) {
  RoutePage& page = table_.page(group.page);
  Column column = last_column_ = page.column_of(source, last_column_);
  if (column == no_column) {
    if (offer == OfferId::none) return;
    column = page.add_column(source);
  }
  for (PrefixMask rest = group.prefixes; rest != 0;) {
    RowIndex row = page.row_at(lowest_bit(rest));
    const PrefixGroup part{group.page, page.members(row) & rest};
    rest &= ~part.prefixes;
    const OfferId replaced = row == no_row ? OfferId::none : page.offer(row, column);
    if (replaced == offer) continue;

    row = table_.isolate(part);
    table_.mark_untidy(group.page);
    const unsigned prefix_count = count_bits(part.prefixes);
    const OfferId before = page.installed(row);
    const bool was_best = page.best_column(row) == column;
    const bool lost = was_best && (offer == OfferId::none || !table_.offers[offer].is_eligible());
    page.set_offer(row, column, offer);
    count_in(offer, prefix_count);
    install(
        {.group = part, .row = row, .before = before, .lost = lost, .replaced = was_best && !lost},
        revise_best(table_, page, row, column, replaced), prefix_count);
    for (TableObserver* observer : observers_) observer->offer_changed(source, part, row);
    count_out(replaced, prefix_count);
  }
}

// All at once, so that no route falls back on another that is gone too.
void Installer::remove_offers(PageId id, const std::vector<bool>& is_gone) {
  RoutePage& page = table_.page(id);
  boost::container::small_vector<Column, 8> columns;
  for (Column column = 0; column < page.column_count(); ++column) {
    if (is_gone[page.source_of(column)]) columns.push_back(column);
  }
  if (columns.empty()) return;
  table_.mark_untidy(id);
  for (RowIndex row = 0; row < page.row_count(); ++row) table_.prefetch_offers(page, row);

  boost::container::small_vector<OfferId, 8> removed;
  for (RowIndex row = 0; row < page.row_count(); ++row) {
    const OfferId before = page.installed(row);
    removed.clear();
    Column last_changed = no_column;
    for (const Column column : columns) {
      if (page.offer(row, column) == OfferId::none) continue;
      removed.push_back(page.offer(row, column));
      page.set_offer(row, column, OfferId::none);
      last_changed = column;
    }
    if (removed.empty()) continue;

    const PrefixGroup group{id, page.members(row)};
    const unsigned prefix_count = count_bits(group.prefixes);
    const Column best = removed.size() == 1
                            ? revise_best(table_, page, row, last_changed, removed[0])
                            : choose_best(table_, page, row);
    install({.group = group, .row = row, .before = before, .lost = page.installed(row) != before},
            best, prefix_count);
    for (const OfferId offer : removed) {
      const Slot source = table_.offers[offer].source();
      for (TableObserver* observer : observers_) observer->offer_changed(source, group, row);
      count_out(offer, prefix_count);
    }
  }
}

PrefixMask Installer::ids_in_use(PageId page) const {
  PrefixMask in_use = 0;
  for (const TableObserver* observer : observers_) in_use |= observer->ids_in_use(page);
  return in_use;
}

void Installer::install(RouteChange&& change, Column best, unsigned prefix_count) {
  RoutePage& page = table_.page(change.group.page);
  page.set_best_column(change.row, best);
  change.after = page.offer(change.row, best);
  if (change.after == change.before) return;
  if (change.before == OfferId::none) installed_ += prefix_count;
  if (change.after == OfferId::none) installed_ -= prefix_count;
  changes_ += prefix_count;
  for (TableObserver* observer : observers_) observer->route_changed(change);
}

// An offer has one reference for each prefix, so splitting and merging rows never touches it.
void Installer::count_in(OfferId offer, unsigned prefix_count) {
  if (offer == OfferId::none) return;
  const Assessment assessment = table_.offers[offer].assessment();
  Source& source = table_.sources[assessment.source];
  source.received += prefix_count;
  if (assessment.rejection == Rejection::none) source.accepted += prefix_count;
  table_.offers.retain(offer, prefix_count);
}

void Installer::count_out(OfferId offer, unsigned prefix_count) {
  if (offer == OfferId::none) return;
  const Assessment assessment = table_.offers[offer].assessment();
  Source& source = table_.sources[assessment.source];
  source.received -= prefix_count;
  if (assessment.rejection == Rejection::none) source.accepted -= prefix_count;
  table_.offers.release(offer, prefix_count);
}

}  // namespace kestrel
