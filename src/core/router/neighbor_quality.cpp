// The part of Neighbor that deals with a link that works badly (link_quality.hpp).

#include "core/router/neighbor.hpp"

namespace kestrel {

// Routers of one AS must rank a route alike, and a route server's sessions carry no traffic.
bool avoids_poor_link(const NeighborConfig& config) {
  using enum Relationship;
  const Relationship kind = config.session.relationship;
  return config.avoid_poor_link &&
         (kind == customer || kind == sibling || kind == peer || kind == provider);
}

void Neighbor::take_reading(const LinkReading& reading, Instant now) {
  quality_.note_reading(reading, now);
  if (now >= quality_.deadline()) timers_changed();
}

// Without BFD a link is never taken for cut, so only prepending can move a customer's traffic.
void Neighbor::follow_silence(Instant now) {
  const bool is_silent = judge_.is_suspect() && !judge_.is_on_probation();
  if (!std::exchange(is_silent_, is_silent) && is_silent) quality_.note_outage(now);
  const bool is_customer = config_.session.relationship == Relationship::customer;
  quality_.set_silent(judge_.is_suspect() && !has_heard_bfd_ && is_customer, now);
}

// The outage of a suspect link has been counted already.
void Neighbor::note_ending(const Connection::Ending& ending, Instant now) {
  const bool is_by_bfd =
      ending.notification && ending.notification->unwrapped().code == ErrorCode::bfd_down;
  if ((ending.is_path_dead || is_by_bfd) && !is_suspect()) quality_.note_outage(now);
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
