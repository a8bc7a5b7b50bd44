#include "core/output/row_sort.hpp"

#include <boost/container/static_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <deque>
#include <numeric>

namespace kestrel {
namespace {

constexpr std::size_t keys_in_a_step = 1 << 16;
constexpr std::size_t fewest_for_digits = 256;  // which take a third of the time of comparing
constexpr unsigned digit_bits = 10;

unsigned row_bits_of(const Table& table) { return std::bit_width(table.rows.end()); }

unsigned page_bits_of(const Table& table) {
  return std::min<unsigned>(std::bit_width(table.page_count()),
                            64 - offer_number_bits - row_bits_of(table));
}

// Within a route, the order of the prefixes' ids is the one that a Kestrel reads fastest.
inline std::uint64_t sort_key(const Table& table, RowId row, unsigned page_bits) {
  const Row& routes = table.rows[row];
  PrefixGroup room;
  const PageId page = routes.is_class()
                          ? table.rows.members(row, room).front().page
                          : page_of(table.rows.known_place(row).value_or(routes.first()));
  if (routes.installed == OfferId::none) return page & bit_run(0, page_bits);
  return std::uint64_t{number_of(routes.installed)} << page_bits | (page & bit_run(0, page_bits));
}

// Each ends with its row.
void add_sort_keys(const Table& table, const Worklist& rows, std::size_t end, unsigned row_bits,
                   unsigned page_bits, auto& keys) {
  constexpr std::size_t lead = 24;
  const auto row_at = [&](std::size_t at) { return rows[std::min(at, rows.size() - 1)]; };
  effort::spend(end - keys.size());
  for (std::size_t at = keys.size(); at < end; ++at) {
    table.rows.prefetch(row_at(at + lead));
    table.rows.prefetch_home(row_at(at + lead));
    table.rows.prefetch_class(table.rows[row_at(at + lead / 2)]);
    table.rows.prefetch_groups(table.rows[row_at(at + lead / 4)]);
    keys.push_back(sort_key(table, rows[at], page_bits) << row_bits | rows[at]);
  }
}

void put_in_order(const auto& keys, unsigned row_bits, Worklist& rows) {
  for (std::size_t at = 0; at < rows.size(); ++at) rows[at] = keys[at] & bit_run(0, row_bits);
}

void sort_by_comparing(const Table& table, Worklist& rows, auto keys) {
  add_sort_keys(table, rows, rows.size(), row_bits_of(table), page_bits_of(table), keys);
  effort::spend(2 * rows.size());
  boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  put_in_order(keys, row_bits_of(table), rows);
}

}  // namespace

RowSort::RowSort(Table& table, Worklist& rows)
    : table_{table},
      rows_{rows},
      row_bits_{row_bits_of(table)},
      page_bits_{page_bits_of(table)},
      bytes_{2 * sizeof(std::uint64_t) * rows.size()} {
  table.budget.add_worklist(bytes_);
  keys_.reserve(rows.size());
  sorted_.reserve(rows.size());
}

bool RowSort::take_step() {
  if (const std::size_t done = keys_.size(); done < rows_.size()) {
    add_sort_keys(table_, rows_, std::min(rows_.size(), done + keys_in_a_step), row_bits_,
                  page_bits_, keys_);
    bits_in_use_ = std::reduce(keys_.begin() + static_cast<std::ptrdiff_t>(done), keys_.end(),
                               bits_in_use_, std::bit_or{});
    sorted_.resize(keys_.size());  // its new pages take as long as the keys
    effort::spend(keys_.size() - done);
    return true;
  }
  effort::spend(keys_.size() / 2);
  if (std::cmp_greater_equal(shift_, std::bit_width(bits_in_use_))) {
    put_in_order(keys_, row_bits_, rows_);
    return false;
  }
  std::array<std::uint32_t, 1U << digit_bits> starts{};
  const auto digit = [shift = shift_](std::uint64_t key) {
    return (key >> shift) % (1U << digit_bits);
  };
  for (const std::uint64_t key : keys_) ++starts[digit(key)];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
  for (const std::uint64_t key : keys_) sorted_[starts[digit(key)]++] = key;
  keys_.swap(sorted_);
  shift_ += digit_bits;
  return true;
}

void RowSort::sort_at_once(Table& table, Worklist& rows) {
  if (rows.size() < fewest_for_digits) {
    sort_by_comparing(table, rows,
                      boost::container::static_vector<std::uint64_t, fewest_for_digits>{});
  } else if (rows.is_in_pieces()) {
    sort_by_comparing(table, rows, std::deque<std::uint64_t>{});
  } else {
    for (RowSort sort{table, rows}; sort.take_step();) {
    }
  }
}

}  // namespace kestrel
