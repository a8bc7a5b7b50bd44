#include "lab/run/session_audit.hpp"

#include "lab/support/refusal.hpp"

namespace kestrel::lab {

SessionStatuses read_sessions(Exchange& exchange, const std::vector<RouterIndex>& routers) {
  SessionStatuses statuses(exchange.scenario().routers.size());
  exchange.inspect(routers, [&](RouterIndex router) {
    try {
      statuses[router] = exchange.fleet().make(router).read_sessions(router);
    } catch (const Refusal&) {
      statuses[router].clear();  // a check counts that against the router
    }
  });
  return statuses;
}

SessionAudit::SessionAudit(const Exchange& exchange, const RunOptions& options)
    : fleet_{exchange.fleet()},
      conditions_{exchange.conditions()},
      scenario_{exchange.scenario()},
      hold_seconds_{options.hold_seconds},
      has_bfd_{options.bfd},
      is_on_one_host_{!options.by_the_clock()},
      entries_(scenario_.sessions.size()) {}

void SessionAudit::Entry::add(const Excuse& excuse, bool continues_a_spell) {
  Excuse& last = excuses.back();
  if (last.resets > 0 && (continues_a_spell || excuse.from <= last.until)) {
    last.resets += excuse.resets;
    last.from = std::min(last.from, excuse.from);
    last.until = excuse.until;
  } else {
    excuses.push_back(excuse);
  }
}

// A router gives the time of its last reset only, and none if it has just started.
bool SessionAudit::explain(const Excuses& excuses, std::uint64_t resets, UnixTime last_down) {
  std::uint64_t excused = 0;
  bool is_timely = last_down == 0;
  for (const Excuse& excuse : excuses) {
    if (excuse.resets == 0 || (last_down != 0 && last_down < excuse.from)) continue;
    excused += excuse.resets;
    is_timely |= last_down <= excuse.until;
  }
  return is_timely && resets <= excused;
}

void SessionAudit::note(const Step& step, const Effect& effect) {
  // Another host may play its half of an event before we do, and BIRD's log is coarse.
  const UnixTime from = is_on_one_host_ ? effect.at - 1 : 0;
  const UnixTime until = unix_now() + hold_seconds_ + 1;
  for (const RouterIndex router : effect.restarted) {
    for (const Link& link : scenario_.routers[router].links)
      suspicions_at(router, link.session) = 0;
  }
  for (const SessionIndex session : effect.lost) {
    entries_[session].add({1, from, until}, entries_[session].is_choked);
    note_loss(session, effect.at);
  }
  for (const Event& event : step.events) {
    if (event.only_silences() || event.changes_originations()) continue;
    for (SessionIndex session = 0; session < entries_.size(); ++session) {
      if (breaks(event, session)) entries_[session].silent_since = 0;
    }
  }
  for (const SessionIndex session : effect.regained) note_return(session, until);
  for (const Event& event : step.events) {
    if (event.verb != Verb::slow && event.verb != Verb::lossy) continue;
    Entry& entry = entries_[event.session];
    const bool was_choked = std::exchange(entry.is_choked, is_disturbed(event.session));
    if (was_choked) entry.disturbed_until = unix_now();
    if (was_choked || entry.is_choked) {
      entry.add({Excuse::any_number, from, until},
                was_choked || !conditions_.is_usable(event.session));
    }
  }
}

// A session needs a moment between two faults, or they act as one.
void SessionAudit::note_loss(SessionIndex session, UnixTime at) {
  constexpr double recovery = 0.5;
  Entry& entry = entries_[session];
  if (at > entry.disturbed_until + recovery) entry.silent_since = at;
}

void SessionAudit::note_return(SessionIndex session, UnixTime excused_until) {
  Entry& entry = entries_[session];
  entry.disturbed_until = unix_now();
  Excuse& excuse = entry.excuses.back();
  if (has_bfd_ || entry.disturbed_until - entry.silent_since > hold_seconds_ / 3.0) {
    excuse.until = excused_until;
  } else if (excuse.resets > 0) {
    --excuse.resets;
  }
}

// Whether it may end the session however soon it is undone.
bool SessionAudit::breaks(const Event& event, SessionIndex session) const {
  const auto is_struck = [&](RouterIndex end) {
    return (event.verb == Verb::kill && end == event.router) ||
           (event.verb == Verb::reset_member && scenario_.routers[end].member == event.member);
  };
  // The lab does not know how long a host's fault really lasts.
  return event.concerns_hosts() || is_struck(scenario_.sessions[session].a) ||
         is_struck(scenario_.sessions[session].b);
}

void SessionAudit::excuse_all() {
  for (Entry& entry : entries_)
    entry.add({Excuse::any_number, 0, unix_now() + hold_seconds_}, true);
}

// A link may lose its session if it is lossy, or too slow to carry the longest message within a
// hold time.
bool SessionAudit::is_disturbed(SessionIndex session) const {
  constexpr std::uint64_t longest_message = 65535;
  return !conditions_.is_usable(session) || conditions_.is_lossy(session) ||
         std::ranges::any_of(conditions_.rate_limits(), [&](const auto& limit) {
           return limit.first.first == session && limit.second * hold_seconds_ < longest_message;
         });
}

// Null if that end did not list its sessions.
const SessionStatus* SessionAudit::status_at(RouterIndex end, SessionIndex session,
                                             const SessionStatuses& statuses) const {
  for (std::size_t i = 0; i < statuses[end].size(); ++i) {
    if (scenario_.routers[end].links[i].session == session) return &statuses[end][i];
  }
  return nullptr;
}

// BIRD's log tells a collision as the session opens from a later end, so a session with BIRD is
// judged at BIRD's end. The other end may have counted the connection that lost.
bool SessionAudit::is_birds_collision(RouterIndex router, const Link& link,
                                      const SessionStatuses& statuses) const {
  if (fleet_.make(router).name() == "bird" || fleet_.make(link.neighbor).name() != "bird")
    return false;
  return std::ranges::any_of(std::array{router, link.neighbor}, [&](RouterIndex end) {
    const SessionStatus* status = status_at(end, link.session, statuses);
    return status != nullptr && may_be_birds_collision(status->last_error);
  });
}

// Often only one end knows the cause.
std::string SessionAudit::describe_reset(SessionIndex session,
                                         const SessionStatuses& statuses) const {
  std::string text = scenario_.session_name(session);
  for (const RouterIndex end : {scenario_.sessions[session].a, scenario_.sessions[session].b}) {
    if (const SessionStatus* status = status_at(end, session, statuses)) {
      text += fmt::format(", where {} says {:?}", scenario_.routers[end].name, status->last_error);
    }
  }
  return text;
}

std::uint64_t& SessionAudit::suspicions_at(RouterIndex end, SessionIndex session) {
  return entries_[session].suspicions.at(end == scenario_.sessions[session].a ? 0 : 1);
}

void SessionAudit::review_suspicions(RouterIndex router, SessionIndex session,
                                     const SessionStatus& status, Review& review) {
  // A silence that has just ended may still be noticed: BFD takes a second, and TCP two
  // and three round trips.
  const double aftermath = 3 + std::chrono::duration<double>{6 * scenario_.delays[session]}.count();
  const std::uint64_t before = std::exchange(suspicions_at(router, session), status.suspicions);
  if (is_disturbed(session) || status.last_suspect < entries_[session].disturbed_until + aftermath)
    return;
  for (std::uint64_t count = before; count < status.suspicions; ++count) {
    review.false_suspicions.push_back(status.last_suspect);
    review.findings.note(
        Flaw::false_suspicion,
        fmt::format("{}, at {}, {:.1f} s before the check ended", scenario_.session_name(session),
                    scenario_.routers[router].name, unix_now() - status.last_suspect));
  }
}

// The fault that goes on explains one more reset. A paused end has yet to report the earlier ones.
void SessionAudit::carry_over(SessionIndex session) {
  Entry& entry = entries_[session];
  const std::array ends{scenario_.sessions[session].a, scenario_.sessions[session].b};
  Excuse& ongoing = entry.excuses.back();
  if (ongoing.resets > 0) --ongoing.resets;
  for (std::size_t end = 0; end < ends.size(); ++end) {
    if (conditions_.is_paused(ends.at(end)))
      std::ranges::copy(entry.excuses, std::back_inserter(entry.unread.at(end)));
  }
  entry.excuses = {Excuse{entry.is_choked ? Excuse::any_number : 1, ongoing.from, ongoing.until}};
}

SessionAudit::Review SessionAudit::review(const SessionStatuses& statuses) {
  Review review;
  std::set<SessionIndex> restarted;
  std::set<SessionIndex> blamed;
  for (RouterIndex router = 0; router < statuses.size(); ++router) {
    for (std::size_t i = 0; i < statuses[router].size(); ++i) {
      const SessionStatus& status = statuses[router][i];
      const Link& link = scenario_.routers[router].links[i];
      const SessionIndex session = link.session;
      review_suspicions(router, session, status, review);
      Entry& entry = entries_[session];
      const std::size_t end = router == scenario_.sessions[session].a ? 0 : 1;
      const std::uint64_t before = std::exchange(entry.starts.at(end), status.established_count);
      Excuses excuses = std::exchange(entry.unread.at(end), {});
      if (before >= status.established_count) continue;
      restarted.insert(session);
      if (is_disturbed(session)) entry.excuses.back().until = unix_now();
      std::ranges::copy(entry.excuses, std::back_inserter(excuses));
      if (!explain(excuses, status.established_count - before, status.last_down) &&
          !is_birds_collision(router, link, statuses) && blamed.insert(session).second) {
        review.findings.note(Flaw::healthy_reset, describe_reset(session, statuses));
      }
    }
  }
  for (SessionIndex session = 0; session < entries_.size(); ++session) {
    Entry& entry = entries_[session];
    if (is_disturbed(session)) {
      carry_over(session);
    } else if (restarted.contains(session) || entry.excuses.back().until < unix_now()) {
      entry.excuses = {Excuse{}};  // a new session has not been touched
    }
  }
  return review;
}

}  // namespace kestrel::lab
