#pragma once

#include "core/output/worklist.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Orders a worklist so that a route's rows lie together. The table may change between the steps,
// which costs at most a few messages.
class RowSort {
 public:
  // The rows keep their old order until the last step.
  RowSort(Table& table, Worklist& rows);
  RowSort(const RowSort&) = delete;
  RowSort& operator=(const RowSort&) = delete;
  RowSort(RowSort&&) = delete;
  RowSort& operator=(RowSort&&) = delete;
  ~RowSort() { table_.budget.remove_worklist(bytes_); }

  // Each takes a millisecond or two. Returns false after the last.
  bool take_step();
  // In the way that suits the list's length and the memory.
  static void sort_at_once(Table& table, Worklist& rows);

 private:
  Table& table_;
  Worklist& rows_;
  const unsigned row_bits_;
  const unsigned page_bits_;
  const std::size_t bytes_;
  std::vector<std::uint64_t> keys_;
  std::vector<std::uint64_t> sorted_;
  std::uint64_t bits_in_use_ = 0;
  unsigned shift_ = row_bits_;  // of the next digit
};

}  // namespace kestrel
