#include "lab/run/monitor.hpp"

#include <csignal>

#include "lab/support/refusal.hpp"

namespace kestrel::lab {
namespace {

constexpr double hush_seconds = 1.5;

}  // namespace

// A link also stops counting as poor when its session ends.
bool has_ended_a_penalty(const Status& before, const Status& now) {
  return now.poor < before.poor && now.established >= before.established;
}

Monitor::Monitor(EventLoop& loop, const Fleet& fleet)
    : loop_{loop}, fleet_{fleet}, daemons_(fleet.setup().scenario.routers.size()) {}

void Monitor::watch(RouterIndex router) {
  Daemon& daemon = daemons_[router];
  daemon.was_absent = false;
  daemon.timer.emplace(loop_, [this, router] { ask(router); });
  daemon.timer->set(Clock::now());
}

void Monitor::forget(RouterIndex router) {
  Daemon& daemon = daemons_[router];
  daemon.watch.reset();
  daemon.call.reset();
  daemon.timer.reset();
  daemon.view = {};
  daemon.is_tracking = false;
  daemon.owes_reload = false;
}

void Monitor::reload(RouterIndex router) {
  Daemon& daemon = daemons_[router];
  daemon.owes_reload = daemon.view.asked == 0 || fleet_.make(router).reload_query();
  if (!daemon.owes_reload) fleet_.process(router)->signal(SIGHUP);
}

void Monitor::start_tracking() { tracking_ = true; }

void Monitor::hush() {
  if (daemons_.size() >= crowd) hushed_until_ = unix_now() + hush_seconds;
}

void Monitor::hurry() {
  hushed_until_ = 0;
  hurried_ = unix_now();
  for (Daemon& daemon : daemons_) {
    if (daemon.timer && !daemon.call) daemon.timer->set(Clock::now());
  }
}

void Monitor::ask(RouterIndex router) {
  Daemon& daemon = daemons_[router];
  if (unix_now() < hushed_until_ && daemon.view.asked != 0 && !daemon.incoming.tracked_changes) {
    // Spread out, so that the questions do not all come at once afterwards.
    const double turn = static_cast<double>(router) / static_cast<double>(daemons_.size());
    daemon.timer->set(Clock::now() + as_duration(hushed_until_ - unix_now() +
                                                 turn * fleet_.seconds_for_round(200)));
    return;
  }
  const Make& make = fleet_.make(router);
  auto query = tracking_ && !daemon.is_tracking ? make.tracking_query() : std::nullopt;
  daemon.purpose = query ? Purpose::tracking : Purpose::status;
  if (!query && daemon.owes_reload && daemon.view.asked != 0) {
    query = make.reload_query();
    if (query) daemon.purpose = Purpose::reload;
  }
  daemon.call_began = unix_now();
  try {
    daemon.call.emplace(fleet_.setup().file(router, ".sock"),
                        query ? std::move(*query) : make.status_query(daemon.incoming));
  } catch (const Refusal&) {  // it is still starting
    end_call(daemon, interval(daemon));
    return;
  }
  if (daemon.purpose == Purpose::reload) daemon.owes_reload = false;
  daemon.watch.emplace(loop_, daemon.call->descriptor(), EPOLLIN | EPOLLOUT | EPOLLET,
                       [this, router](std::uint32_t) { advance(router); });
}

void Monitor::advance(RouterIndex router) {
  Daemon& daemon = daemons_[router];
  try {
    if (!daemon.call->advance()) return;
  } catch (const Refusal&) {  // a daemon that never answers fails the next check
    end_call(daemon, interval(daemon));
    return;
  }
  const Status before = daemon.view.status;
  if (daemon.purpose == Purpose::status) {
    if (!before.settled && !daemon.incoming.settled) {
      spells_.push_back({router, daemon.view.asked, daemon.call_began,
                         std::max(before.suspect, daemon.incoming.suspect)});
    }
    accept_status(daemon);
    if (daemon.owes_reload) reload(router);
  } else if (daemon.purpose == Purpose::tracking) {
    daemon.is_tracking = true;
  }
  end_call(daemon, daemon.view.asked < hurried_ ? Duration{} : pause_after_status(daemon, before));
}

// A daemon that seems to have just finished is soon asked again, to confirm it.
Duration Monitor::pause_after_status(Daemon& daemon, const Status& before) const {
  const Status& now = daemon.view.status;
  daemon.is_confirming =
      !daemon.is_confirming && now.settled && now.last_tracked_change != before.last_tracked_change;
  return daemon.is_confirming ? std::min<Duration>(Milliseconds{100}, interval(daemon))
                              : interval(daemon);
}

// Where a daemon keeps its own times, the pace only decides how soon the lab notices the end.
// Elsewhere it is the clock's resolution, which must be finer for events than for the cold start.
Duration Monitor::interval(const Daemon& daemon) const {
  const auto count = static_cast<double>(fleet_.routers().size());
  // A question costs the lab and the daemon 0.1 to 0.3 ms each. Several hosts go by the clock, so
  // there an earlier answer saves no time.
  const bool has_other_hosts = fleet_.routers().size() < daemons_.size();
  if (!daemon.incoming.tracked_changes)
    return as_duration(std::max(0.2, fleet_.seconds_for_round(has_other_hosts ? 30 : 100)));
  return as_duration(tracking_ ? std::max(0.02, count * 100e-6) : std::max(0.1, count * 300e-6));
}

void Monitor::end_call(Daemon& daemon, Duration pause) {
  daemon.watch.reset();
  daemon.call.reset();
  daemon.timer->set(Clock::now() + pause);
}

void Monitor::accept_status(Daemon& daemon) {
  View& view = daemon.view;
  const Status& before = view.status;
  Status now = daemon.incoming;
  if (now.tracked_changes) {
    // The change came after the previous question. Taking that time errs in the daemon's favor.
    const UnixTime earliest = std::max(view.asked, last_event_);
    now.last_change = now.changes == before.changes ? before.last_change : earliest;
    now.last_tracked_change =
        now.tracked_changes == before.tracked_changes ? before.last_tracked_change : earliest;
  }
  if (view.asked == 0 || now.changes != before.changes || now.updates_sent != before.updates_sent) {
    view.active = unix_now();
    view.has_settled = false;
  }
  if (now.established + before.suspect > before.established + now.suspect) {
    view.lacked_link = view.asked;
  }
  if (has_ended_a_penalty(before, now)) view.avoided_link = view.asked;
  const auto growth = [](std::uint64_t from, std::uint64_t to) { return to - std::min(from, to); };
  totals_.changes += growth(before.changes, now.changes);
  totals_.updates_sent += growth(before.updates_sent, now.updates_sent);
  totals_.prefixes_sent += growth(before.prefixes_sent, now.prefixes_sent);
  totals_.last_resort_withdrawals +=
      growth(before.last_resort_withdrawals, now.last_resort_withdrawals);
  if (!daemon.was_absent) {
    totals_.latest_keepalive_ms = std::max(totals_.latest_keepalive_ms, now.latest_keepalive_ms);
  }
  view.has_settled |= now.settled;
  view.asked = daemon.call_began;
  view.status = now;
}

}  // namespace kestrel::lab
