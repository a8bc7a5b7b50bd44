#pragma once

#include <memory>
#include <vector>

#include "core/base/prefetch.hpp"
#include "core/base/zeroed_array.hpp"
#include "core/table/budget.hpp"
#include "core/table/id_index.hpp"
#include "core/table/offer_id.hpp"
#include "core/table/rank.hpp"

namespace kestrel {

// An unreachable next hop is no verdict on the prefix.
inline bool is_unwanted(Assessment of) {
  return of.rejection != Rejection::none && of.rejection != Rejection::unresolved_next_hop;
}
inline bool is_confined(Assessment of) {
  return of.rejection == Rejection::none && of.reach != Reach::customers &&
         of.reach != Reach::everyone;
}

// Keeps one copy of each offer, with its rank. Nothing counts references: Table frees a source's
// unused offers in one pass, once many may be so.
//
// Numbers are given to sources in blocks, so an id tells its source without a wait for memory.
class OfferStore {
 public:
  // Says which of one source's offers are in use.
  class Census {
   public:
    void keep(OfferId id) { kept_[number_of(id) / 64] |= bit(number_of(id) % 64); }
    [[nodiscard]] bool has(OfferNumber number) const {
      return (kept_[number / 64] & bit(number % 64)) != 0;
    }

   private:
    friend class OfferStore;
    std::vector<std::uint64_t> kept_;
  };

  OfferStore(std::uint64_t seed, Budget& budget);

  [[nodiscard]] std::uint32_t hash(Offer::Words words) const;
  void prefetch_index(std::uint32_t hash) const { numbers_.prefetch(hash); }
  // Zero if there is no room, and its source is refused. It invalidates every Offer that views the
  // store.
  OfferNumber intern(Offer::Words words, std::uint32_t hash);
  OfferId intern(Offer::Words words, Family family) {
    const OfferNumber number = intern(words, hash(words));
    return number == 0 ? OfferId::none : offer_id(number, family);
  }

  Offer operator[](OfferId id) const { return Offer{words_of(number_of(id))}; }
  // These two take `none` too, which is ineligible and ours.
  [[nodiscard]] Rank rank(OfferId id) const { return entries_[number_of(id)].rank; }
  [[nodiscard]] Slot source_of(OfferId id) const { return owners_[number_of(id) / block_size]; }
  void prefetch(OfferId id) const { prefetch_line(&entries_[number_of(id)]); }
  // Some time after that.
  void prefetch_words(OfferId id) const { prefetch_bytes(record(number_of(id)), 64); }

  // Its source has announced it in this turn, and so vouches for it.
  void note_heard(OfferId id) { entries_[number_of(id)].heard_in = turn_; }
  [[nodiscard]] bool is_fresh(OfferId id) const {
    return entries_[number_of(id)].heard_in == turn_;
  }
  void end_turn() { ++turn_; }
  // What its source last called it on the wire, in the present session. The highest number stands
  // for none, and is stored as zero.
  static constexpr std::uint16_t no_path_number = 0xffff;
  void set_path_number(OfferId id, std::uint16_t number) {
    entries_[number_of(id)].path = number + 1;
  }
  [[nodiscard]] std::uint16_t path_number(OfferId id) const {
    return entries_[number_of(id)].path - 1;
  }
  void forget_path_numbers(Slot source);

  // All three count unused offers too.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t count_of(Slot source) const {
    return source < shares_.size() ? shares_[source].count : 0;
  }
  [[nodiscard]] std::size_t bytes_of(Slot source) const {
    return source < shares_.size() ? shares_[source].bytes : 0;
  }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t vacant_bytes() const {
    return (entries_.size() - size_) * sizeof(Entry);
  }
  // For a source that has offers. If two sources share no bit, their paths never begin alike.
  [[nodiscard]] std::uint64_t first_ases_of(Slot source) const {
    return shares_[source].first_ases;
  }
  // Whether any offer is unwanted or confined, and may be for a catalog's entry.
  [[nodiscard]] bool has_restricted() const { return restricted_ != 0; }

  [[nodiscard]] Census begin_census() const;
  // Frees the source's offers that the census lacks.
  void keep_only(Slot source, const Census& census);
  void release_vacant_blocks();

 private:
  static constexpr OfferNumber block_size = 64;

  struct Keys;
  struct Entry {
    Rank rank;
    std::uint32_t start : 24 = 0;  // in its block's words
    std::uint32_t size : 8 = 0;    // or zero, and a word before the offer has it
    std::uint16_t path = 0;
    std::uint16_t heard_in = 0;
  };
  struct Block {
    std::vector<std::uint32_t> words;
    std::uint64_t used = 0;
  };
  struct Share {
    std::vector<std::uint32_t> blocks;  // those with room come last
    std::size_t full_blocks = 0;
    std::size_t count = 0;
    std::size_t bytes = 0;
    std::uint64_t first_ases = 0;  // a bit for each that it has had, by its remainder
  };

  [[nodiscard]] const std::uint32_t* record(OfferNumber number) const {
    return blocks_[number / block_size].words.data() + entries_[number].start;
  }
  [[nodiscard]] Offer::Words words_of(OfferNumber number) const {
    if (const std::size_t size = entries_[number].size; size != 0) [[likely]]
      return {record(number), size};
    return {record(number) + 1, *record(number)};
  }
  bool add_block(Slot source);
  bool make_room(Slot source, Block& block, std::size_t words);
  void count(Share& share, Offer::Words words, int sign);
  void compact(Share& share, std::uint32_t index, std::uint64_t kept);

  std::uint64_t seed_;
  Budget& budget_;
  IdIndex<offer_number_bits + 1> numbers_;
  ZeroedArray<Entry> entries_;
  std::vector<Block> blocks_{1};  // the first has only `none`
  std::vector<Slot> owners_{local_slot};
  std::vector<std::uint32_t> vacant_blocks_;
  std::vector<Share> shares_;  // by slot
  std::size_t size_ = 0;
  std::size_t bytes_ = 0;
  std::size_t restricted_ = 0;
  std::uint16_t turn_ = 1;
};

}  // namespace kestrel
