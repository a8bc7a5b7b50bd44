#pragma once

#include <algorithm>
#include <array>
#include <cassert>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "core/base/bits.hpp"
#include "core/base/prefetch.hpp"

namespace kestrel {

// A hash table of ids whose keys live elsewhere, so that an entry costs one word: the id, and as
// many bits of its hash as the largest id leaves free, since each false match costs a read of a
// key. A bucket is one cache line, searched without branches, and a full one spills into the next.
// It resizes one shard at a time, so it never stalls the router.
//
// If a word has no room for the whole hash, moving an entry needs `keys.hash_of(id)`, which
// `keys.prefetch_key(id)` prepares.
template <typename Word, unsigned id_bits>
class IdIndex {
 public:
  static constexpr std::uint32_t absent = 0xffffffff >> (32 - id_bits);

  void prefetch(std::uint32_t hash) const {
    const Shard& shard = shard_for(hash);
    const std::size_t home = shard.home(hash);
    prefetch_line(shard.buckets.data() + home);
    // These buckets hold half as many entries, and so are often full.
    if constexpr (keeps_hashes) prefetch_line(shard.buckets.data() + shard.after(home));
  }

  // The first id with this hash for which `matches(id)` holds, or `absent`.
  template <typename Matches>
  [[nodiscard]] std::uint32_t find(std::uint32_t hash, const Matches& matches) const {
    const Shard& shard = shard_for(hash);
    if (shard.buckets.empty()) return absent;
    for (std::size_t at = shard.home(hash);; at = shard.after(at)) {
      const Bucket& bucket = shard.buckets[at];
      const unsigned vacancies = bucket.vacancies();
      for (const unsigned place :
           SetBits{bucket.matching(~shard.id_mask, shard.tag(hash)) & ~vacancies}) {
        const std::uint32_t id = bucket.words[place] & shard.id_mask;
        if (matches(id)) return id;
      }
      if (vacancies != 0) return absent;
    }
  }

  // Probably the id that find() would give, without reading any key. For prefetching.
  [[nodiscard]] std::uint32_t guess(std::uint32_t hash) const {
    return find(hash, [](std::uint32_t) { return true; });
  }

  template <typename Keys>
  void insert(std::uint32_t hash, std::uint32_t id, const Keys& keys) {
    Shard& shard = shards_[hash >> shard_shift];
    if (++shard.count > room_in(hash >> shard_shift))
      resize(shard, grown_size(shard.buckets.size()), keys);
    while (id >= shard.id_mask) shard.widen_ids();
    shard.place(hash, shard.tag(hash) | id);
  }

  template <typename Keys>
  void erase(std::uint32_t hash, std::uint32_t id, const Keys& keys) {
    Shard& shard = shards_[hash >> shard_shift];
    std::size_t gap = shard.home(hash);
    while (shard.buckets[gap].matching(shard.id_mask, id) == 0) {
      assert(shard.buckets[gap].vacancies() == 0);
      gap = shard.after(gap);
    }
    Word* hole =
        &shard.buckets[gap].words[lowest_bit(shard.buckets[gap].matching(shard.id_mask, id))];
    // An entry that spilled past the hole moves back into it, so that churn leaves no tombstones.
    for (std::size_t at = gap; shard.buckets[at].vacancies() == 0;) {
      at = shard.after(at);
      for (Word& word : shard.buckets[at].words) {
        if (word == vacant) continue;
        const std::size_t home = shard.home(shard.hash_in(word, keys));
        if (gap < at ? gap < home && home <= at : gap < home || home <= at) continue;
        *hole = word;
        hole = &word;
        gap = at;
        break;
      }
    }
    *hole = vacant;
    const std::size_t size = shard.buckets.size();
    if (--shard.count < size * bucket_size / 16 && size > fewest_buckets)
      resize(shard, size / 4, keys);
  }

 private:
  static constexpr unsigned shard_bits = 5;
  static constexpr unsigned shard_shift = 32 - shard_bits;
  static constexpr Word vacant = std::numeric_limits<Word>::max();
  static constexpr bool keeps_hashes = std::numeric_limits<Word>::digits - id_bits >= 32;
  static constexpr unsigned fewest_id_bits = keeps_hashes ? id_bits : 20;
  static constexpr std::size_t fewest_buckets = 10;
  static constexpr std::size_t cache_line = 64;
  static constexpr unsigned bucket_size = cache_line / sizeof(Word);

  struct alignas(cache_line) Bucket {
    Bucket() { words.fill(vacant); }

    // The places whose bits under `mask` are `value`.
    [[nodiscard]] unsigned matching(Word mask, Word value) const {
#ifdef __SSE2__
      // NOLINTBEGIN(portability-simd-intrinsics): the portable form follows
      if constexpr (sizeof(Word) == 4) {
        const auto quarter = [&](unsigned first) {
          const __m128i four = _mm_load_si128(reinterpret_cast<const __m128i*>(&words[first]));
          return _mm_cmpeq_epi32(_mm_and_si128(four, _mm_set1_epi32(static_cast<int>(mask))),
                                 _mm_set1_epi32(static_cast<int>(value)));
        };
        return _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(quarter(0), quarter(4)),
                                                 _mm_packs_epi32(quarter(8), quarter(12))));
      }
      // NOLINTEND(portability-simd-intrinsics)
#endif
      unsigned places = 0;
#pragma GCC unroll 16
      for (unsigned place = 0; place < bucket_size; ++place) {
        places |= unsigned{(words[place] & mask) == value} << place;
      }
      return places;
    }
    [[nodiscard]] unsigned vacancies() const { return matching(vacant, vacant); }

    std::array<Word, bucket_size> words;
  };

  struct Shard {
    std::vector<Bucket> buckets;
    std::uint32_t count = 0;
    Word id_mask = bit_run(0, fewest_id_bits);

    [[nodiscard]] Word tag(std::uint32_t hash) const {
      return Word{hash} << fewest_id_bits & ~id_mask;
    }
    template <typename Keys>
    [[nodiscard]] std::uint32_t hash_in(Word word, const Keys& keys) const {
      if constexpr (keeps_hashes) {
        return word >> id_bits;
      } else {
        return keys.hash_of(word & id_mask);
      }
    }
    void widen_ids() {
      const Word taken = id_mask + 1;
      id_mask |= taken;
      for (Bucket& bucket : buckets) {
        for (Word& word : bucket.words) word = word == vacant ? vacant : word & ~taken;
      }
    }
    [[nodiscard]] std::size_t home(std::uint32_t hash) const {
      return std::uint64_t{hash << shard_bits} * buckets.size() >> 32;
    }
    [[nodiscard]] std::size_t after(std::size_t at) const {
      return at + 1 >= buckets.size() ? 0 : at + 1;
    }
    void place(std::uint32_t hash, Word word) {
      std::size_t at = home(hash);
      while (buckets[at].vacancies() == 0) at = after(at);
      buckets[at].words[lowest_bit(buckets[at].vacancies())] = word;
    }
  };

  [[nodiscard]] const Shard& shard_for(std::uint32_t hash) const {
    return shards_[hash >> shard_shift];
  }

  // Reading keys is the costly part, so such an index takes long strides while it is small. They
  // are laid out to end at about a million entries, the size of an IPv4 table.
  static constexpr bool takes_long_stride(std::size_t size) { return !keeps_hashes && size < 2560; }

  static constexpr std::size_t grown_size(std::size_t size) {
    return size * (takes_long_stride(size) ? 4 : 2);
  }

  // Shards fill evenly, so with equal limits they would all grow within one read.
  [[nodiscard]] std::size_t room_in(unsigned shard) const {
    const std::size_t size = shards_[shard].buckets.size();
    const unsigned stagger = takes_long_stride(size) ? 8 * shard : shard;
    return size * bucket_size * (416 - stagger) / 512;
  }

  template <typename Keys>
  [[gnu::noinline]] static void resize(Shard& shard, std::size_t new_size, const Keys& keys) {
    const std::size_t size = shard.buckets.size();
    const std::vector<Bucket> old =
        std::exchange(shard.buckets, std::vector<Bucket>(std::max(fewest_buckets, new_size)));
    const auto for_each_word = [&](std::size_t at, const auto& visit) {
      if (at >= size) return;
      const unsigned used = ~old[at].vacancies() & bit_run(0, bucket_size);
      for (const unsigned place : SetBits{used}) visit(old[at].words[place]);
    };
    for (std::size_t at = 0; at < size; ++at) {
      if constexpr (!keeps_hashes) {
        for_each_word(at + 2, [&](Word word) { keys.prefetch_key(word & shard.id_mask); });
      }
      for_each_word(at, [&](Word word) { shard.place(shard.hash_in(word, keys), word); });
    }
  }

  std::array<Shard, 1U << shard_bits> shards_;
};

}  // namespace kestrel
