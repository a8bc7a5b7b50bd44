#include "core/import/assignments.hpp"

namespace kestrel {

OfferId Assignments::keep(Offer::Words words) {
  const bool is_the_last =
      !kept_.empty() && std::ranges::equal(table_.offers[kept_.back()].words(), words);
  return is_the_last ? kept_.back() : keep(words, table_.offers.hash(words));
}

OfferId Assignments::keep(Offer::Words words, std::uint32_t hash) {
  const OfferId offer = table_.offers.intern(words, hash);
  if (offer == OfferId::none) {
    had_room_ = false;
  } else {
    kept_.push_back(offer);
  }
  return offer;
}

void Assignments::add(PrefixGroup group, OfferId offer) {
  // A group that arrives shuffled goes back and forth between its few pages.
  constexpr std::size_t look_back = 3;
  for (std::size_t back = 1; back <= std::min(look_back, pending_.size()); ++back) {
    Assignment& earlier = pending_[pending_.size() - back];
    if (earlier.offer != offer) break;
    if (earlier.group.page != group.page) continue;
    earlier.group.prefixes |= group.prefixes;
    return;
  }
  table_.prefetch_page(prefix_id(group.page, 0));
  pending_.push_back({group, offer});
}

bool Assignments::install(Slot source) {
  if (!pending_.empty()) {
    divide_by_row();
    install_parts(source);
    pending_.clear();
  }
  for (const OfferId offer : kept_) table_.offers.release(offer);
  kept_.clear();
  return std::exchange(had_room_, true);
}

// With many feeds, a group lies in nearly as many rows as it has prefixes, each with its own waits.
void Assignments::divide_by_row() {
  for (const auto& [group, offer] : pending_) {
    const RoutePage& page = table_.page(group.page);
    page.prefetch_columns();
    for (PrefixMask rest = group.prefixes; rest != 0; rest &= ~parts_.back().group.prefixes) {
      parts_.push_back({{group.page, rest & page.members(page.row_at(lowest_bit(rest)))}, offer});
    }
  }
}

void Assignments::install_parts(Slot source) {
  constexpr std::size_t lead = 10;
  const std::size_t count = parts_.size();
  Column column = no_column;
  for (std::size_t step = 0; step < count + 2 * lead; ++step) {
    if (step < count) {
      const PrefixGroup group = parts_[step].group;
      const RoutePage& page = table_.page(group.page);
      page.prefetch_row(page.row_at(lowest_bit(group.prefixes)));
    }
    if (step >= lead && step - lead < count) {
      const PrefixGroup group = parts_[step - lead].group;
      const RoutePage& page = table_.page(group.page);
      if (const RowIndex row = page.row_at(lowest_bit(group.prefixes)); row != no_row) {
        column = page.column_of(source, column);
        if (column != no_column && column == page.best_column(row)) {
          table_.prefetch_offers(page, row);
        } else {
          table_.offers.prefetch(page.offer(row, column));
          table_.offers.prefetch(page.installed(row));
        }
      }
    }
    if (step >= 2 * lead) {
      const Assignment& part = parts_[step - 2 * lead];
      installer_.set_offer(source, part.group, part.offer);
    }
  }
  parts_.clear();
}

}  // namespace kestrel
