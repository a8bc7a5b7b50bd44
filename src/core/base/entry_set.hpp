#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <utility>

#include "core/base/bits.hpp"
#include "core/base/prefetch.hpp"

namespace kestrel {

// A prefix's position in a catalog. Each 64 entries are a block.
using Entry = std::uint16_t;
inline constexpr unsigned block_size = 64;
inline constexpr unsigned most_blocks = 64;
inline constexpr std::size_t most_entries = std::size_t{most_blocks} * block_size;

constexpr unsigned blocks_for(std::size_t entries) {
  return static_cast<unsigned>((entries + block_size - 1) / block_size);
}
constexpr Entry entry_at(unsigned block, unsigned place) {
  return static_cast<Entry>(block * block_size + place);
}

// Some of a catalog's entries: a word for each block, and one that says which blocks have any. Only
// those are ever read or written, so a change to one prefix costs one word.
template <typename Words>
class BasicEntrySet {
 public:
  [[nodiscard]] bool empty() const { return blocks_ == 0; }
  [[nodiscard]] std::uint64_t blocks() const { return blocks_; }
  [[nodiscard]] std::uint64_t in_block(unsigned block) const {
    return (blocks_ & bit(block)) != 0 ? words_[block] : 0;
  }
  [[nodiscard]] bool has(Entry entry) const {
    return (in_block(entry / block_size) & bit(entry % block_size)) != 0;
  }
  [[nodiscard]] Entry first() const {
    return entry_at(lowest_bit(blocks_), lowest_bit(words_[lowest_bit(blocks_)]));
  }
  [[nodiscard]] unsigned count() const {
    unsigned count = 0;
    for (const unsigned block : SetBits{blocks_}) {
      count += count_bits(words_[block]);
    }
    return count;
  }
  template <typename Other>
  [[nodiscard]] bool intersects(const BasicEntrySet<Other>& other) const {
    // NOLINTNEXTLINE(readability-use-anyofallof): SetBits is no standard range
    for (const unsigned block : SetBits{blocks_ & other.blocks_}) {
      if ((words_[block] & other.words_[block]) != 0) return true;
    }
    return false;
  }
  template <typename Other>
  [[nodiscard]] bool includes(const BasicEntrySet<Other>& other) const {
    // NOLINTNEXTLINE(readability-use-anyofallof): as above
    for (const unsigned block : SetBits{other.blocks_}) {
      if ((other.words_[block] & ~in_block(block)) != 0) return false;
    }
    return true;
  }

  void add(unsigned block, std::uint64_t places) { set(block, in_block(block) | places); }
  void add(Entry entry) { add(entry / block_size, bit(entry % block_size)); }
  void remove(unsigned block, std::uint64_t places) { set(block, in_block(block) & ~places); }
  void remove(Entry entry) { remove(entry / block_size, bit(entry % block_size)); }
  void clear() { blocks_ = 0; }

  template <typename Other>
  void operator|=(const BasicEntrySet<Other>& other) {
    const std::uint64_t had = std::exchange(blocks_, blocks_ | other.blocks_);
    const std::uint64_t added = other.blocks_;
    for (const unsigned block : SetBits{added & had}) words_[block] |= other.words_[block];
    for (const unsigned block : SetBits{added & ~had}) words_[block] = other.words_[block];
  }
  template <typename Other>
  void operator&=(const BasicEntrySet<Other>& other) {
    blocks_ = compute(blocks_ & other.blocks_,
                      [&](unsigned block) { return words_[block] & other.words_[block]; });
  }
  template <typename Other>
  void operator-=(const BasicEntrySet<Other>& other) {
    const std::uint64_t untouched = blocks_ & ~other.blocks_;
    blocks_ = untouched | compute(blocks_ & other.blocks_, [&](unsigned block) {
                return words_[block] & ~other.words_[block];
              });
  }

 protected:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): unused words are never read
  BasicEntrySet() {}  // NOLINT(modernize-use-equals-default): that would let `{}` clear them all
  explicit BasicEntrySet(Words words) : words_{std::move(words)} {}
  [[nodiscard]] const Words& words() const { return words_; }

 private:
  template <typename Other>
  friend class BasicEntrySet;
  friend class EntrySet;

  // Sets these blocks to `places(block)`, and returns those that are not empty.
  template <typename Places>
  std::uint64_t compute(std::uint64_t blocks, const Places& places) {
    std::uint64_t used = 0;
    for (const unsigned block : SetBits{blocks}) {
      used |= std::uint64_t{(words_[block] = places(block)) != 0} << block;
    }
    return used;
  }
  void set(unsigned block, std::uint64_t places) {
    words_[block] = places;
    blocks_ = (blocks_ & ~bit(block)) | std::uint64_t{places != 0} << block;
  }

  std::uint64_t blocks_ = 0;
  Words words_;
};

// One to compute with. It has room for any catalog.
class EntrySet : public BasicEntrySet<std::array<std::uint64_t, most_blocks>> {
 public:
  EntrySet() {}  // NOLINT(modernize-use-equals-default): as above
  EntrySet(unsigned block, std::uint64_t places) { add(block, places); }
  // NOLINTNEXTLINE(bugprone-copy-constructor-init): only the words in use are copied
  EntrySet(const EntrySet& other) : BasicEntrySet{} { *this |= other; }
  template <typename Other>
  explicit EntrySet(const BasicEntrySet<Other>& other) {
    *this |= other;
  }
  // Those that are in both.
  template <typename One, typename Other>
  EntrySet(const BasicEntrySet<One>& one, const BasicEntrySet<Other>& other) {
    blocks_ = compute(one.blocks_ & other.blocks_,
                      [&](unsigned block) { return one.words_[block] & other.words_[block]; });
  }
  EntrySet& operator=(const EntrySet&) = delete;
  ~EntrySet() = default;

  // All the entries of a catalog of this size.
  static EntrySet all(std::size_t size) {
    EntrySet entries;
    std::fill_n(entries.words_.begin(), size / block_size, ~0ULL);
    if (size >= block_size) entries.blocks_ = bit_run(0, size / block_size);
    if (size % block_size != 0) entries.set(size / block_size, bit_run(0, size % block_size));
    return entries;
  }
};

// One to keep. It has room for a catalog of one size.
class StoredEntries : public BasicEntrySet<std::unique_ptr<std::uint64_t[]>> {
 public:
  StoredEntries() = default;
  explicit StoredEntries(std::size_t size)
      : BasicEntrySet{std::make_unique_for_overwrite<std::uint64_t[]>(blocks_for(size))} {}

  // Starts loading the words of these blocks.
  void prefetch(std::uint64_t wanted) const {
    if (wanted == 0) return;
    const unsigned first = lowest_bit(wanted);
    prefetch_bytes(&words()[first], (std::bit_width(wanted) - first) * sizeof(std::uint64_t));
  }
};

}  // namespace kestrel
