#include "core/router/warm_up.hpp"

#include "core/policy/roa_table.hpp"

namespace kestrel {
namespace {

// Two of Kestrel's redials. A neighbor that takes longer is probably down.
constexpr Duration time_to_connect = Seconds{4};
// Not every router sends an End-of-RIB, so a pause has to stand for one.
constexpr Duration pause_after_a_table = Seconds{2};
// Half of what promise 3 allows.
constexpr Duration longest_warm_up = Seconds{30};
constexpr Duration check_interval = Milliseconds{20};

}  // namespace

WarmUp::WarmUp(const Router& router, KernelTable& kernel, Instant now)
    : router_{router}, kernel_{kernel}, started_{now} {
  kernel_.postpone_announcements(true);
}

Instant WarmUp::advance(Instant now) {
  bool waits = router_.originator().is_busy() || !kernel_.has_caught_up();
  waits |= awaits_validation();
  const auto is_open_range = [](const NeighborConfig& entry) {
    return entry.range && entry.enabled;
  };
  waits |= now < started_ + time_to_connect &&
           std::ranges::any_of(router_.config().neighbors, is_open_range);
  for (const auto& neighbor : router_.neighbors()) waits |= awaits(*neighbor, now);
  if (waits && now < started_ + longest_warm_up) return now + check_interval;
  kernel_.postpone_announcements(false);
  return never;
}

// Routes that wait for RPKI records are not in the kernel until they have been judged again, which
// begins with the router's next turn.
bool WarmUp::awaits_validation() {
  const auto is_validated = [](const auto& neighbor) {
    const auto& filter = neighbor->config().import_filter;
    return neighbor->is_established() && filter && filter->uses_rpki();
  };
  const bool lacks_records = router_.settings().roas && router_.settings().roas->is_awaited() &&
                             std::ranges::any_of(router_.neighbors(), is_validated);
  return std::exchange(lacked_records_, lacks_records) || lacks_records ||
         router_.rib().is_revising();
}

bool WarmUp::awaits(const Neighbor& neighbor, Instant now) {
  if (!neighbor.session().is_enabled()) return false;
  if (!neighbor.is_established()) return now < started_ + time_to_connect;
  Progress& progress = progress_[neighbor.slot()];
  // Once it has paused, its churn is no reason to wait again.
  if (neighbor.has_sent_its_table() || (progress.messages > 0 && now >= progress.patience_ends))
    return false;
  const NeighborHistory& history = neighbor.history();
  const std::uint64_t messages = history.established_count + history.updates_received;
  if (messages != progress.messages) progress = {messages, now + pause_after_a_table};
  return true;
}

}  // namespace kestrel
