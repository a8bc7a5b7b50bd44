#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Promise 2. A row whose lost route is still held by a neighbor carries the second by which that
// must end. Delivering the replacement clears it, so the table is searched only when output is
// still pending at the earliest such second.
class Deadlines {
 public:
  using Second = std::chrono::time_point<Clock, Seconds>;

  static Second for_loss(const Source& lost_from, Instant now) {
    const Instant lost_at = lost_from.is_usable() ? now : lost_from.last_heard;
    return std::chrono::floor<Seconds>(std::clamp(lost_at + lost_from.grace - time_to_withdraw,
                                                  now + least_wait, now + most_wait));
  }
  // A deadline that the row already has stays, if it is earlier.
  void set(RoutePage& page, RowIndex row, Second due, Instant now) {
    skip_pause(now);
    if (page.deadline(row) != 0 && read(page.deadline(row), now) <= due) return;
    page.set_deadline(row, stamp(due));
    next_ = std::min<Instant>(next_, due);
  }
  static bool has_passed(const RoutePage& page, RowIndex row) {
    return page.deadline(row) == passed;
  }
  void clear() {
    next_ = earliest_unseen_ = never;
    walk_ = {};
  }

  // Does a slice of the search if it is due, and calls `overdue(page, row, again)` for each row
  // found. Says when to call again.
  template <typename Overdue>
  Instant run(Table& table, Instant now, std::size_t rows_in_a_slice, const Overdue& overdue) {
    skip_pause(now);
    if (!walk_.has_started()) {
      if (now < next_) return next_;
      earliest_unseen_ = std::exchange(next_, never);
    }
    const Second next_second = std::chrono::floor<Seconds>(now) + Seconds{1};
    const auto search = [&](PageId id) {
      RoutePage& page = table.page(id);
      for (RowIndex row = 0; row < page.row_count(); ++row) {
        if (page.deadline(row) == 0) continue;
        const Second due = read(page.deadline(row), now);
        next_ = std::min<Instant>(next_, std::max(due, next_second));
        if (due > now) continue;
        const bool again = has_passed(page, row);
        page.set_deadline(row, passed);
        overdue(id, row, again);
      }
    };
    if (!walk_.advance(table, search, rows_in_a_slice)) return now;
    earliest_unseen_ = never;
    return next_;
  }

 private:
  static constexpr Duration time_to_withdraw = Milliseconds{1500};
  static constexpr Duration least_wait = Seconds{3};
  static constexpr Seconds most_wait{45};  // stamps repeat after a minute

  static constexpr unsigned passed = last_deadline;
  static constexpr unsigned stamps = last_deadline - 1;

  static constexpr Seconds oldest_readable = Seconds{stamps - 1} - most_wait;

  // An older stamp would read as one in the future. So after a long pause, which promise 2 does not
  // count, all deadlines move on by just enough to keep the earliest readable.
  void skip_pause(Instant now) {
    const Instant earliest = std::min(next_, earliest_unseen_);
    if (earliest >= now - oldest_readable) return;
    const Seconds pause = std::chrono::ceil<Seconds>(now - oldest_readable - earliest);
    skipped_ += pause;
    for (Instant* moment : {&next_, &earliest_unseen_}) {
      if (*moment != never) *moment += pause;
    }
  }
  [[nodiscard]] unsigned stamp(Second due) const {
    return 1 + (due - skipped_).time_since_epoch().count() % stamps;
  }
  [[nodiscard]] Second read(unsigned deadline, Instant now) const {
    if (deadline == passed) return {};
    const Second latest = std::chrono::floor<Seconds>(now + most_wait);
    return latest - Seconds{(stamp(latest) + stamps - deadline) % stamps};
  }

  Instant next_ = never;
  Instant earliest_unseen_ = never;  // by the search under way
  Seconds skipped_{};
  PageWalk walk_;
};

}  // namespace kestrel
