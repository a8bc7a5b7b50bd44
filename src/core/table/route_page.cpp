#include "core/table/route_page.hpp"

#include <cassert>
#include <functional>
#include <utility>

namespace kestrel {
namespace {

constexpr unsigned first_row_capacity = 3;
constexpr unsigned first_column_capacity = 2;
constexpr unsigned few_rows = 4;  // quicker to compare than to hash

constexpr unsigned grown(unsigned capacity, unsigned first) {
  return std::max(first, capacity + 1 + capacity / 4);
}

std::uint8_t short_hash(std::span<const std::uint32_t> cells) {
  std::uint32_t hash = 0;
  for (const std::uint32_t cell : cells) hash = hash * 33 + cell;
  return hash * 0x9e3779b1U >> 24;
}

}  // namespace

RowIndex RoutePage::split(PrefixMask part) {
  assert(rows_ < page_size);
  if (rows_ == row_capacity_) {
    // Nearly every twin comes to have a row of its own.
    const unsigned wanted =
        use_ == PageUse::annex ? 4 * row_capacity_ : grown(row_capacity_, first_row_capacity);
    reshape(std::clamp(wanted, first_row_capacity, page_size), column_capacity_, banks_);
  }
  const RowIndex origin = row_at(lowest_bit(part));
  const RowIndex row = rows_++;
  if (origin == no_row) {
    std::fill_n(cells(row), stride(), 0);
    set_best_column(row, no_column);
  } else {
    std::copy_n(cells(origin), stride(), cells(row));
    set_dirty(row, is_dirty(origin));
  }
  for (const unsigned place : SetBits{part}) row_at_[place] = flipped(row);
  return row;
}

Column RoutePage::add_column(Slot source) {
  if (columns_ == column_capacity_) {
    reshape(std::max<unsigned>(row_capacity_, first_row_capacity),
            grown(column_capacity_, first_column_capacity), banks_);
  }
  cells_[columns_] = source;
  return columns_++;
}

void RoutePage::reshape(unsigned row_capacity, unsigned column_capacity, unsigned banks) {
  RoutePage old;
  old.cells_ = std::move(cells_);
  old.column_capacity_ = std::exchange(column_capacity_, static_cast<Column>(column_capacity));
  old.banks_ = std::exchange(banks_, static_cast<std::uint8_t>(std::max(banks, 1U)));
  row_capacity_ = static_cast<RowIndex>(row_capacity);
  cells_ = std::make_unique<std::uint32_t[]>(column_capacity + row_capacity * stride());
  if (old.column_capacity_ == column_capacity_ && old.banks_ == banks_ && old.cells_) {
    std::copy_n(old.cells_.get(), column_capacity + rows_ * stride(), cells_.get());
    return;
  }
  std::copy_n(old.cells_.get(), columns_, cells_.get());
  for (RowIndex row = 0; row < rows_; ++row) {
    std::copy_n(old.cells(row), old.first_offer(), cells(row));
    std::copy_n(old.cells(row) + old.first_offer(), columns_, cells(row) + first_offer());
  }
}

bool RoutePage::tidy(bool trims) {
  merge_equal_rows();
  drop_empty_columns();
  if (rows_ == 0) {
    clear();
  } else if ((trims ? rows_ : rows_ * 2) < row_capacity_ && row_capacity_ > first_row_capacity) {
    reshape(rows_, columns_, banks_);
  }
  for (RowIndex row = 0; row < rows_; ++row) {
    if (has_pending_output(row)) return true;
  }
  return false;
}

void RoutePage::clear() {
  const RoutePage old = std::exchange(*this, {});
  is_untidy_ = old.is_untidy_;
  use_ = old.use_;
}

void RoutePage::drop_last_row() {
  std::ranges::replace(row_at_, flipped(--rows_), flipped(no_row));
  set_dirty(rows_, false);
  if (rows_ == 0) clear();
}

void RoutePage::copy_output(RowIndex row, const RoutePage& from, RowIndex its_row) {
  if (from.banks_ > banks_) reshape(row_capacity_, column_capacity_, from.banks_);
  const Column best = best_column(row);
  clear_output(row);
  std::copy_n(from.cells(its_row), from.first_offer(), cells(row));
  set_best_column(row, best);
  set_dirty(row, from.is_dirty(its_row));
}

void RoutePage::merge_equal_rows() {
  std::array<RowIndex, page_size> renumbered{};
  std::array<RowIndex, 256> by_hash{};  // one more than the row
  const std::size_t row_bytes = stride() * sizeof(std::uint32_t);
  const std::uint64_t were_dirty = std::exchange(dirty_rows_, 0);
  RowIndex kept = 0;
  for (RowIndex row = 0; row < rows_; ++row) {
    renumbered[row] = no_row;
    if (is_blank(row)) continue;
    auto at = rows_ <= few_rows ? std::uint8_t{0} : short_hash({cells(row), stride()});
    while (by_hash[at] != 0 && std::memcmp(cells(by_hash[at] - 1), cells(row), row_bytes) != 0)
      ++at;
    if (by_hash[at] == 0) {
      if (kept != row) std::memcpy(cells(kept), cells(row), row_bytes);
      set_dirty(kept, (were_dirty & bit(row)) != 0);
      by_hash[at] = ++kept;
    }
    renumbered[row] = by_hash[at] - 1;
  }
  if (std::exchange(rows_, kept) == kept) return;
  for (RowIndex& row : row_at_) {
    if (flipped(row) != no_row) row = flipped(renumbered[flipped(row)]);
  }
}

void RoutePage::drop_empty_columns() {
  for (Column column = columns_; column-- > 0;) {
    RowIndex user = 0;
    while (user < rows_ && offer(user, column) == OfferId::none) ++user;
    if (user < rows_) continue;
    const Column last = --columns_;
    cells_[column] = cells_[last];
    for (RowIndex row = 0; row < rows_; ++row) {
      set_offer(row, column, offer(row, last));
      set_offer(row, last, OfferId::none);
      if (best_column(row) == last) set_best_column(row, column);
    }
  }
}

bool RoutePage::is_blank(RowIndex row) const {
  return *cells(row) == no_column &&
         std::all_of(cells(row) + 1, cells(row) + stride(), std::logical_not{});
}

bool RoutePage::has_dirty_bits(RowIndex row) const {
  SlotMask dirty = 0;
  for (Bank bank = 0; bank < banks_; ++bank) dirty |= delivery(row, bank).dirty;
  return dirty != 0;
}

}  // namespace kestrel
