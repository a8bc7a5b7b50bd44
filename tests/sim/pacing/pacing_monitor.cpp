#include "sim/pacing/pacing_monitor.hpp"

namespace kestrel::sim {
namespace {

// A little longer than the holds of docs/output.md: a prompt router's, and a late one's.
constexpr Duration announcement_deadline = Seconds{2};
constexpr Duration deadline_when_late = Milliseconds{5300};
// "A router that is behind", in the same page.
constexpr Duration long_round_of_reads = Milliseconds{150};
constexpr Duration memory_of_being_behind = Seconds{3};
constexpr Duration longest_catching_up = Seconds{4};
constexpr Duration time_to_make_way = Seconds{6};
constexpr std::size_t routes_lost_in_a_storm = 4096;
constexpr Duration memory_of_blame = Seconds{4};
constexpr Duration ordinary_lag = Milliseconds{15};

// A router that has asked the route's source counts its wait from when it last ran late.
Duration less_lateness(Duration wait, const Socket* source, Instant now) {
  if (source == nullptr) return wait;
  const StreamPacing& sent = source->out.transcript.pacing;
  if (std::max(wait, now - sent.asked_at) >= deadline_when_late) return wait;
  return std::min(wait, now - sent.late_at);
}

}  // namespace

void PacingMonitor::before_running(const std::vector<Socket*>& sockets, Instant due) const {
  if (due >= now() - ordinary_lag) return;
  for (Socket* socket : sockets) socket->out.transcript.pacing.late_at = now();
}

void PacingMonitor::note_blame() {
  blamed_at_ = now();
  troubled_until_ = std::max(troubled_until_, blamed_at_ + memory_of_blame);
}

void PacingMonitor::check_last_resort_is_counted() {
  if (++last_resorts_ > router_.output().last_resort_withdrawals())
    monitor_.fail("pacing: did not count a withdrawal of last resort");
}

void PacingMonitor::after_running(Duration reading, bool is_crowded) {
  if (reading >= long_round_of_reads) behind_until_ = now() + memory_of_being_behind;
  if (!router_.output().is_swamped()) return;
  const bool is_behind = now() < behind_until_ && now() < troubled_until_;
  const bool makes_way = is_crowded && now() < blamed_at_ + time_to_make_way &&
                         latest_losses_.size() == routes_lost_in_a_storm &&
                         now() < latest_losses_.front() + time_to_make_way;
  if (makes_way) made_way_at_ = now();
  if (!is_behind && !makes_way) monitor_.fail("pacing: puts off announcements without cause");
  ++monitor_.tally_.swamped_turns;
  swamped_at_ = now();
}

void PacingMonitor::route_changed(const RouteChange& change) {
  const Selection selection = router_.selection();
  const auto before = selection.route_before(change);
  if (change.lost && before && !before->source().is_usable()) {
    blamed_at_ = now();
    troubled_until_ = std::max(
        troubled_until_, now() + monitor_.plan_of(*before)->hold_time + Monitor::time_to_repair);
  }
  bool is_named_backup = false;
  selection.for_each_choice(change.group, [&](const auto& choice) {
    const auto route = choice.installed();
    is_named_backup |= route && before && route->slot() != before->slot() &&
                       route->offer().catalog() != no_catalog;
  });
  for (const unsigned place : SetBits{change.group.prefixes}) {
    const Prefix prefix = selection.prefixes().prefix(prefix_id(change.group.page, place));
    if (is_named_backup && (change.lost || has_become_worse(prefix, *before))) {
      backup_since_[prefix] = now();
    } else {
      backup_since_.erase(prefix);
    }
    if (change.lost) latest_losses_.push_back(now());
    if (latest_losses_.size() > routes_lost_in_a_storm) latest_losses_.pop_front();
  }
  note_detours(change);
}

// A swamped router holds a backup as if it had asked about it.
Duration PacingMonitor::less_unasked_hold(Duration wait, const LiveSession& session,
                                          const Prefix& prefix) const {
  const auto since = backup_since_.find(prefix);
  if (!swamped_at_ || since == backup_since_.end() || *swamped_at_ < since->second) return wait;
  const Instant late_at = std::min(session.socket->out.transcript.pacing.late_at,
                                   since->second + deadline_when_late - announcement_deadline);
  return std::min(wait, now() - late_at);
}

// The replacements for its own failed links leave at once even then.
Duration PacingMonitor::less_catching_up(Duration wait, const LiveSession& session,
                                         const Transcript::Told& told, bool is_announcement) const {
  if (!swamped_at_ || !is_announcement || told.pacing.is_cut_off ||
      now() >= monitor_.latest_time_for(told) || router_.config().server) {
    return wait;
  }
  // The route may have become due, or found room, just after its turn.
  Instant since = std::max(
      {session.socket->out.blocked_at, *session.neighbor->history().last_up, reconsidered_at_});
  if (told.is_owed_again && told.stale_since == never)
    since = std::max(since, told.pacing.asked_again_at);
  const bool has_made_way =
      made_way_at_ && now() - *made_way_at_ < longest_catching_up + announcement_deadline;
  const Duration pause = longest_catching_up + (has_made_way ? time_to_make_way : Duration{});
  return std::max(std::min(wait, now() - since) - pause, std::min(wait, now() - *swamped_at_));
}

bool PacingMonitor::may_wait(Duration wait, const LiveSession& session, const Prefix& prefix,
                             const Transcript::Told& told, const std::optional<Route>& best,
                             const std::optional<Route>& route, bool is_due) const {
  if (!is_due && !(best && may_withdraw_late(session, told, *best))) return false;
  wait = monitor_.less_excuses(wait, session, prefix, told);
  if (!told.pacing.is_cut_off && now() < monitor_.latest_time_for(told))
    wait = less_unasked_hold(wait, session, prefix);
  // A detour has a limit of its own, and may follow a replacement that was put off.
  wait = less_catching_up(wait, session, told, is_due || told.pacing.detour);
  if (route && route->from != nullptr && !told.pacing.is_cut_off)
    wait = less_lateness(wait, monitor_.session_with(route->from->who.index), now());
  return wait < announcement_deadline;
}

}  // namespace kestrel::sim
