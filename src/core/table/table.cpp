#include "core/table/table.hpp"

namespace kestrel {
namespace {

// Rows that split cost memory until they merge again. Other untidiness can wait until a repair is
// over, and needs one pass then.
constexpr Duration tidy_interval = Seconds{10};
constexpr Duration tidy_interval_after_splits = Seconds{2};
constexpr std::size_t many_splits = 4096;
constexpr std::size_t few_ids = 4096;
constexpr Duration longest_wait_to_collect = Seconds{25};
constexpr std::size_t lead = 6;  // pages
constexpr PageId pages_collected_in_a_slice = 128;

}  // namespace

void Table::add_pages() { pages_.resize(prefixes.page_count()); }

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
  ++splits_;
  return routes.split(group.prefixes);
}

void Table::unpack(OfferId offer, Attributes& attributes, Label label) const {
  offers[offer].attributes().unpack(sources[offers[offer].source()].address, attributes);
  if (offers[offer].is_labelled()) prepend(label, attributes.communities);
}

void Table::unpack_received(OfferId offer, Attributes& attributes, Label label) const {
  offers[offer].received().unpack(sources[offers[offer].source()].address, attributes);
  if (offers[offer].is_labelled()) prepend(label, attributes.communities);
}

Instant Table::tidy(Instant now, std::size_t rows_in_a_slice,
                    const std::function<PrefixMask(PageId)>& in_use) {
  if (now >= next_tidy() && tidying_.empty()) {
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

  collect_slice(now, in_use);
  if (was_tidying && tidying_.empty()) plan_collection(now);

  if (!tidying_.empty() || pages_to_collect_ > 0) return now;
  if (untidy_since_ == never && !untidy_.empty()) untidy_since_ = now;
  return std::min(next_tidy(), collect_at_);
}

void Table::tidy_page(PageId id) {
  RoutePage& routes = pages_[id];
  routes.set_untidy(false);
  const PrefixMask without_row = routes.members(no_row);
  if (routes.tidy()) mark_untidy(id);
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
  const bool has_waited = std::exchange(has_waited_to_collect_, false);
  const std::size_t dead = prefixes.size() - prefixes_in_rows_;
  if (dead <= prefixes_in_rows_ / 4) {
    ids_when_few_were_dead_ = prefixes.size();
    collect_at_ = never;
    return;
  }
  const bool others_came = prefixes.size() > ids_when_few_were_dead_ + few_ids;
  collect_at_ =
      std::min(collect_at_, others_came || has_waited ? now : now + longest_wait_to_collect);
}

void Table::collect_slice(Instant now, const std::function<PrefixMask(PageId)>& in_use) {
  if (now >= collect_at_) {
    pages_to_collect_ = page_count();
    collect_at_ = never;
  }
  for (PageId done = 0; done < pages_collected_in_a_slice && pages_to_collect_ > 0; ++done) {
    const PageId id = --pages_to_collect_;
    prefixes.release({id, pages_[id].members(no_row) & ~in_use(id)});
    ids_when_few_were_dead_ = prefixes.size();
  }
}

}  // namespace kestrel
