#include "lab/run/stopwatch.hpp"

namespace kestrel::lab {
namespace {

// When the link went out of use at this end; before `since` if it has not since.
UnixTime out_of_use(const SessionStatus& status, UnixTime since) {
  const auto [earlier, later] = std::minmax(status.last_suspect, status.last_down);
  return earlier >= since ? earlier : later;
}

// A daemon may date a change of route before its cause: BIRD's are known only from polls.
constexpr double dating_error = 0.3;

// The last change of a session up to a time; `at` is a Unix time, and the names are missing.
SessionChange last_change_of(const SessionStatus& status, UnixTime until) {
  SessionChange last;
  for (const SessionChange& change : std::initializer_list<SessionChange>{
           {.at = status.last_up, .state = "up"},
           {.at = status.last_suspect, .state = "suspect", .reason = status.suspect_reason},
           {.at = status.last_down, .state = "down", .reason = status.last_error}}) {
    if (change.at > last.at && change.at <= until) last = change;
  }
  return last;
}

}  // namespace

std::vector<Monitor::Spell> possible_holds(const Conditions& conditions,
                                           std::vector<Monitor::Spell> spells) {
  if (!conditions.rate_limits().empty() || conditions.has_lossy_links()) return {};
  std::erase_if(spells, [&](const Monitor::Spell& spell) {
    const auto lost = std::ranges::count_if(
        conditions.scenario().routers[spell.router].links,
        [&](const Link& link) { return !conditions.is_usable(link.session); });
    return std::cmp_greater(spell.suspect, lost);
  });
  return spells;
}

void Stopwatch::open(std::size_t step, std::string label, bool ignores_churn) {
  episode_ = {.step = step, .label = std::move(label)};
  ignores_churn_ = ignores_churn;
  totals_before_ = exchange_.monitor().totals();
  cpu_before_ = exchange_.cpu_seconds();
  cpu_samples_.clear();
  timer_.set(Clock::now());
  exchange_.monitor().take_spells();
  load_meter_.begin();
}

void Stopwatch::sample_cpu() {
  const UnixTime now = unix_now();
  cpu_samples_[now] = exchange_.cpu_seconds() - cpu_before_;
  timer_.set(Clock::now() + as_duration(std::max(0.05, exchange_.fleet().seconds_for_round(1000))));
}

void Stopwatch::open(const Step& step) {
  std::size_t floor = 0;
  const Event& event = step.events.front();
  if (step.events.size() == 1 && event.verb == Verb::withdraw && event.count == 1) {
    const Scenario& scenario = exchange_.scenario();
    const PrefixIndex prefix = scenario.originations[scenario.originations_of(event)[0]].prefix;
    const Oracle oracle = exchange_.solve();
    floor = oracle.advertisements(oracle.class_of(prefix));
  }
  open(step.number, step.label(), step.kind == Step::Kind::fault);
  episode_->fewest_updates = floor;
}

void Stopwatch::started(UnixTime at, const Sessions& lost) {
  episode_->started = at;
  exchange_.monitor().note_event(at);
  std::erase_if(lost_,
                [&](const auto& loss) { return exchange_.conditions().is_usable(loss.first); });
  for (const SessionIndex session : lost) lost_[session] = at;
}

void Stopwatch::extend(UnixTime at) {
  started(at, {});
  load_meter_.begin();
  episode_->label = "the last of several changes";
  episode_->fewest_updates = 0;
}

void Stopwatch::time_sessions(RouterIndex router, UnixTime last_change,
                              const SessionStatuses& sessions, Episode& episode) const {
  const auto& routers = exchange_.scenario().routers;
  const UnixTime last_cause = last_change < episode.started ? 0 : last_change + dating_error;
  for (std::size_t i = 0; i < sessions[router].size(); ++i) {
    const Link& link = routers[router].links[i];
    if (const auto loss = lost_.find(link.session); loss != lost_.end()) {
      // A link that an earlier fault took counts if this repair had to wait for it.
      const UnixTime noticed = out_of_use(sessions[router][i], loss->second);
      if (noticed >= episode.started &&
          (loss->second == episode.started || noticed <= last_cause)) {
        episode.detection = std::max(episode.detection, noticed - episode.started);
      }
    }
    SessionChange change = last_change_of(sessions[router][i], last_cause);
    change.at -= episode.started;
    if (change.at < std::max(0.0, episode.awaited.at)) continue;
    change.router = routers[router].name;
    change.neighbor = routers[link.neighbor].name;
    episode.awaited = std::move(change);
  }
}

Episode Stopwatch::close_at_check(const SessionStatuses& sessions) {
  Episode episode = *std::exchange(episode_, std::nullopt);
  episode.checked = true;
  const Monitor& monitor = exchange_.monitor();
  UnixTime latest = episode.started;
  std::optional<RouterIndex> last_router;
  for (const RouterIndex router : exchange_.fleet().present()) {
    const Monitor::View& view = monitor.view(router);
    const UnixTime last =
        ignores_churn_ ? view.status.last_tracked_change : view.status.last_change;
    if (last >= episode.started)
      episode.finishes.push_back(static_cast<float>(last - episode.started));
    if (last >= latest) {
      latest = last;
      last_router = router;
      episode.last_router = exchange_.scenario().routers[router].name;
    }
    if (view.lacked_link <= last) {
      episode.lacked_link = std::max(episode.lacked_link, view.lacked_link - episode.started);
    }
    if (view.avoided_link <= last) {
      episode.avoided_link = std::max(episode.avoided_link, view.avoided_link - episode.started);
    }
    time_sessions(router, last, sessions, episode);
  }
  load_meter_.end(episode, last_router,
                  possible_holds(exchange_.conditions(), exchange_.monitor().take_spells()));
  episode.updates = monitor.totals().updates_sent - totals_before_.updates_sent;
  episode.prefixes_sent = monitor.totals().prefixes_sent - totals_before_.prefixes_sent;
  episode.last_resort_withdrawals =
      monitor.totals().last_resort_withdrawals - totals_before_.last_resort_withdrawals;
  episode.cpu_seconds = exchange_.cpu_seconds() - cpu_before_;
  timer_.set(never);
  const auto sample = cpu_samples_.lower_bound(episode.started + episode.clean());
  episode.cpu_until_clean = sample == cpu_samples_.end()
                                ? episode.cpu_seconds
                                : std::min(sample->second, episode.cpu_seconds);
  return episode;
}

// The next fault is waiting, so a slow daemon's last known status must do.
Episode Stopwatch::close_early() {
  constexpr double patience_seconds = 0.1;
  exchange_.refresh(patience_seconds);
  std::vector<RouterIndex> ends = exchange_.fleet().present();
  std::erase_if(ends, [&](RouterIndex router) {
    return std::ranges::none_of(exchange_.scenario().routers[router].links,
                                [&](const Link& link) { return lost_.contains(link.session); });
  });
  Episode episode = close_at_check(read_sessions(exchange_, ends));
  episode.checked = false;
  return episode;
}

}  // namespace kestrel::lab
