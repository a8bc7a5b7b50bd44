#pragma once

#include <span>
#include <utility>
#include <vector>

#include "core/output/pending_pages.hpp"

namespace kestrel {

// Dirty rows, each named by one of its prefixes and sorted by route, so that a route needs one
// message. It is only a hint: each row is looked at again when its turn comes.
//
// A worklist may cover the whole table, so it is gathered and then sorted in slices.
class Worklist {
 public:
  enum class Stage : std::uint8_t { gathering, sorting, ready };

  Worklist(SlotMask for_recipients, PendingPages::Lap from)
      : recipients{for_recipients}, lap{from} {}

  void add(OfferId route, PrefixId prefix, SlotMask owed) {
    fresh_.push_back(std::uint64_t{std::to_underlying(route)} << 32 | prefix);
    owed_to_ |= owed;
    ++size_;
  }
  void end_gathering_slice(bool was_last);
  // Sorts about `rows` more, and returns how many.
  std::size_t sort_slice(std::size_t rows);

  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] SlotMask owed_to() const { return owed_to_; }
  [[nodiscard]] std::span<const PrefixId> rows() const { return rows_; }

  const SlotMask recipients;
  PendingPages::Lap lap;
  bool covers_all = false;

 private:
  using Entries = std::vector<std::uint64_t>;  // the route, then the prefix

  Stage stage_ = Stage::gathering;
  Entries fresh_;
  std::vector<Entries> buckets_;  // by the route's upper bits
  std::size_t next_bucket_ = 0;
  std::vector<PrefixId> rows_;
  std::size_t size_ = 0;
  SlotMask owed_to_ = 0;
};

}  // namespace kestrel
