#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <cstdint>
#include <limits>
#include <vector>

#include "base/prefetch.hpp"

namespace kestrel {

// A hash table of ids whose keys live elsewhere, so that an entry costs one word: the id, and as
// many bits of its hash as still fit. It grows one shard at a time, so it never stalls the router.
// `hash_of(id)` arguments are called only if a word has no room for the whole hash.
template <typename Word, unsigned id_bits>
class IdIndex {
 public:
  static constexpr std::uint32_t absent = 0xffffffff >> (32 - id_bits);

  void prefetch(std::uint32_t hash) const {
    const Shard& shard = shard_for(hash);
    prefetch_line(shard.words.data() + shard.home(hash));
  }

  // The first id with this hash for which `matches(id)` holds, or `absent`.
  template <typename Matches>
  [[nodiscard]] std::uint32_t find(std::uint32_t hash, const Matches& matches) const {
    const Shard& shard = shard_for(hash);
    if (shard.words.empty()) return absent;
    for (std::size_t at = shard.home(hash); shard.words[at] != vacant; at = shard.after(at)) {
      const Word word = shard.words[at];
      if ((word & ~Word{absent}) == tag(hash) && matches(id_in(word))) return id_in(word);
    }
    return absent;
  }

  // Probably the id that find() would give, without reading any key. For prefetching.
  [[nodiscard]] std::uint32_t guess(std::uint32_t hash) const {
    return find(hash, [](std::uint32_t) { return true; });
  }

  template <typename HashOf>
  void insert(std::uint32_t hash, std::uint32_t id, const HashOf& hash_of) {
    Shard& shard = shards_[hash >> shard_shift];
    if (++shard.count * 5 > shard.words.size() * 4) grow(shard, hash_of);
    shard.place(hash, tag(hash) | id);
  }

  template <typename HashOf>
  void erase(std::uint32_t hash, std::uint32_t id, const HashOf& hash_of) {
    Shard& shard = shards_[hash >> shard_shift];
    std::size_t gap = shard.home(hash);
    for (; id_in(shard.words[gap]) != id; gap = shard.after(gap))
      assert(shard.words[gap] != vacant);
    // Later entries move back into the gap, so that churn leaves no tombstones.
    for (std::size_t at = shard.after(gap); shard.words[at] != vacant; at = shard.after(at)) {
      const std::size_t home = shard.home(hash_in(shard.words[at], hash_of));
      const bool stays = gap < at ? gap < home && home <= at : gap < home || home <= at;
      if (stays) continue;
      shard.words[gap] = shard.words[at];
      gap = at;
    }
    shard.words[gap] = vacant;
    --shard.count;
  }

 private:
  static constexpr unsigned shard_bits = 5;
  static constexpr unsigned shard_shift = 32 - shard_bits;
  static constexpr Word vacant = std::numeric_limits<Word>::max();

  struct Shard {
    std::vector<Word> words;
    std::size_t count = 0;

    [[nodiscard]] std::size_t home(std::uint32_t hash) const {
      return std::uint64_t{hash << shard_bits} * words.size() >> 32;
    }
    [[nodiscard]] std::size_t after(std::size_t at) const {
      return at + 1 == words.size() ? 0 : at + 1;
    }
    void place(std::uint32_t hash, Word word) {
      std::size_t at = home(hash);
      while (words[at] != vacant) at = after(at);
      words[at] = word;
    }
  };

  static Word tag(std::uint32_t hash) { return Word{hash} << id_bits; }
  static std::uint32_t id_in(Word word) { return word & absent; }

  template <typename HashOf>
  static std::uint32_t hash_in(Word word, const HashOf& hash_of) {
    if constexpr (std::numeric_limits<Word>::digits - id_bits >= 32) {
      return word >> id_bits;
    } else {
      return hash_of(id_in(word));
    }
  }

  [[nodiscard]] const Shard& shard_for(std::uint32_t hash) const {
    return shards_[hash >> shard_shift];
  }

  // Fast while small, and in finer steps once memory counts.
  template <typename HashOf>
  [[gnu::noinline]] static void grow(Shard& shard, const HashOf& hash_of) {
    std::vector<Word> old = std::move(shard.words);
    const std::size_t size = old.size();
    shard.words.assign(size < 4096 ? std::max<std::size_t>(20, 4 * size) : 2 * size, vacant);
    std::erase(old, vacant);
    // In two passes, so that the reads of keys, which miss the cache, overlap.
    std::vector<std::uint32_t> hashes(old.size());
    std::ranges::transform(old, hashes.begin(), [&](Word word) { return hash_in(word, hash_of); });
    for (std::size_t i = 0; i < old.size(); ++i) shard.place(hashes[i], old[i]);
  }

  std::array<Shard, 1U << shard_bits> shards_;
};

}  // namespace kestrel
