#pragma once

#include <vector>

#include "core/table/budget.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// Rows in the order in which they are sent. They lie in one block, or else in pieces that fit into
// the gaps of the heap.
class Worklist {
 public:
  explicit Worklist(bool is_in_pieces) : bits_{is_in_pieces ? bits_in_a_piece : 32} {}

  [[nodiscard]] bool is_in_pieces() const { return bits_ == bits_in_a_piece; }
  [[nodiscard]] std::size_t size() const { return size_; }
  RowId& operator[](std::size_t at) { return pieces_[at >> bits_][at & (bit(bits_) - 1)]; }
  RowId operator[](std::size_t at) const { return pieces_[at >> bits_][at & (bit(bits_) - 1)]; }

  void push_back(RowId row) {
    if (size_++ >> bits_ == pieces_.size())
      pieces_.emplace_back().reserve(is_in_pieces() ? bit(bits_) : 0);
    pieces_.back().push_back(row);
  }
  void shrink_to_fit() {
    if (size_ != 0) pieces_.back().shrink_to_fit();
  }

 private:
  static constexpr unsigned bits_in_a_piece =
      std::countr_zero(Budget::bytes_in_a_piece / sizeof(RowId));

  std::vector<std::vector<RowId>> pieces_;
  std::size_t size_ = 0;
  unsigned bits_;
};

// Some consecutive rows of a worklist.
class Stretch {
 public:
  Stretch(const Worklist& rows, std::size_t first, std::size_t end)
      : rows_{&rows}, first_{first}, size_{end - first} {}

  [[nodiscard]] std::size_t size() const { return size_; }
  RowId operator[](std::size_t at) const { return (*rows_)[first_ + at]; }

 private:
  const Worklist* rows_;
  std::size_t first_;
  std::size_t size_;
};

}  // namespace kestrel
