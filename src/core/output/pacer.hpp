#pragma once

#include <deque>
#include <ranges>
#include <vector>

#include "core/base/time.hpp"
#include "core/decision/table_observer.hpp"
#include "core/output/storm.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Hold on loss. Withdrawals alone clear a dead route from the mesh; only announcements of backups
// that are dead too set it exploring. So when a router loses its installed route, it announces
// nothing for that prefix until the withdrawals have had time to arrive.
//
// How long that takes is judged when the hold would end, not when it begins: it is the loss itself
// that makes the mesh busy.
//
// A router that a storm swamps has no time for both withdrawals and announcements, and promise 2
// says which come first. It holds replaced and new routes too, and its holds last until the storm
// is over. No dead route may wait that long, so it soon begins to flush: to withdraw what it holds.
class Pacer {
 public:
  void note_round_trip(Duration round_trip) { worst_round_trip_ = round_trip; }
  void note_table_size(std::size_t routes, Instant now) { storm_.note_table_size(routes, now); }
  // How late the router got to run.
  void note_lag(Duration lag, Instant now);

  // Begins a hold if the change calls for one, and says whether it did. One that is running is not
  // restarted.
  bool pace(Table& table, const RouteChange& change, Instant now);
  // Whether routes that will be lost at `loss` are to be withdrawn now.
  bool grant_head_start(Instant now, Instant loss) {
    return storm_.grant_head_start(now, recent_lag(now), loss);
  }
  [[nodiscard]] bool is_swamped() const { return storm_.is_swamping(); }
  [[nodiscard]] bool is_flushing() const { return is_flushing_; }

  // Calls `released(page, row)` for each row whose hold has ended.
  template <typename Released>
  void run(Table& table, Instant now, const Released& released) {
    storm_.update(now, recent_lag(now), hold_time(now));
    for (; !holds_.empty() && end_of_first_hold(now) <= now; holds_.pop_front()) {
      for_each_page(table, holds_.front().pages, [&](PageId id) {
        RoutePage& page = table.page(id);
        for (RowIndex row = 0; row < page.row_count(); ++row) {
          if (page.hold(row) != holds_.front().number) continue;
          page.set_hold(row, 0);
          released(id, row);
        }
      });
    }
    is_flushing_ = should_flush(now);
  }
  [[nodiscard]] auto held_pages() const {
    return holds_ | std::views::transform(&Hold::pages) | std::views::join;
  }
  // When a hold may next end.
  [[nodiscard]] Instant next_release(Instant now) const;
  [[nodiscard]] bool is_holding() const { return !holds_.empty(); }

 private:
  struct Hold {
    Instant since;
    std::uint16_t number = 0;
    bool ends_with_storm = false;
    std::vector<PageId> pages;
  };

  [[nodiscard]] Duration recent_lag(Instant now) const;
  [[nodiscard]] Duration hold_time(Instant now) const;
  [[nodiscard]] bool should_flush(Instant now) const;
  [[nodiscard]] Instant end_of_first_hold(Instant now) const;

  std::deque<Hold> holds_;
  std::uint16_t last_number_ = 0;
  Duration worst_round_trip_{};
  Duration worst_lag_{};
  Instant worst_lag_until_;
  Instant next_probe_;
  unsigned prompt_probes_ = 0;
  Storm storm_;
  bool is_flushing_ = false;
};

}  // namespace kestrel
