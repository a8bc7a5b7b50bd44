#include "table/table.hpp"

namespace kestrel {
namespace {

constexpr Duration tidy_interval = Seconds{2};
constexpr PageId pages_collected_in_a_slice = 128;

}  // namespace

void Table::add_pages() {
  pages_.resize(prefixes.page_count());
  is_untidy_.resize(prefixes.page_count());
}

RowIndex Table::isolate(PrefixGroup group) {
  RoutePage& routes = pages_[group.page];
  const RowIndex row = routes.row_at(lowest_bit(group.prefixes));
  if (row == no_row) {
    prefixes_in_rows_ += count_bits(group.prefixes);
  } else if (routes.members(row) == group.prefixes) {
    return row;
  }
  mark_untidy(group.page);
  return routes.split(group.prefixes);
}

void Table::unpack(OfferId offer, Attributes& attributes) const {
  offers[offer].attributes().unpack(sources[offers[offer].source()].address, attributes);
}

void Table::unpack_received(OfferId offer, Attributes& attributes) const {
  offers[offer].received().unpack(sources[offers[offer].source()].address, attributes);
}

Instant Table::tidy(Instant now, std::size_t rows_in_a_slice,
                    const std::function<PrefixMask(PageId)>& in_use) {
  if (now >= tidy_at_ && tidying_.empty()) {
    tidying_.swap(untidy_);
    tidy_at_ = never;
  }
  const bool was_tidying = !tidying_.empty();
  for (std::size_t rows = 0; rows < rows_in_a_slice && !tidying_.empty();) {
    const PageId id = tidying_.back();
    tidying_.pop_back();
    is_untidy_[id] = false;
    RoutePage& routes = pages_[id];
    rows += 1 + routes.row_count();
    const PrefixMask without_row = routes.members(no_row);
    if (routes.tidy()) mark_untidy(id);
    prefixes_in_rows_ -= count_bits(routes.members(no_row) & ~without_row);
  }

  // Ids are freed late and in bulk: a prefix that returns then finds its old place among its group.
  const std::size_t dead = prefixes.size() - prefixes_in_rows_;
  if (was_tidying && tidying_.empty() && dead > 4096 + prefixes_in_rows_ / 4) {
    pages_to_collect_ = page_count();
  }
  for (PageId done = 0; done < pages_collected_in_a_slice && pages_to_collect_ > 0; ++done) {
    const PageId id = --pages_to_collect_;
    prefixes.release({id, pages_[id].members(no_row) & ~in_use(id)});
  }

  if (!tidying_.empty() || pages_to_collect_ > 0) return now;
  if (tidy_at_ == never && !untidy_.empty()) tidy_at_ = now + tidy_interval;
  return tidy_at_;
}

}  // namespace kestrel
