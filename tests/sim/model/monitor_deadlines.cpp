// The monitor's judgment of how long a table or a neighbor may have the wrong route.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration time_to_converge = Seconds{60};  // promise 3
constexpr Duration longest_stay = Seconds{3};
constexpr Duration review_interval = Milliseconds{500};

}  // namespace

void Monitor::when_busy() {
  boost::unordered::erase_if(stays_, [this](const auto& stay) {
    return touched_.contains(stay.first) && installed(stay.first) == expected(stay.first);
  });
}

void Monitor::when_idle() {
  review_aggregates();
  const Instant now = witness_.world.now();
  const bool is_audit = now >= audit_at_;
  const bool has_reloaded = std::exchange(has_all_changed_, false);
  if (has_reloaded || is_audit) {
    for (const auto& [prefix, tags] : blueprint_.originated) changed_at_.try_emplace(prefix);
    for (const Prefix& prefix : live_prefixes(blueprint_)) changed_at_.try_emplace(prefix);
    for (const auto& [prefix, changed] : changed_at_) {
      check_prefix(prefix, is_audit ? now - changed : Duration{});
    }
  } else {
    for (const auto& [prefix, is_touched] : touched_) check_prefix(prefix, {});
  }
  for (const auto& [prefix, stay] : ByPrefix<Stay>{stays_}) {
    if (now - stay.began > longest_stay) check_installed(prefix, {});
  }
  for (auto& [index, session] : sessions_) {
    check_quarantine(session);
    check_limits(session);
  }
  if (kernel_ != nullptr && kernel_->next_outcome() == never)
    kernels_multipath_ = blueprint_.multipath;
  if (!touched_.empty()) touched_ = {};
  if (is_audit) audit_at_ = never;
  if (now >= review_at_) review_changes();
}

void Monitor::review_changes() {
  const Instant now = witness_.world.now();
  review_at_ = now + review_interval;
  check_answers();
  boost::unordered::erase_if(unreviewed_, [&](const auto& entry) {
    const Duration age = now - changed_at_.at(entry.first);
    return age >= time_to_send && check_prefix(entry.first, age);
  });
  boost::unordered::erase_if(stale_, [&](const auto& entry) { return !check_stale(entry.first); });
}

// A route that is still on offer may stay for a moment, while a better one is confirmed. Any other,
// such as one from a lost session or from before a crash, may not.
std::optional<Route> Monitor::check_installed(const Prefix& prefix, Duration age) {
  const std::optional<Route> best = expected(prefix);
  std::optional<Route> actual = installed(prefix);
  if (actual == best) {
    stays_.erase(prefix);
    return actual;
  }
  if (actual && std::ranges::count(eligible(prefix), *actual) == 0) {
    fail(fmt::format("promise 2 or 5: for {} installed {}, which is not on offer, instead of {}",
                     to_string(prefix), describe(actual), describe(best)));
  }
  if (actual && best && best->from != nullptr && age != converged) {
    const Instant now = witness_.world.now();
    Stay& stay = stays_[prefix];
    if (stay.from != actual->from) stay = {actual->from, now};
    if (now - stay.began <= longest_stay) return actual;
  }
  fail(fmt::format("promise 3: for {} installed {} instead of {}", to_string(prefix),
                   describe(actual), describe(best)));
  return actual;
}

// `age` is the time since the route changed, or less. Returns false if a neighbor is still waiting.
bool Monitor::check_prefix(const Prefix& prefix, Duration age) {
  const std::optional<Route> route = check_installed(prefix, age);
  bool is_done = true;
  for (const auto& [index, session] : sessions_) {
    is_done = check_neighbor(session, prefix, route, age) && is_done;
  }
  return is_done;
}

// The neighbor holds the very route that it should. Once the router has had time to know that, its
// earlier sources no longer count. Returns false until then.
bool Monitor::confirm(Transcript::Told& told, const Route& route, Duration age) const {
  told.credit_to(route.from);
  if (kernel_ != nullptr) age = std::min(age, kernel_->idle_for());
  if (age >= time_to_send) {
    told.deadline = never;
    told.earlier.clear();
  }
  return told.deadline == never && told.earlier.empty();
}

// A neighbor without room in its socket is left out: it is told as fast as it reads.
bool Monitor::check_neighbor(const LiveSession& session, const Prefix& prefix,
                             const std::optional<Route>& best, Duration age) {
  Stream& stream = session.socket->out;
  const auto found = stream.transcript.told.find(prefix);
  Transcript::Told nothing;
  Transcript::Told& told = found == stream.transcript.told.end() ? nothing : found->second;
  const Attributes* held = told.attributes.get();
  const Instant now = witness_.world.now();
  const Instant stale_since = std::min(std::exchange(told.stale_since, never), now);
  const Instant unwanted_since = std::min(std::exchange(told.unwanted_since, never), now);
  if (stream.is_blocked || (held == nullptr && age < time_to_send)) return false;

  const std::optional<Route> route = expected_for(session, prefix, best);
  const auto due = route ? exported(side_of(session), prefix, *route) : std::nullopt;
  const bool is_stale = held != nullptr && due != *held;
  if (held != nullptr && !is_stale && !confirm(told, *route, age)) return false;
  if (!is_stale && (!due || (held != nullptr && !told.is_owed_again))) return true;
  if (is_stale) {
    told.stale_since = stale_since;
    // That a replacement is too long for the neighbor shows only when it is encoded.
    if (!due && !(best && is_bulky(best->attributes))) {
      told.unwanted_since = unwanted_since;
      check_withdrawal_may_wait(session, prefix);
    }
    stale_[prefix] = true;
  }
  if (age == converged) {
    fail(fmt::format("promise 3: for {} left r{} with {} instead of sending {}, having {}",
                     to_string(prefix), session.plan->who.index, describe(held),
                     describe(due ? &*due : nullptr), describe(route)));
  }
  if (due) check_route_may_wait(session, prefix, told);
  return false;
}

Duration Monitor::less_excuses(Duration wait, const LiveSession& session, const Prefix& prefix,
                               const Transcript::Told& told) const {
  const Instant now = witness_.world.now();
  // Routes wait for the kernel, but only for as long as promise 2 allows.
  if (kernel_ != nullptr && now < told.weakest_claim().must_go_by)
    wait = std::min(wait, kernel_->idle_for());
  // So they do for the neighbor's own reply to a name, also after a withdrawal.
  if (now < latest_time_for(told))
    wait = std::min(wait, session.socket->out.transcript.awaited.free_for(prefix, now));
  return wait;
}

// Returns whether any neighbor still holds another route than it is due.
bool Monitor::check_stale(const Prefix& prefix) const {
  bool is_any_stale = false;
  for (const auto& [index, session] : sessions_) {
    const auto& told = session.socket->out.transcript.told;
    const auto found = told.find(prefix);
    if (found == told.end() || found->second.stale_since == never) continue;
    is_any_stale = true;
    check_deadlines(session, prefix, found->second);
  }
  return is_any_stale;
}

// Also called as the route is at last withdrawn or replaced, so that no lateness is too slight.
void Monitor::check_deadlines(const LiveSession& session, const Prefix& prefix,
                              const Transcript::Told& told) const {
  const Stream& stream = session.socket->out;
  if (told.stale_since == never || stream.is_blocked) return;
  const Instant now = witness_.world.now();
  const auto waited_since = [&](Instant since) {
    return less_excuses(now - std::max({since, stream.blocked_at, running_since_}), session, prefix,
                        told);
  };
  const auto complain = [&](int promise, const char* kind) {
    fail(fmt::format("promise {}: left r{} with the {} route to {}, {}", promise,
                     session.plan->who.index, kind, to_string(prefix),
                     describe(told.attributes.get())));
  };
  const Transcript::Claim claim = told.weakest_claim();
  const Duration wait = waited_since(told.stale_since);
  if (wait >= time_to_send && now > claim.must_go_by) complain(2, "lost");
  if (wait >= time_to_send && now > claim.due_by) complain(2, "replaced");
  if (told.unwanted_since != never &&
      waited_since(told.unwanted_since) > session.plan->hold_time + time_to_repair) {
    complain(4, "forbidden");
  }
  if (wait > time_to_converge) complain(3, "beaten");
}

void Monitor::check_lost_routes() const {
  check_bodies();
  const Instant now = witness_.world.now();
  if (now > last_loss_due_ + Seconds{1}) return;
  for (const auto& [index, session] : sessions_) {
    const Stream& stream = session.socket->out;
    if (stream.is_blocked || now - stream.blocked_at < time_to_send) continue;
    for (const auto& [prefix, told] : stream.transcript.told) {
      if (told.weakest_claim().must_go_by > now) continue;
      const std::optional<Route> route = expected_for(session, prefix, expected(prefix));
      if (route && exported(side_of(session), prefix, *route) == *told.attributes) continue;
      fail(fmt::format("promise 2: left r{} with the lost route to {}", index, to_string(prefix)));
    }
  }
}

}  // namespace kestrel::sim
