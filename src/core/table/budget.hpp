#pragma once

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "core/table/ids.hpp"

namespace kestrel {

// What makes output quicker, or spares it repeats. It can do with very little of each.
enum class Scratch : std::uint8_t { buffers, open_tiles, forms, sources, cohorts, rules };

// The memory that the table may still take. Near a limit, what a source takes is its *debt*, and
// the whole rule is that no debt may exceed what is left. So one greedy source is refused halfway,
// any number of them cannot take it all, and one that needs little still gets it.
class Budget {
 public:
  // For the driver, which measures memory. Debts shrink alike until they add up to no more than the
  // shortfall, so none outlasts a shortage, and nobody owes for memory that is free again.
  void settle(std::size_t left, std::size_t shortfall) {
    left_ = left;
    is_short_ = shortfall != 0;
    const std::size_t sum = owed();
    const double share = sum <= shortfall ? 1 : static_cast<double>(shortfall) / sum;
    for (std::size_t& debt : debts_) debt = static_cast<std::size_t>(debt * share);
    // Otherwise whoever merely comes next would pay for it.
    if (const auto largest = std::ranges::max_element(debts_);
        left == 0 && sum != 0 && *largest > tiny_debt())
      refuse(static_cast<Slot>(largest - debts_.begin()));
  }
  // Unused things should then be freed at once.
  [[nodiscard]] bool is_short() const { return is_short_; }
  // What may be taken at once, ahead of its need.
  [[nodiscard]] std::size_t spare() const { return is_short_ ? 0 : left_ / 4; }
  [[nodiscard]] std::size_t owed() const { return std::reduce(debts_.begin(), debts_.end()); }
  // What is left if all reserves are counted too. A debt that is tiny beside that is never refused.
  // Call before settle().
  void set_last_room(std::size_t bytes) { last_room_ = bytes; }
  // A recipient whose output needs more is then refused too.
  [[nodiscard]] bool is_exhausted() const { return last_room_ == 0; }

  // For all uses together. Each share is for all neighbors together.
  void allow_scratch(std::size_t bytes) { scratch_bytes_ = bytes; }
  [[nodiscard]] std::size_t share(Scratch use) const {
    return scratch_bytes_ / (use == Scratch::open_tiles || use == Scratch::forms ? 4 : 8);
  }
  // A worklist lasts as long as its slowest reader, so those in use are counted. They need no cap
  // like that of scratch, since they are made again, shorter, when routes want their room.
  void allow_worklists(std::size_t bytes, bool only_in_pieces = false) {
    for_worklists_ = bytes;
    splits_worklists_ = only_in_pieces;
  }
  static constexpr std::size_t bytes_in_a_piece = 2048;
  [[nodiscard]] bool splits_worklists() const { return splits_worklists_; }
  [[nodiscard]] bool are_worklists_too_long() const { return worklist_bytes_ / 2 > for_worklists_; }
  void add_worklist(std::size_t bytes) { worklist_bytes_ += bytes; }
  void remove_worklist(std::size_t bytes) { worklist_bytes_ -= bytes; }
  [[nodiscard]] std::size_t left_for_worklists() const {
    return std::max(for_worklists_, worklist_bytes_) - worklist_bytes_;
  }

  // False if the source is refused, and its session must end. Our own routes never are.
  bool take(Slot source, std::size_t bytes) {
    if (source != local_slot && bytes != 0) {
      if (source >= debts_.size()) debts_.resize(source + 1);
      if (debts_[source] + 2 * bytes > std::max(left_, tiny_debt())) [[unlikely]] {
        refuse(source);
        return false;
      }
      debts_[source] += bytes;
    }
    left_ -= std::min(left_, bytes);
    if (last_room_) *last_room_ -= std::min(*last_room_, bytes);
    return true;
  }
  void give_back(Slot source, std::size_t bytes = SIZE_MAX) {
    if (source < debts_.size()) debts_[source] -= std::min(debts_[source], bytes);
  }
  void refuse(Slot source) {
    if (source != local_slot && !has_refused(source)) refused_.push_back(source);
  }
  [[nodiscard]] bool has_refused() const { return !refused_.empty(); }
  [[nodiscard]] bool has_refused(Slot source) const {
    return std::ranges::count(refused_, source) != 0;
  }
  std::vector<Slot> take_refused() { return std::exchange(refused_, {}); }

 private:
  [[nodiscard]] std::size_t tiny_debt() const { return last_room_.value_or(0) / 64; }

  std::size_t left_ = SIZE_MAX;
  std::optional<std::size_t> last_room_;
  std::size_t scratch_bytes_ = SIZE_MAX;
  std::size_t for_worklists_ = SIZE_MAX;
  std::size_t worklist_bytes_ = 0;
  bool splits_worklists_ = false;
  bool is_short_ = false;
  std::vector<std::size_t> debts_;  // by slot
  std::vector<Slot> refused_;
};

}  // namespace kestrel
