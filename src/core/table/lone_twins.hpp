#pragma once

#include <span>
#include <vector>
#include "core/base/entry_set.hpp"
#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// A twin whose neighbors in one catalog lie elsewhere in the other. It goes its own way, and so has
// one row to itself for as long as it is a twin.
struct LoneTwin {
  RowId row = no_row;
  Entry entry = 0;
  std::uint8_t home = 0;  // this one's number
};

// The way from one catalog's entries to those rows, which reads no page.
class LoneTwins {
 public:
  [[nodiscard]] bool empty() const { return twins_.empty(); }
  [[nodiscard]] std::span<const LoneTwin> all() const { return twins_; }
  void add(LoneTwin twin) {
    if (twins_.size() == twins_.capacity()) twins_.reserve(twins_.size() * 5 / 4 + 8);
    twins_.push_back(twin);
  }
  void remove(RowId row) {
    std::erase_if(twins_, [=](LoneTwin twin) { return twin.row == row; });
    blocks_.clear();
    in_order_ = 0;
  }
  void prefetch_end() const { prefetch_line(twins_.data() + twins_.size()); }

  // Call after those changes, and before anything below.
  void put_in_order(unsigned blocks) {
    if (in_order_ != twins_.size()) sort(blocks);
  }
  // It must not be empty.
  [[nodiscard]] PrefixMask in_block(unsigned block) const { return blocks_[block].places; }
  // The first at or after that place.
  [[nodiscard]] const LoneTwin* find(unsigned block, unsigned place) const {
    return twins_.data() + rank_of(block, place);
  }
  void prefetch_blocks() const {
    if (!blocks_.empty()) prefetch_bytes(blocks_.data(), std::span{blocks_}.size_bytes());
  }
  // The first and the last of those at these places, which is mostly all.
  void prefetch(unsigned block, PrefixMask places) const {
    prefetch_line(find(block, lowest_bit(places | bit(block_size - 1))));
    prefetch_line(find(block, std::bit_width(places >> 1)));
  }

 private:
  struct [[gnu::packed]] Block {
    PrefixMask places = 0;
    std::uint16_t earlier = 0;
  };

  [[nodiscard]] unsigned rank_of(unsigned block, unsigned place) const {
    return blocks_[block].earlier + count_bits(blocks_[block].places & (bit(place) - 1));
  }
  void sort(unsigned blocks);

  std::vector<LoneTwin> twins_;
  std::vector<Block> blocks_;
  std::size_t in_order_ = 0;  // so many at the start, which are those in `blocks_`
};

}  // namespace kestrel
