#include "core/table/table.hpp"

#include "core/table/bundles.hpp"

namespace kestrel {
namespace {

// Rows that split cost memory until they merge again. Other untidiness can wait until a repair is
// over, and needs one pass then.
constexpr Duration tidy_interval = Seconds{10};
constexpr Duration tidy_interval_after_splits = Seconds{2};
constexpr std::size_t many_splits = 4096;
constexpr Duration trimming_after_a_shortage = 3 * tidy_interval;
constexpr std::size_t few_ids = 4096;
constexpr std::size_t many_ids = 128 << 10;
constexpr Duration longest_wait_to_collect = Seconds{25};
constexpr std::size_t lead = 6;  // pages
constexpr PageId pages_collected_in_a_slice = 128;
// So that neighbors who announce and withdraw ever new prefixes cannot outrun the collection.
constexpr std::size_t rows_tidied_for_a_new_id = 2;
constexpr std::size_t ids_collected_for_a_new_id = 8;

}  // namespace

void Table::add_pages(PageUse use) {
  pages_.reserve(prefixes.page_count() + prefixes.spare_pages() + PrefixIndex::side_pages_in_a_run);
  extend(use);
}

void Table::extend(PageUse use) {
  const PageId first = page_count();
  pages_.grow_to(prefixes.page_count());
  for (PageId id = first; id < page_count(); ++id) pages_[id].set_use(use);
}

PrefixId Table::annex(PrefixId id) {
  const PrefixId row = twins.annex(prefixes, id);
  add_pages();
  pages_[page_of(row)].set_use(PageUse::annex);
  return row;
}

void Table::move_row(PrefixId from, PrefixId to) {
  RoutePage& source = pages_[page_of(from)];
  RoutePage& target = pages_[page_of(to)];
  if (source.row_at(place_of(from)) == no_row) return;
  const RowIndex old = isolate(group_of(from));
  const RowIndex row = isolate(group_of(to));
  for (Column column = 0; column < source.column_count(); ++column) {
    if (source.offer(old, column) == OfferId::none) continue;
    const Column same = target.column_for(source.source_of(column));
    target.set_offer(row, same, source.offer(old, column));
    if (column == source.best_column(old)) target.set_best_column(row, same);
    source.set_offer(old, column, OfferId::none);
  }
  target.copy_output(row, source, old);
  source.clear_output(old);
  source.set_best_column(old, no_column);
  mark_untidy(page_of(from));
  on_row_moved({page_of(to), row});
}

void Table::merge_rows(PageId id) {
  const bool is_listed_as_untidy = pages_[id].is_untidy();
  tidy_page(id);
  pages_[id].set_untidy(is_listed_as_untidy);
}

void Table::vacate_page(PageId id) {
  merge_rows(id);
  pages_[id].set_use(PageUse::loose);
}

RowIndex Table::isolate(PrefixGroup group) {
  RoutePage& routes = pages_[group.page];
  const RowIndex row = routes.row_at(lowest_bit(group.prefixes));
  if (row == no_row) {
    prefixes_in_rows_ += count_bits(group.prefixes);
    if (routes.row_count() == 0) routes.set_family(prefixes.family(group.page));
  } else if (routes.members(row) == group.prefixes) {
    return row;
  }
  mark_untidy(group.page);
  if (routes.use() != PageUse::annex) ++splits_;  // twins seldom merge again
  return routes.split(group.prefixes);
}

void Table::unpack(OfferId offer, Attributes& attributes, Label label) const {
  offers[offer].attributes().unpack(sources[offers[offer].source()].address, attributes);
  if (offers[offer].is_labelled()) add_label_to(attributes, label);
}

void Table::unpack_received(OfferId offer, Attributes& attributes, Label label) const {
  offers[offer].received().unpack(sources[offers[offer].source()].address, attributes);
  if (offers[offer].is_labelled()) add_label_to(attributes, label);
}

Instant Table::tidy(Instant now, std::size_t rows_in_a_slice, const MayFree& may_free) {
  if (offers.is_memory_short()) trims_until_ = now + trimming_after_a_shortage;
  trims_ = now < trims_until_;
  const std::size_t new_ids = prefixes.size() - std::min(prefixes.size(), ids_after_last_slice_);
  const bool is_urgent = new_ids > 0 && is_crowded_with_dead_ids();
  if (is_urgent) rows_in_a_slice += new_ids * rows_tidied_for_a_new_id;
  if ((now >= next_tidy() || is_urgent) && tidying_.empty()) {
    tidying_.swap(untidy_);
    untidy_since_ = never;
    splits_ = 0;
  }
  const bool was_tidying = !tidying_.empty();
  for (std::size_t rows = 0; rows < rows_in_a_slice && !tidying_.empty();) {
    const std::size_t left = tidying_.size();
    if (left > 2 * lead) prefetch_page(prefix_id(tidying_[left - 1 - 2 * lead], 0));
    if (left > lead) pages_[tidying_[left - 1 - lead]].prefetch_rows();
    rows += 1 + pages_[tidying_.back()].row_count();
    tidy_page(tidying_.back());
    tidying_.pop_back();
  }

  collect_slice(now, pages_collected_in_a_slice + new_ids * ids_collected_for_a_new_id / page_size,
                may_free);
  ids_after_last_slice_ = prefixes.size();
  if (was_tidying && tidying_.empty()) plan_collection(now);

  if (!tidying_.empty() || pages_to_collect_ > 0) return now;
  if (untidy_since_ == never && !untidy_.empty()) untidy_since_ = now;
  return std::min(next_tidy(), collect_at_);
}

void Table::tidy_page(PageId id) {
  RoutePage& routes = pages_[id];
  routes.set_untidy(false);
  if (routes.holds_bundles()) {
    if (tidy_bundles(*this, id)) mark_untidy(id);
    return;
  }
  const PrefixMask without_row = routes.members(no_row);
  if (routes.tidy(trims_)) mark_untidy(id);
  prefixes_in_rows_ -= count_bits(routes.members(no_row) & ~without_row);
}

Instant Table::next_tidy() const {
  if (untidy_since_ == never) return never;
  return untidy_since_ + (splits_ >= many_splits ? tidy_interval_after_splits : tidy_interval);
}

// Freeing an id costs more than withdrawing its prefix did, and only lets another prefix have it.
// So it waits until others come, or the repair is long over. A prefix that returns meanwhile finds
// its old place among its group.
void Table::plan_collection(Instant now) {
  const std::size_t alive = prefixes_in_rows_ + listed_prefixes_;  // some are counted twice
  if (prefixes.size() <= alive + alive / 4) {
    ids_when_few_were_dead_ = prefixes.size();
    collect_at_ = never;
    return;
  }
  const bool others_came = prefixes.size() > ids_when_few_were_dead_ + few_ids;
  collect_at_ = std::min(collect_at_, others_came ? now : now + longest_wait_to_collect);
}

bool Table::is_crowded_with_dead_ids() const {
  if (prefixes.size() <= ids_when_few_were_dead_ + many_ids) return false;
  std::size_t most_alive = listed_prefixes_;
  for (const Source& source : sources) most_alive += source.received;
  return prefixes.size() > most_alive + most_alive / 2 + many_ids;
}

void Table::collect_slice(Instant now, std::size_t pages, const MayFree& may_free) {
  if (now >= collect_at_ && pages_to_collect_ == 0) {
    pages_to_collect_ = page_count();
    collect_at_ = never;
  }
  for (std::size_t done = 0; done < pages && pages_to_collect_ > 0; ++done) {
    collect(--pages_to_collect_, may_free);
    ids_when_few_were_dead_ = prefixes.size();
  }
}

void Table::collect(PageId id, const MayFree& may_free) {
  const PrefixMask dead = prefixes.used(id) & pages_[id].members(no_row) & ~listed(id);
  if (dead != 0) prefixes.release({id, may_free({id, dead})});
}

}  // namespace kestrel
