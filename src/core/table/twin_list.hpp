#pragma once

#include <optional>
#include <vector>

#include "core/base/entry_set.hpp"
#include "core/table/ids.hpp"

namespace kestrel {

// An entry whose prefix is in another catalog too, or had its id before this one came.
struct Twin {
  PrefixId row = 0;  // where it is routed
  Entry entry = 0;
  // The label there is another, and one of the two has a tail. Offers are ranked without their
  // tails, so this catalog's are spelled out, and lose its name.
  bool has_other_tail = false;
};

// A catalog's twins, in the order of their entries. One is found by its rank among those of a few
// blocks. A search would wait for memory at each step, and adding to one long list would move it.
class TwinList {
 public:
  explicit TwinList(std::size_t catalog_size)
      : entries_{catalog_size}, parts_((catalog_size + part_size - 1) / part_size) {}

  [[nodiscard]] const StoredEntries& entries() const { return entries_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::optional<Twin> find(Entry entry) const {
    if (!entries_.has(entry)) return std::nullopt;
    return parts_[entry / part_size][rank(entry)].twin(entry);
  }
  // Calls `visit(twin)` for those among some entries.
  template <typename Entries, typename Visit>
  void for_each_in(const Entries& some, const Visit& visit) const {
    for (const unsigned block : SetBits{some.blocks() & entries_.blocks()}) {
      const std::uint64_t twins = entries_.in_block(block);
      const std::uint64_t wanted = some.in_block(block) & twins;
      if (wanted == 0) continue;
      const Row* rows = &parts_[block / blocks_in_a_part][rank(entry_at(block, 0))];
      for (const unsigned place : SetBits{wanted}) {
        visit(rows[count_bits(twins & (bit(place) - 1))].twin(entry_at(block, place)));
      }
    }
  }
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for_each_in(entries_, visit);
  }

  void add(Twin added) {
    std::vector<Row>& part = parts_[added.entry / part_size];
    if (part.size() == part.capacity()) part.reserve(part.size() + part.size() / 2 + 6);
    part.insert(part.begin() + rank(added.entry), {added.row, added.has_other_tail});
    entries_.add(added.entry);
    ++size_;
  }
  void move(Entry entry, PrefixId row) { parts_[entry / part_size][rank(entry)].place = row; }

  // Starts loading what says where these blocks' twins are. The second needs that.
  void prefetch_ranks(std::uint64_t blocks) const {
    if (blocks == 0) return;
    entries_.prefetch(blocks | bit(lowest_bit(blocks) / blocks_in_a_part * blocks_in_a_part));
    prefetch_line(&parts_[lowest_bit(blocks) / blocks_in_a_part]);
  }
  void prefetch_row(Entry entry) const {
    prefetch_line(parts_[entry / part_size].data() + rank(entry));
  }

 private:
  static constexpr unsigned blocks_in_a_part = 4;
  static constexpr unsigned part_size = blocks_in_a_part * block_size;

  struct Row {
    PrefixId place : 31 = 0;
    bool has_other_tail : 1 = false;

    [[nodiscard]] Twin twin(Entry entry) const { return {place, entry, has_other_tail}; }
  };

  [[nodiscard]] unsigned rank(Entry entry) const {
    const unsigned block = entry / block_size;
    unsigned count = count_bits(entries_.in_block(block) & (bit(entry % block_size) - 1));
    for (unsigned earlier = block - block % blocks_in_a_part; earlier < block; ++earlier) {
      count += count_bits(entries_.in_block(earlier));
    }
    return count;
  }

  StoredEntries entries_;
  std::vector<std::vector<Row>> parts_;
  std::size_t size_ = 0;
};

}  // namespace kestrel
