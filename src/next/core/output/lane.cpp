#include "core/output/lane.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel {
namespace {

constexpr unsigned row_bits = PrefixIndex::id_bits;
constexpr unsigned page_bits = 64 - offer_number_bits - row_bits;
constexpr std::size_t bytes_for_a_row = sizeof(std::uint64_t) * 2 + sizeof(RowId);
constexpr std::size_t shortest_limit = 4096;

}  // namespace

void Lane::remove_recipient(unsigned position) {
  marked_ &= ~bit(position);
  listed_ &= ~bit(position);
  for (Party& party : parties_) party.members &= ~bit(position);
  std::erase_if(parties_, [](const Party& party) { return party.members == 0; });
}

void Lane::form_parties(SlotMask ready) {
  for (std::size_t at = 0, count = parties_.size(); at < count; ++at) {
    const SlotMask left_behind = parties_[at].members & ~ready;
    if (left_behind == 0 || left_behind == parties_[at].members) continue;
    parties_[at].members &= ready;
    parties_.push_back({parties_[at].rows, parties_[at].position, left_behind});
  }
  if (const SlotMask starting = ready & marked_ & ~listed_; starting != 0) {
    parties_.push_back({std::make_shared<const std::vector<RowId>>(gather(starting)), 0, starting});
    listed_ |= starting;
  }
}

std::vector<RowId> Lane::gather(SlotMask recipients) {
  const std::size_t limit =
      std::max(shortest_limit, table_.budget.scratch_bytes() / bytes_for_a_row);
  std::vector<RowId> rows;
  const SlotMask others = marked_ &= ~recipients;
  marked_tiles_.for_each([&](std::uint32_t index) {
    Tile& tile = tiles_[index];
    if ((tile.recipients & recipients) == 0) return;
    if (rows.size() >= limit) {
      marked_ |= tile.recipients & recipients;
      return;
    }
    for (const unsigned at : SetBits{tile.rows}) {
      if ((holdings_[index * 64 + at].owed & recipients) != 0) rows.push_back(index * 64 + at);
    }
    tile.recipients &= others;
    if (tile.recipients != 0) return;
    tile.rows = 0;
    marked_tiles_.remove(index);
  });
  std::vector<std::uint64_t> keys(rows.size());
  std::ranges::transform(rows, keys.begin(),
                         [this](RowId row) { return sort_key(row) << row_bits | row; });
  boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  std::ranges::transform(keys, rows.begin(),
                         [](std::uint64_t key) { return key & bit_run(0, row_bits); });
  return rows;
}

// Within a route, the order of the prefixes' ids is the one that a Kestrel reads fastest.
inline std::uint64_t Lane::sort_key(RowId row) const {
  const Row& routes = table_.rows[row];
  PrefixGroup room;
  const PageId page =
      routes.is_class() ? table_.rows.members(row, room).front().page : page_of(routes.first());
  if (routes.installed == OfferId::none) return page;
  return std::uint64_t{number_of(routes.installed)} << page_bits | (page & bit_run(0, page_bits));
}

}  // namespace kestrel
