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
    const bool is_gone = page.best_column(row) == column &&
                         (offer == OfferId::none || !table_.offers[offer].is_eligible());
    page.set_offer(row, column, offer);
    count_in(offer, prefix_count);
    if (replaced == OfferId::none || offer == OfferId::none) {
      std::uint32_t& count = table_.sources[source].received_of[table_.prefixes.family(group.page)];
      count = offer == OfferId::none ? count - prefix_count : count + prefix_count;
    }
    install(part, row, before, is_gone,
            is_sweeping_ ? choose_best(table_, page, row)
                         : revise_best(table_, page, row, column, replaced));
    for (TableObserver* observer : observers_)
      observer->offer_changed({source, part, row, replaced});
    count_out(replaced, prefix_count);
  }
}

void Installer::add_label(PrefixGroup group, Label label) {
  table_.prefixes.add_label(group, label);
  for (TableObserver* observer : observers_) observer->label_added(group);
  if (table_.page(group.page).row_count() == 0) return;
  for_each_row(table_, group, [&](PrefixGroup part, RowIndex row) {
    if (row != no_row) fit_offers(part, row, label);
  });
}

void Installer::fit_offers(PrefixGroup group, RowIndex row, Label label) {
  RoutePage& page = table_.page(group.page);
  for (Column column = 0; column < page.column_count(); ++column) {
    const OfferId whole = page.offer(row, column);
    if (whole == OfferId::none) continue;
    const Offer fitted{table_.offers[whole].fitted_to(label, fitted_)};
    const OfferId offer = fitted.is_labelled() ? table_.offers.intern(fitted_) : OfferId::none;
    if (offer == OfferId::none) continue;
    row = table_.isolate(group);
    table_.mark_untidy(group.page);
    page.set_offer(row, column, offer);
    table_.offers.retain(offer, count_bits(group.prefixes) - 1);
    table_.offers.release(whole, count_bits(group.prefixes));
  }
}

void Installer::change_state(Slot source, SourceState state) {
  table_.sources[source].state = state;
  is_being_swept_.resize(table_.sources.size());
  is_being_swept_[source] = is_sweeping_ = true;
}

void Installer::end_sweep(Slot source) {
  is_being_swept_[source] = false;
  is_sweeping_ = std::ranges::any_of(is_being_swept_, std::identity{});
}

void Installer::sweep(PageId id) {
  is_being_swept_.resize(table_.sources.size());
  RoutePage& page = table_.page(id);
  boost::container::small_vector<Column, 8> columns;
  for (Column column = 0; column < page.column_count(); ++column) {
    if (is_being_swept_[page.source_of(column)]) columns.push_back(column);
  }
  if (columns.empty()) return;
  table_.mark_untidy(id);
  for (RowIndex row = 0; row < page.row_count(); ++row) table_.prefetch_offers(page, row);

  for (RowIndex row = 0; row < page.row_count(); ++row) {
    const auto is_offered = [&](Column column) { return page.offer(row, column) != OfferId::none; };
    if (std::ranges::none_of(columns, is_offered)) continue;
    const PrefixGroup group{id, page.members(row)};
    install(group, row, page.installed(row), false, choose_best(table_, page, row));
    for (const Column column : columns) {
      const OfferId offer = page.offer(row, column);
      if (offer == OfferId::none) continue;
      const Slot source = page.source_of(column);
      const bool is_lost = table_.sources[source].state == SourceState::lost;
      if (is_lost) page.set_offer(row, column, OfferId::none);
      for (TableObserver* observer : observers_)
        observer->offer_changed({source, group, row, offer});
      if (is_lost) count_out(offer, count_bits(group.prefixes));
    }
  }
}

PrefixMask Installer::ids_in_use(PageId page) const {
  PrefixMask in_use = 0;
  for (const TableObserver* observer : observers_) in_use |= observer->ids_in_use(page);
  return in_use;
}

void Installer::install(PrefixGroup group, RowIndex row, OfferId before, bool is_gone,
                        Column best) {
  RoutePage& page = table_.page(group.page);
  if (is_sweeping_ && before != OfferId::none) {
    is_gone = is_gone || !table_.sources[page.source_of(page.best_column(row))].is_usable();
  }
  page.set_best_column(row, best);
  const RouteChange change{group, row, before, page.offer(row, best), is_gone};
  if (change.after == before) return;
  const unsigned prefix_count = count_bits(group.prefixes);
  if (before == OfferId::none) installed_ += prefix_count;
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
