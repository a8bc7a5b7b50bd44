#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "core/output/pending_pages.hpp"

namespace kestrel {

// Dirty rows, each named by one of its prefixes. A route's rows lie together, so that it needs one
// message. Where most routes have one row, they are in the order of their first prefixes, so that
// both we and a Kestrel that gets them go through memory in order. It is only a hint: each row is
// looked at again when its turn comes.
//
// A worklist may cover the whole table, so it is gathered and then sorted in slices.
class Worklist {
 public:
  enum class Stage : std::uint8_t { gathering, sorting, ready };

  Worklist(SlotMask for_recipients, PendingPages::Lap from)
      : recipients{for_recipients}, lap{from} {}

  void add(OfferId route, PrefixId prefix, SlotMask owed) {
    fresh_.push_back(entry(std::to_underlying(route), prefix));
    owed_to_ |= owed;
    ++size_;
  }
  // Call after the rows of each page, with those who are owed any.
  void end_page(SlotMask owed) {
    for (const unsigned position : SetBits{owed}) ++pages_owed_[position];
  }
  void end_gathering_slice(bool was_last);
  // Sorts about `rows` more, and returns how many.
  std::size_t sort_slice(std::size_t rows);

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] SlotMask owed_to() const { return owed_to_; }
  // Those for whom it has become long with the rows of others.
  [[nodiscard]] SlotMask owed_little() const;
  [[nodiscard]] std::span<const PrefixId> rows() const { return rows_; }

  const SlotMask recipients;
  PendingPages::Lap lap;
  bool covers_all = false;
  // It names each prefix of a row, and so misses none that is split off or moves meanwhile.
  bool names_every_prefix = false;

 private:
  using Entries = std::vector<std::uint64_t>;

  // Entries by the upper bits of their keys, to be sorted a bucket at a time.
  struct Buckets {
    void add(std::uint64_t entry, bool are_few);
    [[nodiscard]] bool is_done() const { return next == buckets.size(); }
    Entries take_sorted(bool are_few);

    std::vector<Entries> buckets;
    std::size_t next = 0;
  };

  static std::uint64_t entry(std::uint32_t key, std::uint32_t value) {
    return std::uint64_t{key} << 32 | value;
  }
  [[nodiscard]] bool is_small() const;
  std::size_t group_next_bucket();
  std::size_t order_next_bucket();

  Stage stage_ = Stage::gathering;
  Entries fresh_;
  Buckets by_route_;
  std::vector<PrefixId> grouped_;   // by route
  std::vector<bool> starts_route_;  // in that
  std::size_t route_count_ = 0;
  Buckets by_first_prefix_;  // where each route starts
  std::vector<PrefixId> rows_;
  std::size_t size_ = 0;
  SlotMask owed_to_ = 0;
  std::array<std::uint32_t, bank_size> pages_owed_{};
};

}  // namespace kestrel
