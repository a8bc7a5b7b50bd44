// The monitor's judgment of the markers of a wave: see docs/order.md.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration memory_of_a_large_change = Milliseconds{2500};
constexpr Duration longest_gathering = Milliseconds{100};

Duration cost_of_a_busy_neighbor(const Router& router) {
  return Seconds{2} * router.output().order().sizes().stretch;
}

}  // namespace

// Returns whether the message ends a wave.
bool Monitor::note_markers(const LiveSession& session, std::span<const catalogs::Record> records,
                           Transcript::Statement& statement) {
  using enum catalogs::Kind;
  bool is_done = false;
  for (const catalogs::Record& record : records) {
    catalogs::require(!is_done || (record.kind != announce && record.kind != withdraw),
                      "a route follows \"done\" in its round");
    if (record.kind != marker) continue;
    narrate(witness_.world, "r{} tells r{} of stage {}", blueprint_.self.index,
            session.plan->who.index, record.stage);
    const bool is_busy = record.stage != catalogs::last_stage;
    statement.is_busy = is_busy;
    statement.is_outside = record.is_outside;
    statement.begins_wave |= is_busy && !record.is_outside;
    statement.leaves_wave |= record.is_outside;
    session.socket->out.transcript.stage = record.stage;
    if (is_busy) said_busy_at_ = last_change_ = witness_.world.now();
    is_done = std::exchange(session.socket->out.transcript.has_said_busy, is_busy) && !is_busy;
    tally_.waves += is_done ? 1 : 0;
  }
  return is_done;
}

void Monitor::hear_marker(Socket& socket, const Transcript::Statement& statement) {
  Transcript& transcript = socket.in().transcript;
  const bool was_busy = transcript.heard_busy_at > transcript.heard_done_at;
  if (statement.begins_wave || (was_busy && !transcript.heard_outside))
    transcript.end_of_wave = statement.end;
  if (statement.leaves_wave || (statement.is_busy && transcript.heard_outside))
    transcript.end_of_mixture = statement.end;
  if (statement.end <= transcript.end_of_wave) {
    for (const Prefix& prefix : statement.prefixes) brought_at_[prefix] = witness_.world.now();
    of_wave_.insert(statement.prefixes.begin(), statement.prefixes.end());
  }
  // A router that wakes from a pause may have given up on the sender, whose routes then count too.
  const bool may_be_given_up = was_busy && transcript.heard_busy_at < running_since_;
  if (statement.end > transcript.end_of_wave || statement.end <= transcript.end_of_mixture ||
      may_be_given_up) {
    for (const Prefix& prefix : statement.prefixes) count_change(prefix);
  }
  if (statement.is_busy) transcript.heard_outside = statement.is_outside;
  if (statement.is_busy && *statement.is_busy != was_busy) {
    // Several markers may be read at one moment.
    const Instant latest = std::max(transcript.heard_busy_at, transcript.heard_done_at);
    (was_busy ? transcript.heard_done_at : transcript.heard_busy_at) =
        std::max(witness_.world.now(), latest + Duration{1});
  }
  if (was_busy || statement.begins_wave) excuse_others(transcript);
}

// One wave excuses a neighbor for as long as it has lasted, and only until that has been given up.
void Monitor::excuse_others(const Transcript& delivering) const {
  const Instant now = witness_.world.now();
  for (const auto& [index, session] : sessions_) {
    Transcript& in = session.socket->in().transcript;
    const Instant since = std::max(in.heard_busy_at, in.excused_until);
    if (&in == &delivering || in.heard_busy_at <= in.heard_done_at ||
        now > since + cost_of_a_busy_neighbor(router_) + worst_lag_)
      continue;
    const Instant began = std::max(delivering.heard_busy_at, in.heard_busy_at);
    in.excused_until = std::max(since, in.heard_busy_at + (now - began));
  }
}

// A change is a wave's if a busy neighbor has brought it, or if it is among so many as to start
// one. A prefix that is waiting already goes on with that.
void Monitor::note_provenance(const Prefix& prefix) {
  const Instant now = witness_.world.now();
  const Instant brought_at =
      std::exchange(brought_at_.try_emplace(prefix, never).first->second, never);
  if (brought_at == now) return;
  if (brought_at == never && end_of_gates(prefix) < now) of_wave_.erase(prefix);
  count_change(prefix);
}

// What is read counts even if the route stays.
void Monitor::count_change(const Prefix& prefix) {
  const Instant now = witness_.world.now();
  if (other_changes_.empty() || other_changes_.back() != now) just_changed_.clear();
  if (std::exchange(counted_at_[prefix], now) != now) other_changes_.push_back(now);
  just_changed_.push_back(prefix);
  while (!other_changes_.empty() &&
         other_changes_.front() < now - memory_of_a_large_change - worst_lag_)
    other_changes_.pop_front();
  if (other_changes_.size() <= router_.output().order().sizes().large) return;
  of_wave_.insert(just_changed_.begin(), just_changed_.end());
  just_changed_.clear();
}

// So do the routes that must move because the link goes out of use, or returns.
void Monitor::count_moves(const LiveSession& session) {
  for (const auto& [prefix, attributes] : session.socket->in().transcript.heard) {
    if (installed(prefix) != expected(prefix)) count_change(prefix);
  }
}

// Only the router knows which changes it has taken out of a wave. One that sweeps takes along what
// a held row may send meanwhile, but not what follows the hold.
bool Monitor::is_let_pass(const Prefix& prefix) const {
  const Table& table = router_.rib().table();
  const PrefixId id = table.prefixes.find(prefix);
  if (id == PrefixIndex::absent) return false;
  const RowId row = table.rows.row_of(id);
  const Exporter& output = router_.output();
  return !output.gates().of_wave().has(row) ||
         (output.order().sizes().sweeps && output.holds().active().has(row));
}

// No route leaves after "done": the neighbor has all that follows from what the router has read.
// A colleague that is told of a later stage than the first has our own and our customers' routes.
void Monitor::check_done(const LiveSession& session, std::uint8_t stage) const {
  const auto is_from_below = [](const std::optional<Route>& route) {
    return route && (route->from == nullptr || route->from->relationship == Relationship::customer);
  };
  const ByPrefix<Transcript::Told>& told = session.socket->out.transcript.told;
  for (const auto& [prefix, changed] : changed_at_) {
    const std::optional<Route> route = expected(prefix);
    if (route && is_bulky(route->attributes)) continue;
    if (stage != catalogs::last_stage && !is_from_below(route)) continue;
    const auto due = route ? exported(side_of(session), prefix, *route) : std::nullopt;
    const auto found = told.find(prefix);
    const Attributes* held = found == told.end() ? nullptr : found->second.attributes.get();
    if (held == nullptr ? !due : due == *held) continue;
    if (is_let_pass(prefix)) continue;
    fail(fmt::format("tells r{} that it is done up to stage {}, but for {} has {} in place of {}",
                     session.plan->who.index, stage, to_string(prefix), describe(held),
                     describe(due ? &*due : nullptr)));
  }
}

// Until when the prefix may have waited for a wave. One that sweeps takes any prefix along.
Instant Monitor::end_of_gates(const Prefix& prefix) const {
  if (!of_wave_.contains(prefix) && !router_.output().order().sizes().sweeps) return Instant::min();
  const Instant now = witness_.world.now();
  Duration round_trip{};
  // A link that has just failed may have set the time to gather.
  for (const auto& [index, plan] : blueprint_.neighbors) {
    round_trip =
        std::max(round_trip, 2 * witness_.network.cable(blueprint_.self.index, index).traits.delay);
  }
  const Instant end_of_gathering =
      std::min(now, last_change_ + longest_gathering + 3 * round_trip + 2 * worst_lag_);
  Instant end = gates_ended_at_;
  // Those whom it has told may have gone since.
  if (now <= said_busy_at_ + cost_of_a_busy_neighbor(router_))
    end = std::max(end, end_of_gathering);
  for (const auto& [index, session] : sessions_) {
    const Stream& out = session.socket->out;
    const Transcript& in = session.socket->in().transcript;
    if (out.transcript.has_said_busy || (out.is_blocked && in.offers_catalogs))
      end = std::max(end, end_of_gathering);
    if (in.heard_busy_at == Instant::min()) continue;
    const Instant since = std::max(in.heard_busy_at, in.excused_until);
    const Instant until = in.heard_busy_at > in.heard_done_at ? now : in.heard_done_at;
    end = std::max(end, std::min(until, since + cost_of_a_busy_neighbor(router_)));
  }
  return gates_ended_at_ = end;
}

}  // namespace kestrel::sim
