#include "output/pacer.hpp"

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

// A storm is a run of heavy losses. One that a router cannot get through in this time swamps it.
constexpr unsigned rows_in_a_heavy_loss = 256;
constexpr Duration storm_time = Milliseconds{1500};
constexpr Duration lag_of_a_late_router = Milliseconds{50};
constexpr Duration longest_hold_when_swamped = Seconds{5};

}  // namespace

void Pacer::note_lag(Duration lag, Instant now) {
  if (lag > ordinary_lag) prompt_probes_ = 0;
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

bool Pacer::is_swamped(Instant now) const {
  return last_heavy_loss_ - storm_began_ >= storm_time && now - last_heavy_loss_ < storm_time &&
         recent_lag(now) >= lag_of_a_late_router;
}

Instant Pacer::end_of_first_hold(Instant now) const {
  // Holds end in order, and one that began without a withdrawal must not wait behind a long one.
  const bool is_long = is_swamped(now) && std::ranges::all_of(holds_, &Hold::flushes);
  return holds_.front().since + (is_long ? longest_hold_when_swamped : hold_time(now));
}

Instant Pacer::next_release(Instant now) const {
  if (holds_.empty()) return never;
  const Instant end = end_of_first_hold(now);
  const bool may_end_sooner = worst_lag_ > ordinary_lag || holds_.front().flushes;
  return may_end_sooner ? std::min(end, next_probe_) : end;
}

Pacer::Outcome Pacer::pace(Table& table, const RouteChange& change, Instant now) {
  if (change.lost) note_loss(now);
  const bool was_beaten = !change.replaced && change.before != OfferId::none;
  if (!change.lost && (was_beaten || !is_swamped(now))) return Outcome::unchanged;
  const PageId id = change.group.page;
  const RowIndex row = change.row;
  RoutePage& page = table.page(id);
  if (page.hold(row) != 0) return Outcome::unchanged;
  if (holds_.empty() || holds_.back().since < now) {
    last_number_ = last_number_ % last_hold + 1;
    holds_.push_back({now + tick, last_number_, is_swamped(now)});
  }
  Hold& current = holds_.back();
  page.set_hold(row, current.number);
  if (current.pages.empty() || current.pages.back() != id) current.pages.push_back(id);
  return current.flushes ? Outcome::flushed : Outcome::held;
}

void Pacer::note_loss(Instant now) {
  if (++losses_ % rows_in_a_heavy_loss != 0) return;
  if (now - last_heavy_loss_ >= storm_time) storm_began_ = now;
  last_heavy_loss_ = now;
}

}  // namespace kestrel
