#include "core/table/lone_twins.hpp"

#include <boost/container/static_vector.hpp>

namespace kestrel {
namespace {

using SomeTwins = boost::container::static_vector<LoneTwin, most_entries>;

// No two have the same entry, so each one's position can be counted, and nothing is compared.
SomeTwins in_order_of_entries(std::span<const LoneTwin> twins) {
  EntrySet entries;
  for (const LoneTwin twin : twins) entries.add(twin.entry);
  std::array<std::uint16_t, most_blocks> earlier{};
  for (std::uint16_t count = 0; const unsigned block : SetBits{entries.blocks()})
    earlier[block] = std::exchange(count, count + count_bits(entries.in_block(block)));
  SomeTwins sorted(twins.size());
  for (const LoneTwin twin : twins) {
    const unsigned block = twin.entry / block_size;
    const PrefixMask before = entries.in_block(block) & (bit(twin.entry % block_size) - 1);
    sorted[earlier[block] + count_bits(before)] = twin;
  }
  return sorted;
}

}  // namespace

void LoneTwins::sort(unsigned blocks) {
  auto old_end =
      twins_.begin() + static_cast<std::ptrdiff_t>(std::exchange(in_order_, twins_.size()));
  SomeTwins added = in_order_of_entries({old_end, twins_.end()});
  blocks_.resize(blocks);
  for (const LoneTwin twin : added)
    blocks_[twin.entry / block_size].places |= bit(twin.entry % block_size);
  for (std::uint16_t earlier = 0; Block & block : blocks_) {
    block.earlier = earlier;
    earlier += count_bits(block.places);
  }
  for (; !added.empty(); added.pop_back()) {
    const auto place =
        twins_.begin() + rank_of(added.back().entry / block_size, added.back().entry % block_size);
    const auto later = place - (std::ssize(added) - 1);
    std::copy_backward(later, old_end, old_end + std::ssize(added));
    old_end = later;
    *place = added.back();
  }
}

}  // namespace kestrel
