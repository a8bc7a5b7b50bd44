#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <span>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "core/base/address.hpp"
#include "core/table/hold.hpp"
#include "core/table/ids.hpp"
#include "core/table/waiting.hpp"

namespace kestrel {

using RowIndex = std::uint8_t;
using Column = std::uint16_t;
inline constexpr RowIndex no_row = 0xff;
inline constexpr unsigned column_bits = 13;
inline constexpr Column no_column = (1U << column_bits) - 1;

// What a page's places are.
enum class PageUse : std::uint8_t {
  entries,  // a catalog's, which have rows only where they are spilled
  loose,    // prefixes
  bundles,  // a catalog's
  annex,    // twins
};

struct RowRef {
  PageId page = 0;
  RowIndex row = no_row;
};

// Where a bank's recipients stand on a row's prefixes.
struct Delivery {
  SlotMask advertised = 0;  // they hold a route from us
  SlotMask dirty = 0;       // what they hold, or lack, is out of date

  [[nodiscard]] SlotMask stale() const { return advertised & dirty; }
};

// All that the router knows about 64 prefixes. Prefixes whose state is the same in every way share
// a row, which holds each neighbor's offer, the installed one, and who has been told. So a group of
// prefixes that travels together is stored, decided and sent once. A row splits when part of it
// changes, and tidy() merges rows that have become equal. A prefix without state has no row.
//
// Only neighbors that offer something in this page have a column in it. What is offered under a
// catalog's name is stored in the catalog, whose output has pages of its own: see bundles.hpp. So
// most pages of entries stay blank. They are all zeros and never written, and cost no memory.
class RoutePage {
 public:
  [[nodiscard]] RowIndex row_count() const { return rows_; }
  [[nodiscard]] RowIndex row_at(unsigned place) const { return flipped(row_at_[place]); }
  // With no_row, the places that have none.
  [[nodiscard]] PrefixMask members(RowIndex row) const;
  // A bit for each row that has some of them.
  [[nodiscard]] std::uint64_t rows_at(PrefixMask places) const {
    if (rows_ == 0) return 0;
    if (~places == 0) return bit_run(0, rows_);
    std::uint64_t rows = 0;
    for (places &= ~members(no_row); places != 0;) {
      const RowIndex row = row_at(lowest_bit(places));
      rows |= bit(row);
      places &= rows_ > page_size / 4 ? places - 1 : ~members(row);
    }
    return rows;
  }
  // Gives `part`, which lies within one row or has no row, a row of its own with the same state.
  RowIndex split(PrefixMask part);

  // These two are here, as whoever changes a row has this line in the cache. The family is that of
  // the prefixes, while there are rows.
  [[nodiscard]] Family family() const { return family_; }
  void set_family(Family family) { family_ = family; }
  [[nodiscard]] bool is_untidy() const { return is_untidy_; }
  void set_untidy(bool is_untidy) { is_untidy_ = is_untidy; }
  [[nodiscard]] PageUse use() const { return use_; }
  void set_use(PageUse use) {
    if (use != use_) use_ = use;
  }
  [[nodiscard]] bool has_ids() const { return use_ <= PageUse::loose; }
  // As most pages of entries are. One of bundles also stands for its catalog's offers.
  [[nodiscard]] bool is_blank() const { return rows_ == 0 && !holds_bundles(); }
  [[nodiscard]] bool holds_bundles() const { return use_ == PageUse::bundles; }

  [[nodiscard]] std::size_t bytes_in_a_row() const { return stride() * sizeof(std::uint32_t); }
  [[nodiscard]] std::size_t bytes_in_cells() const {
    return (column_capacity_ + row_capacity_ * stride()) * sizeof(std::uint32_t);
  }

  [[nodiscard]] Column column_count() const { return columns_; }
  [[nodiscard]] Slot source_of(Column column) const { return static_cast<Slot>(cells_[column]); }
  [[nodiscard]] Column column_of(Slot source) const {
    const std::span sources{cells_.get(), columns_};
    const auto found = std::ranges::find(sources, source);
    return found == sources.end() ? no_column : static_cast<Column>(found - sources.begin());
  }
  // Quicker if the guess is right.
  [[nodiscard]] Column column_of(Slot source, Column guess) const {
    return guess < columns_ && source_of(guess) == source ? guess : column_of(source);
  }
  Column add_column(Slot source);
  Column column_for(Slot source) {
    const Column column = column_of(source);
    return column == no_column ? add_column(source) : column;
  }

  [[nodiscard]] OfferId offer(RowIndex row, Column column) const {
    return column == no_column ? OfferId::none : OfferId{cells(row)[first_offer() + column]};
  }
  // Their ids, by column.
  [[nodiscard]] std::span<const std::uint32_t> offers(RowIndex row) const {
    return {cells(row) + first_offer(), columns_};
  }
  void set_offer(RowIndex row, Column column, OfferId offer) {
    cells(row)[first_offer() + column] = static_cast<std::uint32_t>(offer);
  }

  [[nodiscard]] Column best_column(RowIndex row) const { return get(row, best_field); }
  void set_best_column(RowIndex row, Column best) { set(row, best_field, best); }
  [[nodiscard]] OfferId installed(RowIndex row) const { return offer(row, best_column(row)); }

  // Whether a hold or the kernel keeps back the row's announcements.
  [[nodiscard]] bool is_held(RowIndex row) const {
    return get(row, hold_cause_field | standing_field) != 0;
  }
  [[nodiscard]] Hold hold(RowIndex row) const { return Hold::unpack(get(row, hold_field)); }
  void set_hold(RowIndex row, Hold hold) { set(row, hold_field, hold.packed()); }
  [[nodiscard]] Standing standing(RowIndex row) const {
    return static_cast<Standing>(get(row, standing_field));
  }
  void set_standing(RowIndex row, Standing standing) {
    set(row, standing_field, static_cast<unsigned>(standing));
  }
  // Output's number for what the stale holders have. Zero if there are none.
  [[nodiscard]] std::uint32_t stale_routes(RowIndex row) const { return cells(row)[1]; }
  void set_stale_routes(RowIndex row, std::uint32_t number) { cells(row)[1] = number; }
  [[nodiscard]] bool has_stale_holders(RowIndex row) const {
    SlotMask stale = 0;
    for (Bank bank = 0; bank < banks_; ++bank) stale |= delivery(row, bank).stale();
    return stale != 0;
  }

  [[nodiscard]] Delivery delivery(RowIndex row, Bank bank) const {
    Delivery delivery;
    if (bank < banks_) {
      std::memcpy(static_cast<void*>(&delivery), delivery_cells(row, bank), sizeof(delivery));
    }
    return delivery;
  }
  void set_delivery(RowIndex row, Bank bank, Delivery delivery) {
    if (bank >= banks_) reshape(row_capacity_, column_capacity_, bank + 1);
    std::memcpy(delivery_cells(row, bank), &delivery, sizeof(delivery));
    set_dirty(row, delivery.dirty != 0 || (banks_ > 1 && has_dirty_bits(row)));
  }
  // A bit for each row on which some recipient is out of date.
  [[nodiscard]] std::uint64_t dirty_rows() const { return dirty_rows_; }

  // Merges equal rows, and drops rows and columns without state. It renumbers both. Returns whether
  // output is still pending, so that another call may find more to do. Unless it `trims`,
  // the page may keep room for as many rows again.
  bool tidy(bool trims);
  void drop_last_row();
  [[nodiscard]] bool is_blank(RowIndex row) const;
  [[nodiscard]] bool are_equal(RowIndex one, RowIndex other) const {
    return std::equal(cells(one), cells(one) + stride(), cells(other));
  }
  // Some recipient is out of date.
  [[nodiscard]] bool is_dirty(RowIndex row) const { return (dirty_rows_ & bit(row)) != 0; }
  [[nodiscard]] bool has_pending_output(RowIndex row) const {
    return is_dirty(row) || get(row, ~best_field) != 0;
  }

  // A row's output state is all but its offers and the choice among them.
  void copy_output(RowIndex row, const RoutePage& from, RowIndex its_row);
  void clear_output(RowIndex row) {
    *cells(row) &= best_field;
    std::fill_n(cells(row) + 1, first_offer() - 1, 0);
    set_dirty(row, false);
  }

  void prefetch_row(RowIndex row) const {
    if (row != no_row) prefetch_cells(cells(row), stride(), 64);
  }
  void prefetch_rows() const {
    if (rows_ > 0) prefetch_cells(cells_.get(), column_capacity_ + rows_ * stride(), 512);
  }
  void prefetch_rows(std::uint64_t rows) const {
    for (const unsigned row : SetBits{rows}) prefetch_cells(cells(row), stride(), 64);
  }
  void prefetch_columns() const {
    if (columns_ > 0) prefetch_cells(cells_.get(), columns_, 64);
  }

 private:
  // The parts of the first cell of a row's head.
  static constexpr std::uint32_t best_field = no_column;
  static constexpr std::uint32_t hold_field = ((1U << Hold::bits) - 1) << column_bits;
  static constexpr std::uint32_t hold_cause_field = hold_field & hold_field << Hold::cause_shift;
  static constexpr std::uint32_t standing_field = ~(best_field | hold_field);
  static constexpr std::size_t cells_in_a_head = 2;
  static constexpr std::size_t cells_per_bank = sizeof(Delivery) / sizeof(std::uint32_t);

  // So that zero stands for no_row.
  static constexpr RowIndex flipped(RowIndex row) { return row ^ no_row; }

  // The cells are each column's source, and then the rows: a head, deliveries, and offers.
  [[nodiscard]] std::size_t first_offer() const {
    return cells_in_a_head + cells_per_bank * banks_;
  }
  [[nodiscard]] std::size_t stride() const { return first_offer() + column_capacity_; }
  [[nodiscard]] std::uint32_t* cells(RowIndex row) const {
    return &cells_[column_capacity_ + row * stride()];
  }
  [[nodiscard]] std::uint32_t* delivery_cells(RowIndex row, Bank bank) const {
    return cells(row) + cells_in_a_head + cells_per_bank * bank;
  }
  [[nodiscard]] std::uint32_t get(RowIndex row, std::uint32_t field) const {
    return (*cells(row) & field) >> lowest_bit(field);
  }
  void set(RowIndex row, std::uint32_t field, std::uint32_t value) {
    *cells(row) = (*cells(row) & ~field) | value << lowest_bit(field);
  }

  [[nodiscard]] bool has_dirty_bits(RowIndex row) const;
  void set_dirty(RowIndex row, bool is_dirty) {
    dirty_rows_ = (dirty_rows_ & ~bit(row)) | std::uint64_t{is_dirty} << row;
  }

  static void prefetch_cells(const std::uint32_t* first, std::size_t count, std::size_t most) {
    prefetch_bytes(first, std::min(count, most) * sizeof(*first));
  }
  void reshape(unsigned row_capacity, unsigned column_capacity, unsigned banks);
  void merge_equal_rows();
  void drop_empty_columns();
  void clear();

  std::unique_ptr<std::uint32_t[]> cells_;
  std::uint64_t dirty_rows_ = 0;
  Column columns_ = 0;
  Column column_capacity_ = 0;
  RowIndex rows_ = 0;
  RowIndex row_capacity_ = 0;
  std::uint8_t banks_ = 0;
  Family family_ : 1 = Family::ipv4;
  bool is_untidy_ : 1 = false;
  PageUse use_ : 2 = PageUse::entries;
  std::array<RowIndex, page_size> row_at_{};  // flipped
};

inline PrefixMask RoutePage::members(RowIndex row) const {
  PrefixMask mask = 0;
#ifdef __SSE2__
  // NOLINTBEGIN(portability-simd-intrinsics): the portable form follows
  const __m128i wanted = _mm_set1_epi8(static_cast<char>(flipped(row)));
#pragma GCC unroll 4
  for (unsigned place = 0; place < page_size; place += sizeof(__m128i)) {
    const __m128i rows = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&row_at_[place]));
    mask |= static_cast<PrefixMask>(_mm_movemask_epi8(_mm_cmpeq_epi8(rows, wanted))) << place;
  }
  // NOLINTEND(portability-simd-intrinsics)
#else
  for (unsigned place = 0; place < page_size; ++place) {
    mask |= PrefixMask{row_at(place) == row} << place;
  }
#endif
  return mask;
}

}  // namespace kestrel
