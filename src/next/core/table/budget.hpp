#pragma once

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "core/table/ids.hpp"

namespace kestrel {

// How much the table may still grow, and who has made it grow. A source is asked for its share
// before its input is stored, so only input can fail, and its sender is the culprit.
class Budget {
 public:
  // For the driver, which knows how much memory is left.
  void allow_growth(std::size_t bytes, bool is_short) {
    left_ = static_cast<std::ptrdiff_t>(std::min<std::size_t>(bytes, PTRDIFF_MAX));
    is_short_ = is_short;
    for (Account& account : accounts_) account.excess = 0;
  }
  // Unused things should then be freed at once.
  [[nodiscard]] bool is_short() const { return is_short_; }
  // The same for lists that only make output quicker.
  void allow_scratch(std::size_t bytes) { scratch_bytes_ = bytes; }
  [[nodiscard]] std::size_t scratch_bytes() const { return scratch_bytes_; }

  // Whether more of the source's routes may be stored. If not, its session must end.
  bool admit(Slot source) {
    if (source == local_slot || account(source).excess <= most_excess) return true;
    refuse(source);
    return false;
  }
  void refuse(Slot source) {
    if (std::ranges::count(refused_, source) == 0) refused_.push_back(source);
  }
  std::vector<Slot> take_refused() { return std::exchange(refused_, {}); }

  void charge_for_offers(Slot source, std::size_t bytes) {
    left_ -= static_cast<std::ptrdiff_t>(bytes);
    if (left_ < 0) account(source).excess += bytes;
  }
  // A row that splits copies every source's offer, so this can be far more than the above.
  void charge_for_rows(Slot source, std::size_t bytes) {
    account(source).rows += bytes;
    charge_for_offers(source, bytes);
  }
  [[nodiscard]] std::uint64_t growth_by(Slot source) const {
    return source < accounts_.size() ? accounts_[source].rows : 0;
  }

 private:
  // Past the allowance, so that one who merely comes next is not refused for it.
  static constexpr std::size_t most_excess = 256 << 10;

  struct Account {
    std::uint64_t rows = 0;  // bytes ever added
    std::size_t excess = 0;  // since the allowance ran out
  };

  Account& account(Slot source) {
    if (source >= accounts_.size()) accounts_.resize(source + 1);
    return accounts_[source];
  }

  std::ptrdiff_t left_ = PTRDIFF_MAX;
  std::size_t scratch_bytes_ = SIZE_MAX;
  bool is_short_ = false;
  std::vector<Account> accounts_;  // by slot
  std::vector<Slot> refused_;
};

}  // namespace kestrel
