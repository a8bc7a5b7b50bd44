#include "core/output/pacer.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration shortest_hold = Milliseconds{100};
constexpr Duration longest_hold = Milliseconds{900};
constexpr int busy_hops = 8;  // a withdrawal may have to cross this many routers as late as we are
constexpr Duration ordinary_lag = Milliseconds{15};  // our own slices, which say nothing of others
constexpr Duration time_for_a_byte = std::chrono::microseconds{1};  // of withdrawals
// On a busy host, large losses take seconds to cross the mesh, and exploring meanwhile doubles
// them.
constexpr Duration lag_of_a_busy_host = Milliseconds{50};
constexpr Duration time_for_a_path = std::chrono::microseconds{200};
constexpr Duration longest_wait_after_losses = Seconds{2};
constexpr Duration longest_hold_on_a_busy_host = Seconds{5};
constexpr Duration time_to_replace = Seconds{1};
constexpr Duration tick = Milliseconds{10};
constexpr Duration lag_memory = Seconds{3};
// The last holds of a repair should end once the mesh is quiet again. So a router that is holding
// wakes this often, and forgets its lag when it has been on time for a few turns in a row.
constexpr Duration probe_interval = Milliseconds{25};
constexpr unsigned prompt_probes_to_forget = 3;

}  // namespace

void Pacer::note_lag(Duration lag, Instant now) {
  if (lag >= lag_of_a_busy_host) is_busy_until_ = now + longest_hold_on_a_busy_host;
  if (lag > ordinary_lag) prompt_probes_ = 0;
  if (now >= next_probe_) {
    next_probe_ = now + probe_interval;
    if (lag <= ordinary_lag && ++prompt_probes_ >= prompt_probes_to_forget) worst_lag_ = {};
  }
  if (lag < worst_lag_ && now < worst_lag_until_) return;
  worst_lag_ = lag;
  worst_lag_until_ = now + lag_memory;
}

void Pacer::note_withdrawals(std::size_t bytes, Instant now) {
  const Duration work = static_cast<Duration::rep>(bytes) * time_for_a_byte;
  withdrawals_passed_ = std::min(std::max(withdrawals_passed_, now) + work, now + longest_hold);
  add_losses(work, now);
}

void Pacer::note_lost_path(Instant now) { add_losses(time_for_a_path, now); }

void Pacer::add_losses(Duration work, Instant now) {
  losses_passed_ = std::min(std::max(losses_passed_, now) + work, now + longest_wait_after_losses);
  if (losses_passed_ - now > longest_hold) flood_passed_ = losses_passed_;
}

Instant Pacer::end_of_first_hold(Instant now) const {
  const Duration lag = now < worst_lag_until_ ? worst_lag_ : Duration{};
  const Duration for_withdrawals =
      3 * worst_round_trip_ + busy_hops * std::max(lag - ordinary_lag, Duration{});
  const Instant since = holds_.front().since;
  if (now < is_busy_until_) {
    const Instant end = std::min(
        {flood_passed_, since + longest_hold_on_a_busy_host, next_deadline_ - time_to_replace});
    if (end > since + longest_hold) return end;
  }
  return since + std::clamp(std::max(for_withdrawals, withdrawals_passed_ - since), shortest_hold,
                            longest_hold);
}

Instant Pacer::next_release(Instant now) const {
  if (holds_.empty()) return never;
  const Instant end = end_of_first_hold(now);
  if (awaited_ == 0) return std::max(end, holds_.front().since + longest_hold);
  return worst_lag_ > ordinary_lag ? std::min(end, next_probe_) : end;
}

void Pacer::begin_hold(Instant now) {
  last_number_ = last_number_ % last_hold + 1;
  holds_.push_back({now + tick, last_number_});
}

}  // namespace kestrel
