// The monitor's judgment of what may wait at all: see docs/output.md.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration cost_of_a_mute_source = Seconds{2};
constexpr Duration time_to_reply = Seconds{1};
// The router's own source may say WAIT, and so may those of the holds that the answer must not
// pass.
constexpr Duration time_to_answer = Seconds{20};
// A prefix that keeps falling back on one route waits for a random time instead.
constexpr unsigned changes_of_a_flapping_route = 5;
constexpr Duration memory_of_a_change = Seconds{10};
constexpr Duration longest_back_off = Milliseconds{4010};

}  // namespace

void Monitor::note_installation(const Prefix& prefix) {
  const Instant now = witness_.world.now();
  note_provenance(prefix);
  last_change_ = now;
  unsigned& changes = changes_in_a_row_[prefix];
  changes = now - std::exchange(installed_at_[prefix], now) > memory_of_a_change ? 1 : changes + 1;
}

// The router is idle, and the neighbor's socket has room.
void Monitor::check_withdrawal_may_wait(const LiveSession& session, const Prefix& prefix) const {
  if (!witness_.checks_waits || end_of_gates(prefix) >= witness_.world.now()) return;
  fail(fmt::format("keeps r{} waiting for the withdrawal of {}, having {}", session.plan->who.index,
                   to_string(prefix), describe(installed(prefix))));
}

// The same. A source that replies to questions may be waited for until the deadline.
void Monitor::check_route_may_wait(const LiveSession& session, const Prefix& prefix,
                                   const Transcript::Told& told) const {
  if (!witness_.checks_waits) return;
  Instant since = std::max({changed_at_.at(prefix), session.socket->out.blocked_at, running_since_,
                            end_of_gates(prefix)});
  // New rules can put a route out of date that has not changed for long.
  if (told.stale_since != never)
    since = std::max(since, std::min(told.stale_since, reconfigured_at_));
  const std::optional<Route> route = installed(prefix);
  if (route && route->from != nullptr)
    since = std::max(since, session_with(route->from->who.index)->in().transcript.spoke_at);
  const auto changes = changes_in_a_row_.find(prefix);
  const bool flaps =
      changes != changes_in_a_row_.end() && changes->second >= changes_of_a_flapping_route;
  const Duration wait = less_excuses(witness_.world.now() - since, session, prefix, told);
  if (wait <= (flaps ? longest_back_off : cost_of_a_mute_source) + 2 * worst_lag_) return;
  fail(fmt::format("has kept r{} waiting {} ms for {}, {}", session.plan->who.index,
                   wait / Milliseconds{1}, to_string(prefix), describe(route)));
}

void Monitor::note_question_or_reply(const LiveSession& session, const catalogs::Record& record,
                                     Transcript::Statement& statement) {
  using enum catalogs::Kind;
  Transcript& transcript = session.socket->out.transcript;
  const bool is_answer = record.kind == answer || record.kind == answer_route;
  const Transcript::Question question = record.kind == ask_route || record.kind == answer_route
                                            ? Transcript::about_a_route + record.serial
                                            : record.path;
  if (record.kind == ask || record.kind == ask_route) {
    ++tally_.questions;
    statement.questions.push_back(question);
    session.socket->in().transcript.asked_about.insert(question);
  }
  if (record.kind == path) transcript.paths.insert(record.path);
  if (is_answer) transcript.unanswered.erase(question);
  if (record.kind == wait) transcript.said_wait_at = witness_.world.now();
  statement.replies_to_questions |= is_answer || record.kind == wait;
}

void Monitor::hear_questions(Socket& socket, const Transcript::Statement& statement) const {
  const Instant now = witness_.world.now();
  if (statement.replies_to_questions) socket.in().transcript.spoke_at = now;
  Transcript& out = socket.out.transcript;
  for (const Transcript::Question question : statement.questions) {
    if (question >= Transcript::about_a_route || out.paths.contains(question))
      out.unanswered.try_emplace(question, now);
  }
}

void Monitor::check_answers() const {
  const Instant now = witness_.world.now();
  for (const auto& [index, session] : sessions_) {
    const Stream& stream = session.socket->out;
    if (stream.is_blocked) continue;
    for (const auto& [path, since] : stream.transcript.unanswered) {
      const Instant from = std::max({since, stream.blocked_at, running_since_}) + 4 * worst_lag_;
      if (now > from + time_to_answer ||
          now > std::max(from, stream.transcript.said_wait_at) + time_to_reply)
        fail(fmt::format("leaves r{}'s question about path {} unanswered", index, path));
    }
  }
}

}  // namespace kestrel::sim
