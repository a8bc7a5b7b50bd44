#include "core/output/pacer.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration shortest_hold = Milliseconds{100};
constexpr Duration longest_hold = Milliseconds{900};
constexpr int busy_hops = 8;  // a withdrawal may have to cross this many routers as late as we are
constexpr Duration ordinary_lag = Milliseconds{15};  // our own slices, which say nothing of others
constexpr Duration tick = Milliseconds{10};
constexpr Duration lag_memory = Seconds{3};
// The last holds of a repair should end once the mesh is quiet again. So a router that is holding
// wakes this often, and forgets its lag when it has been on time for a few turns in a row.
constexpr Duration probe_interval = Milliseconds{25};
constexpr unsigned prompt_probes_to_forget = 3;

constexpr Duration longest_hold_without_flushing = Milliseconds{1500};
constexpr Duration longest_hold_when_swamped = Seconds{5};

}  // namespace

void Pacer::note_lag(Duration lag, Instant now) {
  if (lag > ordinary_lag) {
    prompt_probes_ = 0;
    storm_.note_late_turn();
  }
  if (now >= next_probe_) {
    next_probe_ = now + probe_interval;
    if (lag <= ordinary_lag && ++prompt_probes_ >= prompt_probes_to_forget) worst_lag_ = {};
  }
  if (lag < worst_lag_ && now < worst_lag_until_) return;
  worst_lag_ = lag;
  worst_lag_until_ = now + lag_memory;
}

Duration Pacer::recent_lag(Instant now) const {
  return now < worst_lag_until_ ? worst_lag_ : Duration{};
}

Duration Pacer::hold_time(Instant now) const {
  const Duration lag = recent_lag(now);
  return std::clamp(3 * worst_round_trip_ + busy_hops * std::max(lag - ordinary_lag, Duration{}),
                    shortest_hold, longest_hold);
}

bool Pacer::should_flush(Instant now) const {
  if (!storm_.is_swamping() || holds_.empty()) return false;
  return is_flushing_ || now - holds_.front().since >= longest_hold_without_flushing;
}

Instant Pacer::end_of_first_hold(Instant now) const {
  const Hold& first = holds_.front();
  if (storm_.is_swamping()) return first.since + longest_hold_when_swamped;
  return first.ends_with_storm ? now : first.since + hold_time(now);
}

Instant Pacer::next_release(Instant now) const {
  if (holds_.empty()) return storm_.is_swamping() ? next_probe_ : never;
  const Instant end = end_of_first_hold(now);
  const bool may_end_sooner = worst_lag_ > ordinary_lag || storm_.is_swamping();
  return may_end_sooner ? std::min(end, next_probe_) : end;
}

bool Pacer::pace(Table& table, const RouteChange& change, Instant now) {
  if (change.lost) storm_.note_loss(now);
  const bool was_beaten = !change.replaced && change.before != OfferId::none;
  if (!change.lost && (was_beaten || !storm_.is_swamping())) return false;
  const PageId id = change.group.page;
  const RowIndex row = change.row;
  RoutePage& page = table.page(id);
  const bool begins = page.hold(row) == 0;
  if (begins) {
    if (holds_.empty() || holds_.back().since < now) {
      last_number_ = last_number_ % last_hold + 1;
      holds_.push_back({now + tick, last_number_, storm_.is_swamping()});
    }
    Hold& current = holds_.back();
    page.set_hold(row, current.number);
    if (current.pages.empty() || current.pages.back() != id) current.pages.push_back(id);
  }
  if (change.lost) page.note_loss_in_hold(row);
  return begins;
}

}  // namespace kestrel
