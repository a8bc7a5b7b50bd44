#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/base/bits.hpp"

namespace kestrel {

using RowId = std::uint32_t;

// It stands for prefixes that have no state, and is always blank.
inline constexpr RowId no_row = 0;

// A bit for each row. Every long job over the table is such a set of the rows that it has yet to
// visit. A row that splits passes its bits on, so no job can miss a prefix.
class RowSet {
 public:
  [[nodiscard]] bool empty() const { return used_words_ == 0; }
  [[nodiscard, gnu::always_inline]] bool has(RowId row) const {
    return (word(row / 64) & bit(row % 64)) != 0;
  }
  [[nodiscard, gnu::always_inline]] std::uint64_t word(std::size_t index) const {
    return index < words_.size() ? words_[index] : 0;
  }

  // Whether some row is in both sets, and not in the third.
  [[nodiscard]] bool meets(const RowSet& other, const RowSet& except) const {
    for (std::size_t group = 0; !empty() && group < summary_.size(); ++group) {
      for (const unsigned at : SetBits{summary_[group]}) {
        const std::size_t index = group * 64 + at;
        if ((words_[index] & other.word(index) & ~except.word(index)) != 0) return true;
      }
    }
    return false;
  }

  // It must not be empty.
  [[nodiscard]] RowId first() const {
    const auto group =
        std::ranges::find_if(summary_, [](std::uint64_t words) { return words != 0; });
    const std::size_t index = (group - summary_.begin()) * 64 + lowest_bit(*group);
    return static_cast<RowId>(index * 64 + lowest_bit(words_[index]));
  }

  [[gnu::always_inline]] void add(RowId row) { add_word(row / 64, bit(row % 64)); }
  // `rows` must not be zero.
  [[gnu::always_inline]] void add_word(std::size_t index, std::uint64_t rows) {
    if (index >= words_.size()) [[unlikely]]
      grow_to(index);
    used_words_ += words_[index] == 0 ? 1 : 0;
    words_[index] |= rows;
    summary_[index / 64] |= bit(index % 64);
  }
  void add_all_below(RowId end) {
    for (RowId first = 0; first < end; first += 64)
      add_word(first / 64, bit_run(0, std::min(end - first, 64U)));
    remove(no_row);
  }
  // Returns whether it was there.
  [[gnu::always_inline]] bool remove(RowId row) {
    if (!has(row)) return false;
    words_[row / 64] &= ~bit(row % 64);
    if (words_[row / 64] == 0) forget_word(row / 64);
    return true;
  }
  void copy(RowId from, RowId to) {
    if (has(from)) add(to);
  }

  // Calls `visit(index, rows)` for each word that has any. Rows that it adds may be left out.
  template <typename Visit>
  void for_each_word(const Visit& visit) const {
    for (std::size_t group = 0; group < summary_.size(); ++group) {
      for (const unsigned at : SetBits{summary_[group]})
        visit(group * 64 + at, words_[group * 64 + at]);
    }
  }
  template <typename Visit>
  void for_each(const Visit& visit) const {
    for_each_word([&](std::size_t index, std::uint64_t rows) {
      for (const unsigned at : SetBits{rows}) visit(static_cast<RowId>(index * 64 + at));
    });
  }

  // Visits the rows from `first` on and then those before it, until `visit(row)` is false.
  template <typename Visit>
  void go_round(RowId first, const Visit& visit) const {
    bool goes_on = true;
    const auto visit_between = [&](RowId from, RowId end) {
      for_each_word([&](std::size_t index, std::uint64_t rows) {
        for (const unsigned at : SetBits{goes_on && index >= from / 64 ? rows : 0}) {
          const auto row = static_cast<RowId>(index * 64 + at);
          if (goes_on && row >= from && row < end) goes_on = visit(row);
        }
      });
    };
    visit_between(first, ~RowId{0});
    if (goes_on && first != 0) visit_between(0, first);
  }

  // Moves about `most` rows to `out`. It goes on where it last stopped, so no row waits for more
  // than a lap, however many are added meanwhile.
  void take(std::size_t most, std::vector<RowId>& out) {
    out.clear();
    while (!empty() && out.size() < most) {
      if (next_word_ >= words_.size()) next_word_ = 0;
      const std::uint64_t ahead = summary_[next_word_ / 64] >> next_word_ % 64;
      if (ahead == 0) {
        next_word_ = (next_word_ / 64 + 1) * 64;
        continue;
      }
      const std::size_t index = next_word_ + lowest_bit(ahead);
      for (const unsigned at : SetBits{std::exchange(words_[index], 0)})
        out.push_back(static_cast<RowId>(index * 64 + at));
      forget_word(index);
      next_word_ = index + 1;
    }
    if (empty()) next_word_ = 0;
  }

 private:
  [[gnu::noinline]] void grow_to(std::size_t index) {
    summary_.resize(index / 64 + 1);
    words_.resize(summary_.size() * 64);
  }
  void forget_word(std::size_t index) {
    summary_[index / 64] &= ~bit(index % 64);
    --used_words_;
  }

  std::vector<std::uint64_t> words_;
  std::vector<std::uint64_t> summary_;  // the words that are not zero
  std::size_t used_words_ = 0;
  std::size_t next_word_ = 0;
};

}  // namespace kestrel
