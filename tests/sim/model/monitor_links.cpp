// The monitor's judgment of when a router believes in a link.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration detection_with_bfd = Seconds{1};
constexpr Duration detection_without = Seconds{2};
constexpr Duration detection_at_rest = Milliseconds{3400};
constexpr Duration memory_of_flapping = Seconds{60};
constexpr Duration longest_probation = Seconds{16};
constexpr Duration shortest_distant_cut = Milliseconds{500};  // 0.9 s, less BFD's last interval
constexpr Duration longest_penalty = Seconds{45};
constexpr Duration time_to_resend = Milliseconds{400};

// Of round trips and turns: for TCP to answer, and for the router to look several times.
Duration slack(const Socket& socket, Duration lag) {
  return 10 * socket.cable->traits.delay + 8 * lag;
}

Duration detection_by(const Bfd& bfd) { return bfd.rests ? detection_at_rest : detection_with_bfd; }

// By when the link must be suspect, if it has been broken and watched since `from`. A resting BFD
// that stopped just before, as at a paused neighbor, is relied on until its own time is up.
Instant end_of_detection(const Bfd& bfd, Instant from, bool had_bfd) {
  if (had_bfd) return from + detection_by(bfd);
  const bool was_relied_on = bfd.rests && bfd.heard_until < from;
  return std::max(from + detection_without,
                  was_relied_on ? bfd.heard_until + detection_at_rest : from);
}

// Nothing can then be sent that would need an answer.
bool is_window_closed(const Socket& socket) {
  return socket.out.acknowledged == socket.out.known_read + socket.cable->traits.buffer;
}

}  // namespace

void Monitor::link_judged(const Neighbor& neighbor) {
  const RouterIndex index = index_of(neighbor.config().session.port);
  LiveSession& session = sessions_.at(index);
  const Socket& socket = *session.socket;
  link_regraded(neighbor);
  session.suspect_deadline = never;
  const Instant earlier = std::exchange(session.outage_deadline, never);
  if (neighbor.is_suspect() == (earlier == never)) count_moves(session);
  if (!neighbor.is_suspect()) return;
  session.suspect_deadline = last_heard_[index] + session.plan->hold_time + time_to_repair;
  session.outage_deadline = std::min(earlier, session.suspect_deadline);
  ++tally_.suspicions;
  const Cable& cable = *socket.cable;
  const Duration sound_for =
      witness_.world.now() - std::max(cable.mended_at, cable.back->mended_at);
  if (socket.broken_since() == never && !socket.peer->is_gone() &&
      sound_for > time_to_resend + 2 * cable.traits.delay) {
    fail(fmt::format("suspects its sound link to r{}: {}", index, neighbor.judge().reason()));
  }
}

void Monitor::link_regraded(const Neighbor& neighbor) {
  const LiveSession& session = sessions_.at(index_of(neighbor.config().session.port));
  reconsider_offers(*session.socket);
  if (neighbor.judge().is_cut()) check_grounds_for_cut(session);
}

void Monitor::link_rated(const Neighbor& neighbor) {
  const auto session = sessions_.find(index_of(neighbor.config().session.port));
  if (session == sessions_.end()) return;
  check_poor_link(session->second, {});
  after_reconfiguring();
}

// Each suspicion has been judged already.
void Monitor::check_poor_link(const LiveSession& session, Duration late) const {
  using enum Relationship;
  const Neighbor& neighbor = *session.neighbor;
  if (!neighbor.is_poor()) return;
  const Relationship kind = session.plan->relationship;
  if (kind == internal || kind == route_server || kind == route_server_client)
    fail(fmt::format("calls its link to r{} poor, though none of that kind is",
                     session.plan->who.index));
  const Cable& cable = *session.socket->cable;
  const Instant trouble =
      std::max({neighbor.history().last_suspect.value_or(Instant::min()), cable.bfd->found_fault_at,
                neighbor.history().suspicions > 0 ? cable.mended_at : Instant::min()});
  if (!neighbor.is_suspect() && witness_.world.now() > trouble + longest_penalty + late)
    fail(fmt::format("calls its sound link to r{} poor", session.plan->who.index));
}

// Only BFD's loss may cost a prefix its only way, or where it rests that of another link.
void Monitor::check_grounds_for_cut(const LiveSession& session) const {
  const Bfd& bfd = *session.socket->cable->bfd;
  if ((bfd.heartbeat == Heartbeat::heard && !bfd.rests) || bfd.heard_from == never ||
      session.plan->relationship == Relationship::route_server) {
    fail(fmt::format("takes its link to r{} for cut without grounds", session.plan->who.index));
  }
  // Only a customer's own report may shorten the wait on a distant link.
  const Cable& cable = *session.socket->cable;
  const Instant broken_since = session.socket->broken_since();
  if (session.plan->relationship != Relationship::customer && broken_since != never &&
      2 * cable.traits.delay >= Milliseconds{1} && bfd.was_heard_at(broken_since) &&
      broken_since - bfd.heard_from > Seconds{2} &&
      witness_.world.now() - broken_since < shortest_distant_cut) {
    fail(fmt::format("takes its link to r{} for cut too soon", session.plan->who.index));
  }
}

// Whether a link that had BFD, and has not flapped, has fallen wholly silent. A route server may
// blame itself for that, which tests/system/test_blips.py covers.
bool Monitor::must_be_cut(const LiveSession& session) {
  const Cable& cable = *session.socket->cable;
  const Instant broken_since = session.socket->broken_since();
  const Instant mended_at = std::max(cable.mended_at, cable.back->mended_at);
  return session.plan->relationship != Relationship::route_server &&
         session.plan->relationship != Relationship::route_server_client &&
         broken_since > *session.neighbor->history().last_up &&
         cable.bfd->was_heard_at(broken_since) &&
         session.socket->in().last_arrival <= broken_since &&
         (mended_at < *session.neighbor->history().last_up ||
          broken_since - mended_at > memory_of_flapping);
}

void Monitor::check_suspect_link(const LiveSession& session, Instant since, Duration late) const {
  const Socket& socket = *session.socket;
  const RouterIndex index = session.plan->who.index;
  const Instant now = witness_.world.now() - late;
  const bool is_cut = session.neighbor->judge().is_cut();
  if (const Instant broken_since = socket.broken_since(); broken_since != never) {
    if (!is_cut && must_be_cut(session) && !is_window_closed(socket) &&
        now - std::max(broken_since, since) > detection_by(*socket.cable->bfd)) {
      fail(fmt::format("keeps the routes of its cut link to r{}", index));
    }
  } else if (!socket.peer->is_gone()) {
    if (is_cut && now - since > Seconds{1})
      fail(fmt::format("does without its mended link to r{}", index));
    if (now - since > longest_probation + Seconds{1})
      fail(fmt::format("still suspects its mended link to r{}", index));
  }
}

void Monitor::check_links(Instant running_since, Duration worst_lag) const {
  const Instant now = witness_.world.now();
  for (const auto& [index, session] : sessions_) {
    const Socket& socket = *session.socket;
    const Cable& cable = *socket.cable;
    check_silence(session);
    const Instant since = std::max({running_since, *session.neighbor->history().last_up,
                                    cable.mended_at, cable.back->mended_at});
    const Duration late = slack(socket, worst_lag);
    check_poor_link(session, late);
    const Instant broken_since = socket.broken_since();
    if (session.neighbor->is_suspect()) {
      check_suspect_link(session, since, late);
    } else if (broken_since != never && !is_window_closed(socket)) {
      const bool had_bfd = broken_since >= since && cable.bfd->was_heard_at(broken_since);
      if (now - late > end_of_detection(*cable.bfd, std::max(broken_since, since), had_bfd))
        fail(fmt::format("still uses its broken link to r{}", index));
    }
  }
}

// Promise 2's first half.
void Monitor::check_silence(const LiveSession& session) const {
  Socket& socket = *session.socket;
  const Instant now = witness_.world.now();
  // A router that is kept from reading a full buffer cannot tell whether the neighbor is silent.
  if (socket.cable->back->read_rate != unlimited && socket.is_backed_up())
    socket.kept_backed_up_at = now;
  if (now - socket.in().last_arrival > session.plan->hold_time + Seconds{1} &&
      now - socket.kept_backed_up_at > Seconds{2}) {
    fail(fmt::format("promise 2: still believes in r{} after a hold time of silence",
                     session.plan->who.index));
  }
}

}  // namespace kestrel::sim
