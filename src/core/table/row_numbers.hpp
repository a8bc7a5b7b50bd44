#pragma once

#include <bit>

#include "core/table/row_set.hpp"

namespace kestrel {

// A small number for each row, which is zero at first. It takes only as many bits as the largest.
class RowNumbers {
 public:
  [[nodiscard]] unsigned of(RowId row) const {
    unsigned number = 0;
    for (unsigned at = 0; at < digits_.size(); ++at) number |= digits_[at].has(row) ? 1U << at : 0;
    return number;
  }
  void set(RowId row, unsigned number) {
    digits_.resize(std::max<std::size_t>(digits_.size(), std::bit_width(number)));
    for (RowSet& digit : digits_) {
      number % 2 != 0 ? digit.add(row) : static_cast<void>(digit.remove(row));
      number /= 2;
    }
  }

 private:
  std::vector<RowSet> digits_;  // binary, from the lowest
};

}  // namespace kestrel
