#include "core/output/lane.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <deque>
#include <numeric>

namespace kestrel {
namespace {

using KeysInPieces = std::deque<std::uint64_t>;

// A block takes twice that, as it grows by doubling and is sorted by way of a copy.
constexpr std::size_t bytes_for_a_row = sizeof(std::uint64_t) + sizeof(RowId);
constexpr std::size_t shortest_limit = 512;

// By the bits from `lowest` on. It takes a third of the time of comparing.
void radix_sort(std::vector<std::uint64_t>& keys, unsigned lowest) {
  constexpr unsigned digit_bits = 10;
  std::array<std::uint32_t, 1U << digit_bits> starts{};
  std::vector<std::uint64_t> sorted(keys.size());
  const std::uint64_t all = std::reduce(keys.begin(), keys.end(), 0ULL, std::bit_or{});
  for (unsigned shift = lowest; std::cmp_less(shift, std::bit_width(all)); shift += digit_bits) {
    const auto digit = [&](std::uint64_t key) { return (key >> shift) % starts.size(); };
    starts = {};
    for (const std::uint64_t key : keys) ++starts[digit(key)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const std::uint64_t key : keys) sorted[starts[digit(key)]++] = key;
    keys.swap(sorted);
  }
}

void sort_keys(std::vector<std::uint64_t>& keys, unsigned lowest) {
  constexpr std::size_t few = 256;
  keys.size() < few ? boost::sort::pdqsort_branchless(keys.begin(), keys.end())
                    : radix_sort(keys, lowest);
}

void sort_keys(KeysInPieces& keys, unsigned /*lowest*/) {
  boost::sort::pdqsort_branchless(keys.begin(), keys.end());
}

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
    parties_.push_back({make_worklist(starting), 0, starting});
    listed_ |= starting;
  }
}

std::shared_ptr<const Worklist> Lane::make_worklist(SlotMask recipients) {
  auto rows = std::make_unique<Worklist>(gather(recipients));
  rows->shrink_to_fit();
  effort::spend(3 * rows->size());
  rows->is_in_pieces() ? sort<KeysInPieces>(*rows) : sort<std::vector<std::uint64_t>>(*rows);
  table_.budget.add_worklist(rows->size() * sizeof(RowId));
  return {rows.release(), [&budget = table_.budget](const Worklist* ended) {
            budget.remove_worklist(ended->size() * sizeof(RowId));
            std::default_delete<const Worklist>{}(ended);
          }};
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

template <typename Keys>
void Lane::sort(Worklist& rows) const {
  Keys keys(rows.size());
  const unsigned row_bits = std::bit_width(table_.rows.end());
  const unsigned page_bits =
      std::min<unsigned>(std::bit_width(table_.page_count()), 64 - offer_number_bits - row_bits);
  constexpr std::size_t lead = 24;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    const RowId later = rows[std::min(at + lead, rows.size() - 1)];
    table_.rows.prefetch(later);
    table_.rows.prefetch_home(later);
    table_.rows.prefetch_class(table_.rows[rows[std::min(at + lead / 2, rows.size() - 1)]]);
    table_.rows.prefetch_groups(table_.rows[rows[std::min(at + lead / 4, rows.size() - 1)]]);
    keys[at] = sort_key(rows[at], page_bits) << row_bits | rows[at];
  }
  sort_keys(keys, row_bits);
  for (std::size_t at = 0; at < rows.size(); ++at) rows[at] = keys[at] & bit_run(0, row_bits);
}

// Within a route, the order of the prefixes' ids is the one that a Kestrel reads fastest.
inline std::uint64_t Lane::sort_key(RowId row, unsigned page_bits) const {
  const Row& routes = table_.rows[row];
  PrefixGroup room;
  const PageId page = routes.is_class()
                          ? table_.rows.members(row, room).front().page
                          : page_of(table_.rows.known_place(row).value_or(routes.first()));
  if (routes.installed == OfferId::none) return page;
  return std::uint64_t{number_of(routes.installed)} << page_bits | (page & bit_run(0, page_bits));
}

}  // namespace kestrel
