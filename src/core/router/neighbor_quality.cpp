// The part of Neighbor that deals with a link that works badly (link_quality.hpp).

#include "core/router/neighbor.hpp"

namespace kestrel {
namespace {

// TCP takes a round trip to measure the queue, so an earlier sign of it will do.
bool may_be_flooded(const ConnectionHealth& health, bool has_early_sign) {
  constexpr std::uint64_t smallest_flood = 4096;
  constexpr Duration longest_usual_queue = Milliseconds{250};  // with delayed acknowledgements
  return (health.bytes_received > smallest_flood || health.is_send_limited) &&
         (has_early_sign || health.slow_round_trip > longest_usual_queue + 4 * health.round_trip);
}

// TCP measures nothing by bytes that it has resent. So just after a first answer, a queue that has
// suddenly formed still looks like another cut.
bool is_early_relapse(Instant suspect_since, Instant now) {
  constexpr Duration time_to_measure_a_queue = Seconds{2};
  return now > suspect_since && now < suspect_since + time_to_measure_a_queue;
}

}  // namespace

// Routers of one AS must rank a route alike, and a route server's sessions carry no traffic.
bool avoids_poor_link(const NeighborConfig& config) {
  using enum Relationship;
  const Relationship kind = config.session.relationship;
  return config.avoid_poor_link &&
         (kind == customer || kind == sibling || kind == peer || kind == provider);
}

// A table that fills a slow link's queue makes it drop packets, and must not be demoted for that.
void Neighbor::take_reading(const LinkReading& reading, Instant now) {
  const Connection* connection = session_.established();
  const bool is_excused = connection != nullptr && reading.found.any() &&
                          may_be_flooded(parts_.host.health(connection->id), judge_.is_suspect());
  quality_.note_reading(is_excused ? LinkReading{reading.loss, {}} : reading, now);
  if (now >= quality_.deadline()) timers_changed();
}

// Without BFD a link is never taken for cut, so only prepending can move a customer's traffic.
void Neighbor::follow_silence(Instant now) {
  const bool is_silent = judge_.is_suspect() && !judge_.is_on_probation();
  if (!std::exchange(is_silent_, is_silent) && is_silent) {
    const ConnectionHealth health = parts_.host.health(session_.established()->id);
    const bool is_still_heard = health.silence < Milliseconds{100};
    const bool is_same_outage = is_early_relapse(history_.last_suspect.value_or(now), now);
    if (!is_same_outage && !may_be_flooded(health, is_still_heard)) quality_.note_outage(now);
  }
  const bool is_customer = config_.session.relationship == Relationship::customer;
  quality_.set_silent(judge_.is_suspect() && !has_heard_bfd_ && is_customer, now);
}

// The outage of a suspect link has been counted already. A reset by BFD alone is none, since a
// neighbor that stalls causes that too.
void Neighbor::note_ending(const Connection::Ending& ending, Instant now) {
  if (ending.is_path_dead && !is_suspect()) quality_.note_outage(now);
  is_silent_ = has_heard_bfd_ = false;
  quality_.set_silent(false, now);
  quality_.note_reading({}, now);
  timers_changed();
}

// Says when to call again.
Instant Neighbor::review_quality(Instant now) {
  const bool was_poor = is_poor();
  if (!quality_.review(now)) return quality_.deadline();
  if (is_poor() && !was_poor) ++history_.times_poor;
  if (is_poor()) {
    log("the link is poor: " + quality_.reason());
  } else if (was_poor) {
    log("the link is no longer poor");
  }
  if (is_poor() == was_poor) return quality_.deadline();
  update_profiles();
  for (NeighborObserver* observer : parts_.observers) observer->link_rated(*this);
  return quality_.deadline();
}

}  // namespace kestrel
