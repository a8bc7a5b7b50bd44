#pragma once

#include <deque>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The hold on loss. Withdrawals alone clear a dead route from the mesh; only announcements of
// backups that are dead too set it exploring. So when a router loses its installed route, it
// announces nothing for that prefix until the withdrawals have had time to arrive.
//
// How long that takes is judged when the hold would end, not when it begins: it is the loss itself
// that makes the mesh busy. The figures behind each term are in journal/pacing.md.
class Pacer {
 public:
  void note_round_trip(Duration round_trip) { worst_round_trip_ = round_trip; }
  // So many bytes of withdrawals have arrived. Our other neighbors have as many to get through.
  void note_withdrawals(std::size_t bytes, Instant now);
  // A neighbor has taken back a row's route, whose replacement will be a message of its own.
  void note_lost_path(Instant now);
  // No hold is drawn out towards this.
  void note_next_deadline(Instant deadline) { next_deadline_ = deadline; }
  // How late the router got to run.
  void note_lag(Duration lag, Instant now);

  // A hold that is running is not restarted.
  void hold(Table& table, PageId id, RowIndex row, Instant now) {
    RoutePage& page = table.page(id);
    if (page.hold(row) != 0) return;
    if (holds_.empty() || holds_.back().since < now) begin_hold(now);
    Hold& current = holds_.back();
    page.set_hold(row, current.number);
    if (current.pages.empty() || current.pages.back() != id) current.pages.push_back(id);
  }

  // The row has come from another page, with its hold.
  void note_moved(const RoutePage& page, RowRef row) {
    if (page.hold(row.row) == 0) return;
    std::ranges::find(holds_, page.hold(row.row), &Hold::number)->pages.push_back(row.page);
  }

  // Some neighbor is owed a route that is held. Until then no hold is worth waking up for.
  void note_awaited() { awaited_ = holds_.size(); }

  // Calls `released(page, row)` for each row whose hold has ended.
  template <typename Released>
  void run(Table& table, Instant now, const Released& released) {
    for (; !holds_.empty() && end_of_first_hold(now) <= now; holds_.pop_front()) {
      if (awaited_ > 0) --awaited_;
      for_each_page(table, holds_.front().pages, [&](PageId id) {
        RoutePage& page = table.page(id);
        for (RowIndex row = 0; row < page.row_count(); ++row) {
          if (page.hold(row) != holds_.front().number) continue;
          page.set_hold(row, 0);
          released(id, row);
        }
      });
    }
  }
  // When a hold may next end.
  [[nodiscard]] Instant next_release(Instant now) const;
  [[nodiscard]] bool is_holding() const { return !holds_.empty(); }

 private:
  // The rows that lost their routes within one tick.
  struct Hold {
    Instant since;
    unsigned number = 0;
    std::vector<PageId> pages;
  };

  void begin_hold(Instant now);
  void add_losses(Duration work, Instant now);
  [[nodiscard]] Instant end_of_first_hold(Instant now) const;

  std::deque<Hold> holds_;
  std::size_t awaited_ = 0;  // so many of the first
  unsigned last_number_ = 0;
  Duration worst_round_trip_{};
  Instant withdrawals_passed_;
  Instant losses_passed_;  // as it would be on a busy host
  Instant flood_passed_;   // the same, when that was last further off than an ordinary hold
  Instant is_busy_until_;
  Instant next_deadline_ = never;
  Duration worst_lag_{};
  Instant worst_lag_until_;
  Instant next_probe_;
  unsigned prompt_probes_ = 0;
};

}  // namespace kestrel
