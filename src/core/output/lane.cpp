#include "core/output/lane.hpp"

namespace kestrel {
namespace {

// A block takes twice that, as it grows by doubling and is sorted by way of a copy.
constexpr std::size_t bytes_for_a_row = sizeof(std::uint64_t) + sizeof(RowId);
constexpr std::size_t shortest_limit = 512;
// A longer one is sorted over several rounds. More banks would all hold their keys meanwhile, and
// their rounds take longer than a sort anyway.
constexpr std::size_t most_rows_sorted_at_once = 64 << 10;
constexpr std::size_t most_banks_that_sort_in_steps = 2;
constexpr effort::Steps steps_of_sorting_in_a_round = 100'000;

}  // namespace

void Lane::remove_recipient(unsigned position) {
  marked_ &= ~bit(position);
  listed_ &= ~bit(position);
  for (Party& party : parties_) party.members &= ~bit(position);
  std::erase_if(parties_, [](const Party& party) { return party.members == 0; });
}

void Lane::mark_rest(const Party& party, SlotMask recipients) {
  for (std::size_t at = party.position; at < party.rows->size(); ++at)
    mark((*party.rows)[at], recipients);
}

void Lane::absorb(const Lane& other) {
  for (const Party& party : other.parties_) mark_rest(party, party.members);
  other.marked_tiles_.for_each([&](std::uint32_t index) {
    const Tile tile = other.tiles_[index];
    for (const unsigned at : SetBits{tile.rows})
      mark(index * 64 + at, tile.recipients & other.marked_);
  });
}

void Lane::start_again(SlotMask recipients) {
  if (recipients == 0) return;
  for (Party& party : parties_) {
    mark_rest(party, party.members & recipients);
    party.members &= ~recipients;
  }
  std::erase_if(parties_, [](const Party& party) { return party.members == 0; });
  listed_ &= ~recipients;
  form_parties(recipients);
}

void Lane::shorten_worklists() {
  SlotMask on_long_ones = 0;
  for (const Party& party : parties_) {
    if (party.rows->size() > 2 * shortest_limit) on_long_ones |= party.members;
  }
  start_again(on_long_ones);
}

// Of those on one worklist who are ready, only the last go on, until they meet the next and share
// its messages again.
std::size_t Lane::next_stop(const Party& party, SlotMask ready) const {
  std::size_t stop = party.rows->size();
  for (const Party& other : parties_) {
    if (&other != &party && other.rows == party.rows && (other.members & ready) != 0)
      stop = std::min(stop, other.position);
  }
  return stop;
}

void Lane::form_parties(SlotMask ready) {
  for (auto party = parties_.begin(); party != parties_.end(); ++party) {
    const auto level = std::find_if(parties_.begin(), party, [&](const Party& other) {
      return other.rows == party->rows && other.position == party->position;
    });
    if (level != party) level->members |= std::exchange(party->members, 0);
  }
  for (std::size_t at = 0, count = parties_.size(); at < count; ++at) {
    const SlotMask left_behind = parties_[at].members & ~ready;
    if (left_behind == 0 || left_behind == parties_[at].members) continue;
    parties_[at].members &= ready;
    parties_.push_back({parties_[at].rows, parties_[at].position, left_behind});
  }
  if (const SlotMask starting = ready & marked_ & ~listed_; starting != 0) {
    parties_.push_back({std::make_shared<List>(table_, gather(starting), sorting_), 0, starting});
    listed_ |= starting;
  }
}

Lane::List::List(Table& table, Worklist rows, Sorting sorting)
    : Worklist{std::move(rows)}, budget_{table.budget} {
  shrink_to_fit();
  budget_.add_worklist(size() * sizeof(RowId));
  if (sorting == Sorting::at_once || size() <= most_rows_sorted_at_once || is_in_pieces() ||
      table.bank_count() > most_banks_that_sort_in_steps) {
    RowSort::sort_at_once(table, *this);
  } else {
    sort_.emplace(table, *this);
  }
}

Lane::List::~List() { budget_.remove_worklist(size() * sizeof(RowId)); }

bool Lane::List::go_on_sorting() {
  if (!sort_) return false;
  if (std::exchange(is_just_gathered_, false)) {  // which was this round's share
    effort::spend(size());
    return true;
  }
  for (const effort::Meter meter; sort_ && meter.steps() < steps_of_sorting_in_a_round;) {
    if (!sort_->take_step()) sort_.reset();
  }
  return true;
}

// It goes on where the last was cut, so that rows which keep changing starve no others.
Worklist Lane::gather(SlotMask recipients) {
  Worklist rows{table_.budget.splits_worklists()};
  const std::size_t each = rows.is_in_pieces() ? bytes_for_a_row : 2 * bytes_for_a_row;
  const std::size_t limit = std::max(shortest_limit, table_.budget.left_for_worklists() / each);
  const SlotMask others = marked_ &= ~recipients;
  std::uint32_t cut_at = 0;
  const auto take = [&](std::uint32_t index) {
    const Tile tile = tiles_[index];
    if ((tile.recipients & recipients) == 0) return true;
    if (rows.size() >= limit) {
      marked_ |= recipients;
      cut_at = index;
      return false;
    }
    for (const unsigned at : SetBits{tile.rows}) holdings_.prefetch(index * 64 + at);
    for (const unsigned at : SetBits{tile.rows}) {
      if ((holdings_[index * 64 + at].owed & recipients) != 0) rows.push_back(index * 64 + at);
    }
    const SlotMask left = tile.recipients & others;
    tiles_.edit(index) = {left, left == 0 ? 0 : tile.rows};
    if (left == 0) marked_tiles_.remove(index);
    return true;
  };
  marked_tiles_.go_round(next_tile_[lowest_bit(recipients)], take);
  for (const unsigned position : SetBits{recipients}) next_tile_[position] = cut_at;
  return rows;
}

}  // namespace kestrel
