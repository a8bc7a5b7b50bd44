#include "core/output/lane.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>

namespace kestrel {
namespace {

constexpr std::size_t bytes_for_a_row = 2 * (sizeof(std::uint64_t) + sizeof(RowId));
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

}  // namespace

void Lane::remove_recipient(unsigned position) {
  marked_ &= ~bit(position);
  listed_ &= ~bit(position);
  for (Party& party : parties_) party.members &= ~bit(position);
  std::erase_if(parties_, [](const Party& party) { return party.members == 0; });
}

void Lane::absorb(const Lane& other) {
  for (const Party& party : other.parties_) {
    for (const RowId row : std::span{*party.rows}.subspan(party.position)) mark(row, party.members);
  }
  other.marked_tiles_.for_each([&](std::uint32_t index) {
    const Tile tile = other.tiles_[index];
    for (const unsigned at : SetBits{tile.rows})
      mark(index * 64 + at, tile.recipients & other.marked_);
  });
}

void Lane::start_again(SlotMask recipients) {
  if (recipients == 0) return;
  for (Party& party : parties_) {
    for (const RowId row : std::span{*party.rows}.subspan(party.position))
      mark(row, party.members & recipients);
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

std::shared_ptr<const std::vector<RowId>> Lane::make_worklist(SlotMask recipients) {
  auto rows = std::make_unique<std::vector<RowId>>(gather(recipients));
  rows->shrink_to_fit();
  sort(*rows);
  table_.budget.add_worklist(rows->size() * sizeof(RowId));
  return {rows.release(), [&budget = table_.budget](const std::vector<RowId>* ended) {
            budget.remove_worklist(ended->size() * sizeof(RowId));
            std::default_delete<const std::vector<RowId>>{}(ended);
          }};
}

// It goes on where the last was cut, so that rows which keep changing starve no others.
std::vector<RowId> Lane::gather(SlotMask recipients) {
  const std::size_t limit =
      std::max(shortest_limit, table_.budget.left_for_worklists() / bytes_for_a_row);
  std::vector<RowId> rows;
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

void Lane::sort(std::vector<RowId>& rows) const {
  std::vector<std::uint64_t> keys(rows.size());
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
  constexpr std::size_t few = 256;
  keys.size() < few ? boost::sort::pdqsort_branchless(keys.begin(), keys.end())
                    : radix_sort(keys, row_bits);
  std::ranges::transform(keys, rows.begin(),
                         [=](std::uint64_t key) { return key & bit_run(0, row_bits); });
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
