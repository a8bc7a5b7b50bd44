#pragma once

#include <vector>

#include "core/table/table.hpp"

namespace kestrel {

// Changes of policy that some rows have yet to follow. A row follows all of them in one step, when
// it is next decided. There are at most two generations: a further change joins the second.
template <typename Change>
class Generations : private RowFollower {
 public:
  explicit Generations(Table& table) : table_{table} { table.rows.add_follower(*this); }

  // Outdates every row, and returns the change to add to.
  Change& outdate_all() {
    if (all_.empty() || (all_.size() == 1 && all_.back().has_begun)) all_.emplace_back();
    table_.rows.add_all_to(all_.back().rows);
    table_.rows.add_all_to(table_.outdated);
    return all_.back().change;
  }

  [[nodiscard]] bool empty() const { return all_.empty(); }
  // Those of 64 rows that have any change to follow.
  [[nodiscard]] std::uint64_t word(std::size_t index) const {
    std::uint64_t rows = 0;
    for (const Generation& one : all_) rows |= one.rows.word(index);
    return rows;
  }
  template <typename Test>
  [[nodiscard]] bool any_of(const Test& test) const {
    return std::ranges::any_of(all_, test, &Generation::change);
  }
  template <typename Visit>
  void for_each(const Visit& visit) {
    for (Generation& one : all_) visit(one.change);
  }
  // Calls `follow(change)` for each that the row has yet to follow.
  template <typename Follow>
  void bring_up_to_date(RowId row, const Follow& follow) {
    std::uint64_t due = 0;
    for (unsigned at = 0; at < all_.size(); ++at)
      due |= std::uint64_t{all_[at].rows.remove(row)} << at;
    for (const unsigned at : SetBits{due}) {
      all_[at].has_begun = true;
      follow(all_[at].change);
    }
  }
  void drop_finished() {
    std::erase_if(all_, [](const Generation& one) { return one.rows.empty(); });
  }

 private:
  struct Generation {
    RowSet rows;
    Change change;
    bool has_begun = false;
  };

  void split(RowId from, RowId to) override {
    for (Generation& one : all_) one.rows.copy(from, to);
  }
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return std::ranges::all_of(
        all_, [=](const Generation& one) { return one.rows.has(row) == one.rows.has(into); });
  }
  void merged(RowId row, RowId /*into*/) override {
    for (Generation& one : all_) one.rows.remove(row);
  }

  Table& table_;
  std::vector<Generation> all_;
};

}  // namespace kestrel
