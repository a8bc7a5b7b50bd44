#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "core/base/prefetch.hpp"
#include "core/table/ids.hpp"
#include "core/table/row_set.hpp"

namespace kestrel {

// The way from one page's prefixes to their rows. It stores a row's id once for each run of
// prefixes that have it, and finds a run by its rank. All zeros lists no prefix.
class PageRows {
 public:
  PageRows() = default;
  PageRows(const PageRows&) = delete;
  PageRows& operator=(const PageRows&) = delete;
  PageRows(PageRows&&) = delete;
  PageRows& operator=(PageRows&&) = delete;
  ~PageRows() { resize(0); }

  [[nodiscard]] PrefixMask listed() const { return listed_; }
  // A row may come several times.
  [[nodiscard]] std::span<const RowId> runs() const { return {data(), count_bits(starts_)}; }
  void prefetch() const { prefetch_line(data()); }

  // The row of the lowest of these, which must be listed.
  [[nodiscard]] RowId row_of(PrefixMask prefixes) const {
    return data()[count_bits(starts_ & (prefixes ^ (prefixes - 1))) - 1];
  }
  // Those of them that are in the same run as the lowest.
  [[nodiscard]] PrefixMask first_run(PrefixMask prefixes) const {
    const PrefixMask later = starts_ & ~(prefixes ^ (prefixes - 1));
    return prefixes & ((later & -later) - 1);
  }
  [[nodiscard]] PrefixMask members(RowId row) const {
    PrefixMask found = 0;
    const RowId* run = data();
    for (PrefixMask starts = starts_; starts != 0; ++run) {
      const PrefixMask start = starts & -starts;
      starts ^= start;
      if (*run == row) found |= (starts & -starts) - start;
    }
    return found & listed_;
  }

  // With no_row, they cease to be listed.
  void set(PrefixMask prefixes, RowId row) {
    std::array<RowId, page_size> runs;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    unsigned count = 0;
    PrefixMask starts = 0;
    const PrefixMask listed = row == no_row ? listed_ & ~prefixes : listed_ | prefixes;
    // A run can only begin where an old one does, or at an edge of the change.
    const RowId* next_old = data();
    RowId old = no_row;
    for (PrefixMask edges = starts_ | (prefixes ^ prefixes << 1); edges != 0;) {
      const PrefixMask edge = edges & -edges;
      edges ^= edge;
      if ((starts_ & edge) != 0) old = *next_old++;
      const PrefixMask stretch = ((edges & -edges) - edge) & listed;
      const RowId its = (prefixes & edge) != 0 ? row : old;
      if (stretch == 0 || (count > 0 && runs[count - 1] == its)) continue;
      starts |= stretch & -stretch;
      runs[count++] = its;
    }
    resize(count);
    listed_ = listed;
    starts_ = starts;
    std::copy_n(runs.begin(), count, is_far() ? far() : near_.data());
  }

 private:
  static constexpr unsigned room_for(unsigned runs) { return (runs + 1) / 4 * 4 + 2; }

  [[nodiscard]] bool is_far() const {
    const PrefixMask after_first = starts_ & (starts_ - 1);
    return (after_first & (after_first - 1)) != 0;
  }
  [[nodiscard]] RowId* far() const { return std::bit_cast<RowId*>(near_); }
  [[nodiscard]] const RowId* data() const { return is_far() ? far() : near_.data(); }
  // It keeps none of the runs.
  void resize(unsigned runs) {
    if (room_for(runs) == room_for(count_bits(starts_))) return;
    RowId* const room = runs > near_.size() ? new RowId[room_for(runs)] : nullptr;
    if (is_far()) delete[] far();
    near_ = std::bit_cast<decltype(near_)>(room);
  }

  PrefixMask listed_ = 0;
  PrefixMask starts_ = 0;
  std::array<RowId, 2> near_{};  // or, with more runs, a pointer to them
};

}  // namespace kestrel
