#include "core/import/assignments.hpp"

namespace kestrel {

Assignments::Ticket Assignments::ticket_for(Offer::Words words) {
  if (std::ranges::equal(words_of(wanted_.back()), words)) {
    return static_cast<Ticket>(wanted_.size() - 1);
  }
  const std::uint32_t hash = table_.offers.hash(words);
  table_.offers.prefetch_index(hash);
  wanted_.push_back(
      {static_cast<std::uint32_t>(words_.size()), static_cast<std::uint32_t>(words.size()), hash});
  words_.insert(words_.end(), words.begin(), words.end());
  return static_cast<Ticket>(wanted_.size() - 1);
}

void Assignments::add(PrefixGroup group, Ticket ticket) {
  // A group that arrives shuffled goes back and forth between its few pages.
  constexpr std::size_t look_back = 3;
  for (std::size_t back = 1; back <= std::min(look_back, pending_.size()); ++back) {
    Pending& earlier = pending_[pending_.size() - back];
    if (earlier.ticket != ticket) break;
    if (earlier.group.page != group.page) continue;
    earlier.group.prefixes |= group.prefixes;
    return;
  }
  table_.prefetch_page(prefix_id(group.page, 0));
  wanted_[std::to_underlying(ticket)].is_used = true;
  pending_.push_back({group, ticket});
}

bool Assignments::install(Slot source) {
  if (pending_.empty() && words_.empty()) return true;
  const bool had_room = intern_offers();
  divide_by_row();
  install_parts(source);
  for (const Wanted& wanted : wanted_) {
    if (wanted.offer != OfferId::none) table_.offers.release(wanted.offer);
  }
  pending_.clear();
  wanted_.resize(1);
  words_.clear();
  return had_room;
}

bool Assignments::intern_offers() {
  const std::span offers = std::span{wanted_}.subspan(1);
  for (const Wanted& wanted : offers) {
    if (wanted.is_used) table_.offers.prefetch_twin(wanted.hash);
  }
  bool had_room = true;
  for (Wanted& wanted : offers) {
    if (!wanted.is_used) continue;
    wanted.offer = table_.offers.intern(words_of(wanted), wanted.hash);
    had_room &= wanted.offer != OfferId::none;
  }
  return had_room;
}

// With many feeds, a group lies in nearly as many rows as it has prefixes, each with its own waits.
void Assignments::divide_by_row() {
  for (const auto& [group, ticket] : pending_) {
    const OfferId offer = wanted_[std::to_underlying(ticket)].offer;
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
