// The monitor's judgment of the markers of a wave: see docs/order.md.

#include "sim/model/monitor.hpp"
#include "sim/world/narration.hpp"

namespace kestrel::sim {
namespace {

constexpr Duration cost_of_a_busy_neighbor = Seconds{2};
constexpr Duration longest_gathering = Milliseconds{100};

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
    session.socket->out.transcript.stage = record.stage;
    if (is_busy) said_busy_at_ = last_change_ = witness_.world.now();
    is_done = std::exchange(session.socket->out.transcript.has_said_busy, is_busy) && !is_busy;
    tally_.waves += is_done ? 1 : 0;
  }
  return is_done;
}

void Monitor::hear_marker(Socket& socket, const Transcript::Statement& statement) const {
  Transcript& transcript = socket.in().transcript;
  const Instant now = witness_.world.now();
  if (transcript.heard_busy_at > transcript.heard_done_at) transcript.delivered_at = now;
  if (!statement.is_busy ||
      *statement.is_busy == (transcript.heard_busy_at > transcript.heard_done_at))
    return;
  // Several markers may be read at one moment.
  const Instant latest = std::max(transcript.heard_busy_at, transcript.heard_done_at);
  (*statement.is_busy ? transcript.heard_busy_at : transcript.heard_done_at) =
      std::max(now, latest + Duration{1});
}

// Only the router knows which changes it has let pass.
bool Monitor::passes_as_lone(const Prefix& prefix) const {
  const Table& table = router_.rib().table();
  const PrefixId id = table.prefixes.find(prefix);
  return id != PrefixIndex::absent && router_.output().gates().lone().has(table.rows.row_of(id));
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
    if (passes_as_lone(prefix)) continue;
    fail(fmt::format("tells r{} that it is done up to stage {}, but for {} has {} in place of {}",
                     session.plan->who.index, stage, to_string(prefix), describe(held),
                     describe(due ? &*due : nullptr)));
  }
}

// Until when routes may have waited for a wave. A neighbor gains time only by what others deliver.
Instant Monitor::end_of_gates() const {
  const Instant now = witness_.world.now();
  Duration round_trip{};
  for (const auto& [index, session] : sessions_)
    round_trip = std::max(round_trip, 2 * session.socket->cable->traits.delay);
  const Instant end_of_gathering =
      std::min(now, last_change_ + longest_gathering + 3 * round_trip + 2 * worst_lag_);
  Instant end = gates_ended_at_;
  // Those whom it has told may have gone since.
  if (now <= said_busy_at_ + cost_of_a_busy_neighbor) end = std::max(end, end_of_gathering);
  for (const auto& [index, session] : sessions_) {
    const Stream& out = session.socket->out;
    const Transcript& in = session.socket->in().transcript;
    if (out.transcript.has_said_busy || (out.is_blocked && in.offers_catalogs))
      end = std::max(end, end_of_gathering);
    if (in.heard_busy_at == Instant::min()) continue;
    Instant since = in.heard_busy_at;
    for (const auto& [other_index, other] : sessions_) {
      if (other_index != index) since = std::max(since, other.socket->in().transcript.delivered_at);
    }
    const Instant until = in.heard_busy_at > in.heard_done_at ? now : in.heard_done_at;
    end = std::max(end, std::min(until, since + cost_of_a_busy_neighbor));
  }
  return gates_ended_at_ = end;
}

}  // namespace kestrel::sim
