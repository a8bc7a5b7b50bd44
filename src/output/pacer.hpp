#pragma once

#include <deque>
#include <vector>

#include "base/time.hpp"
#include "decision/table_observer.hpp"
#include "table/table.hpp"

namespace kestrel {

// Hold on loss. Withdrawals alone clear a dead route from the mesh; only announcements of backups
// that are dead too set it exploring. So when a router loses its installed route, it announces
// nothing for that prefix until the withdrawals have had time to arrive.
//
// How long that takes is judged when the hold would end, not when it begins: it is the loss itself
// that makes the mesh busy.
//
// A router that is swamped, by heavy losses that go on while it runs late, has no time for both
// withdrawals and announcements. Promise 2 says which come first. It then holds replaced and new
// routes too, until the storm is over. No dead route may wait that long, so they begin with a
// withdrawal.
class Pacer {
 public:
  enum class Outcome : std::uint8_t { unchanged, held, flushed };

  void note_round_trip(Duration round_trip) { worst_round_trip_ = round_trip; }
  // How late the router got to run.
  void note_lag(Duration lag, Instant now);

  // Begins a hold if the change calls for one. One that is running is not restarted.
  Outcome pace(Table& table, const RouteChange& change, Instant now);

  // Calls `released(page, row)` for each row whose hold has ended.
  template <typename Released>
  void release_due(Table& table, Instant now, const Released& released) {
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
  }
  // When a hold may next end.
  [[nodiscard]] Instant next_release(Instant now) const;
  [[nodiscard]] bool is_holding() const { return !holds_.empty(); }

 private:
  struct Hold {
    Instant since;
    std::uint16_t number = 0;
    bool flushes = false;
    std::vector<PageId> pages;
  };

  [[nodiscard]] Duration recent_lag(Instant now) const;
  [[nodiscard]] Duration hold_time(Instant now) const;
  [[nodiscard]] bool is_swamped(Instant now) const;
  [[nodiscard]] Instant end_of_first_hold(Instant now) const;
  void note_loss(Instant now);

  std::deque<Hold> holds_;
  std::uint16_t last_number_ = 0;
  Duration worst_round_trip_{};
  Duration worst_lag_{};
  Instant worst_lag_until_;
  Instant next_probe_;
  unsigned prompt_probes_ = 0;
  unsigned losses_ = 0;
  Instant storm_began_;
  Instant last_heavy_loss_;
};

}  // namespace kestrel
