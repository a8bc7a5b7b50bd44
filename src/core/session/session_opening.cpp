// How a session comes up: dialling, the OPENs, and collisions.

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "core/session/session.hpp"

namespace kestrel {
namespace {

using enum SessionState;

constexpr Duration connect_retry = Seconds{2};
// The first calls after a path's return are often lost. The far end's carrier may come later, and
// an ARP request from during the cut fails all that wait for it within a second.
constexpr Duration eager_retry = Milliseconds{250};
constexpr Duration time_of_eagerness = Milliseconds{1100};
// Every so often an attempt gets longer, or a path with a round trip of seconds would never
// connect. Linux repeats the SYN meanwhile.
constexpr unsigned dials_to_a_patient_one = 7;
constexpr Duration further_wait = Seconds{3};
constexpr Duration shortest_open_wait = Seconds{15};
// A neighbor that hung and was then power-cycled sends no reset, and promise 3 allows a minute.
constexpr Duration longest_open_wait = Seconds{45};
constexpr Duration shortest_collision_wait = Seconds{1};
constexpr Duration longest_collision = Seconds{3};  // with a lost SYN
constexpr Duration time_to_read = Milliseconds{100};
constexpr Duration readiness_poll = Milliseconds{2};

Notification collision() { return {ErrorCode::connection_collision}; }

// Our SYN was acknowledged or refused.
bool is_answered(const ConnectionHealth& call) { return call.delivered > 0 || call.is_reset; }

// No route depends on this wait. A starved Kestrel's second thread can speak for it only once it
// has read our OPEN, so until then its silence says nothing (journal/bugs/561).
Duration wait_for_confirmation(const Agreement& agreement) {
  if (agreement.hold_time == Duration::zero() || agreement.theirs.is_from_kestrel())
    return longest_open_wait;
  return std::min<Duration>(agreement.hold_time, longest_open_wait);
}

}  // namespace

bool Session::accept(ConnectionId id, const Link& link, Instant now) {
  if (!enabled_ || now < refuses_until() || !host_.adopt(id, terms())) return false;
  // An upgrade has closed our call, but the neighbor may yet read its OPEN, and give up this
  // connection for that one. Only our next call is sure to reach it later.
  if (is_call_unanswered_ && may_dial(now) && state(now) < open_sent) {
    if (!outbound_) dial_at_ = now;
    listener_.timers_changed();
    return false;
  }
  if (established_ != nullptr && established_->is_abandoned_by_caller(now))
    drop(*established_, "the neighbor calls anew, and ignores the old connection", Weight::cause,
         now);
  if (established_ != nullptr) {
    // RFC 4271 §6.8: the established one stays. If the neighbor has restarted, a keepalive draws a
    // reset from it, and its next attempt succeeds.
    if (now - last_keepalive_ >= Seconds{1}) send_keepalive(*established_, now);
    if (config_.graceful_restart == GracefulRestart::off ||
        !established_->agreement.theirs.restarts_gracefully())
      return false;
    if (established_ == inbound_.get()) outbound_ = std::move(inbound_);
  }
  if (inbound_) fail(*inbound_, collision(), now);  // the neighbor has given up on it
  inbound_ = add_connection(id);
  send_open(*inbound_, link, now);
  return true;
}

void Session::connected(ConnectionId id, const Link& link, Instant now) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  // A passive neighbor at our own address is an application, so we have reached our own listener.
  if (passive_ && link.local.address == link.remote.address) {
    awaited_until_ = {};
    drop(*connection, {}, Weight::none, now);
    return;
  }
  if (std::exchange(keys_tried_, 0) > 1) host_.change_keys(id, config_.keys, config_);
  send_open(*connection, link, now);
}

SessionConfig Session::terms() const {
  SessionConfig terms = config_;
  if (longer_hold_time_ && listener_.may_lengthen_hold_time()) terms.hold_time = *longer_hold_time_;
  return terms;
}

// A neighbor ignores a call that is signed with a key that it lacks, so each key gets its turn.
SessionConfig Session::terms_of_next_call() {
  SessionConfig call = terms();
  if (!call.keys.empty()) std::swap(call.keys.front(), call.keys[keys_tried_++ % call.keys.size()]);
  return call;
}

std::optional<std::string> Session::concede(const Agreement& refused, const Notification& refusal) {
  if (refusal.code == ErrorCode::unacceptable_hold_time && listener_.may_lengthen_hold_time()) {
    const auto longer = next_longer_hold_time(Seconds{refused.ours.hold_time});
    if (!longer) return std::nullopt;
    longer_hold_time_ = longer;
    return fmt::format("offering {} s", longer->count());
  }
  return std::optional<std::string>{
      concessions_.note_refusal(refused.ours, refused.theirs, refusal)};
}

std::unique_ptr<Connection> Session::add_connection(ConnectionId id) {
  listener_.connection_added(id);
  return std::make_unique<Connection>(host_, id);
}

// A passive neighbor on a loopback address is an application, and we might reach ourselves there.
bool Session::may_dial(Instant now) const {
  const Address& address = config_.address;
  return !address.is_unspecified() && (!passive_ || (is_awaited(now) && !address.is_loopback()));
}

// Its restart timer starts when it notices the loss.
void Session::note_stale_routes_left(Duration time_to_notice, Instant now) {
  awaited_until_ = now + time_to_notice + own_restart_time;
  listener_.timers_changed();
}

void Session::path_returned(Instant now) {
  if (!waits_for_path_ || established_ != nullptr || now < eager_until_) return;
  // As one that has not had its time, it is no evidence that the neighbor is gone.
  if (outbound_ && outbound_->state == connect && !is_answered(host_.health(outbound_->id)))
    drop(*outbound_, {}, Weight::none, now);
  eager_until_ = now + time_of_eagerness;
  dial_at_ = std::min(dial_at_, now);
  listener_.timers_changed();
}

void Session::dial(Instant now) {
  if (!listener_.may_establish()) {
    dial_at_ = now + readiness_poll;
    return;
  }
  // After a pause of ours, the answer may be waiting for the host to report it.
  if (outbound_ && is_answered(host_.health(outbound_->id))) {
    dial_at_ = now + time_to_read;
    return;
  }
  if (outbound_ && is_call_eager_) drop(*outbound_, {}, Weight::none, now);
  if (outbound_ && ++unanswered_dials_ % (dials_to_a_patient_one + 1) == dials_to_a_patient_one) {
    dial_at_ = now + further_wait;
    return;
  }
  if (outbound_) {
    drop(*outbound_, "connect: no answer", Weight::failed_dial, now);
    // A host whose daemon is restarting refuses the call, but without a signature or GTSM's TTL.
    // A passive neighbor may be behind a firewall that drops every call.
    if (!inbound_ && !passive_ && !terms().is_signed() && !terms().ttl_security)
      listener_.given_up("it does not answer our call");
  }
  outbound_ = add_connection(host_.dial(terms_of_next_call()));
  is_call_eager_ = now + eager_retry < eager_until_;
  dial_at_ = now + (is_call_eager_ ? eager_retry : jittered(connect_retry));
  waits_for_path_ = true;
}

void Session::send_open(Connection& connection, const Link& link, Instant now) {
  connection.state = open_sent;
  if (is_outbound(connection)) is_call_unanswered_ = true;
  connection.link = link;
  connection.opened_at = now;
  connection.configured_send_hold_time = config_.send_hold_time;
  listener_.timers_changed();
  connection.start_hold_timers(
      std::clamp<Duration>(config_.hold_time, shortest_open_wait, longest_open_wait), now);
  Open open =
      concessions_.applied_to(make_open(self_, terms(), listener_.offers_catalogs(),
                                        listener_.reflects(), listener_.follows_restart(now)));
  // RFC 8538 §4.1: only the connection was lost, so we have gone on forwarding.
  if (open.restart && established_at_ != never) open.restart->forwarding = open.restart->families;
  connection.agreement.ours = concessions_.begin_call(open, &connection == outbound_.get());
  encode(connection.agreement.ours, connection.output());
  connection.flush(now);
}

std::expected<void, Notification> Session::handle_open(Connection& connection, Bytes body,
                                                       Instant now) {
  const auto open = decode_open(body);
  if (!open) return std::unexpected(open.error());
  concessions_.note_open(*open);
  if (concessions_.take_back_wrong_guess(&connection == outbound_.get()) ||
      concessions_.take_back_concession(make_open(self_, terms(), false),
                                        connection.agreement.ours))
    return std::unexpected(Notification{ErrorCode::configuration_changed});
  const auto agreement = negotiate(connection.agreement.ours, *open, config_);
  if (!agreement) return std::unexpected(agreement.error());
  if (established_ != nullptr && !give_way_to(*open, now)) return std::unexpected(collision());
  listener_.open_accepted(*open);
  connection.agreement = *agreement;
  connection.their_open.assign(body.begin(), body.end());
  connection.state = open_confirm;
  connection.start_hold_timers(wait_for_confirmation(*agreement), now);

  // RFC 4271 §6.8, RFC 6286 §2.3: the connection dialled by the higher identifier survives.
  const bool ours_survives = std::tie(self_.id, self_.asn) > std::tie(open->id, open->asn);
  const bool survives = ours_survives == (&connection == outbound_.get());
  const Connection* rival = rival_of(connection);
  if (survives && rival != nullptr && rival->state == open_confirm && rival->confirm_at == never &&
      rival->has_unread()) {
    // We are late, and the neighbor may have tired of waiting and established on the loser.
    connection.confirm_at = now + time_to_read;
  } else if (survives || rival == nullptr || rival->state == connect) {
    confirm(connection, now);
  } else if (rival->state == open_confirm) {
    return std::unexpected(collision());
  } else {
    // Confirming now could let the neighbor establish on the loser and close the winner. Its hold
    // timer may have run since our OPEN, so the wait for its answer on the winner has a limit.
    const Duration most_of_the_hold_time =
        std::min<Duration>(agreement->hold_time, longest_open_wait) * 2 / 3;
    connection.confirm_at =
        std::max(now + shortest_collision_wait, connection.opened_at + most_of_the_hold_time);
  }
  return {};
}

// RFC 4724 §4.2, but only for an OPEN that can be the same router's graceful restart. Any other may
// be from a second speaker on its host. If the first is gone, our keepalive draws a reset.
bool Session::give_way_to(const Open& open, Instant now) {
  const Open& known = established_->agreement.theirs;
  if (!open.restarts_gracefully() || open.id != known.id || open.asn != known.asn) return false;
  if (open == known && now < established_at_ + longest_collision) return false;
  established_->ending.is_ours = false;
  drop(*established_, "the neighbor has opened a new session", Weight::cause, now);
  return true;
}

void Session::confirm(Connection& connection, Instant now) {
  if (Connection* rival = rival_of(connection)) fail(*rival, collision(), now);
  if (!listener_.may_establish()) {
    connection.confirm_at = now + readiness_poll;
    return;
  }
  connection.confirm_at = never;
  // Covered first, since we may lose the processor as the KEEPALIVE leaves.
  const Duration hold_time = connection.agreement.hold_time;
  if (hold_time != Duration::zero() && connection.has_room())
    host_.cover_keepalives(connection.id, hold_time);
  encode_keepalive(connection.output());
  send_keepalive(connection, now);
  if (connection.heard_keepalive) establish(connection, now);
}

void Session::establish(Connection& connection, Instant now) {
  if (Connection* rival = rival_of(connection)) fail(*rival, collision(), now);
  connection.state = SessionState::established;
  established_ = &connection;
  unanswered_dials_ = 0;
  is_call_unanswered_ = false;
  passed_limit_at_.reset();
  if (const Duration hold_time = connection.agreement.hold_time;
      hold_time != wait_for_confirmation(connection.agreement))
    connection.start_hold_timers(hold_time, now);
  // After a pause, the whole handshake may have been waiting for longer than the hold time.
  connection.check_hold_timer_soon(now);
  // Attempts that failed before the neighbor first came up are no longer of interest, unless they
  // explain a missing capability.
  const bool is_first = std::exchange(established_at_, now) == never;
  concessions_.note_established(&connection == outbound_.get());
  if (is_first && !concessions_.was_refused()) last_error_.clear();
  if (connection.agreement.tells_who_reflects()) {
    connection.we_reflect = connection.agreement.ours.reflects == true;
    connection.neighbor_reflects = connection.agreement.theirs.reflects == true;
  }
  listener_.session_established(now);
  tell_whether_we_reflect(now);
}

Connection& Session::take_over(ConnectionId id, bool is_outbound) {
  established_ = ((is_outbound ? outbound_ : inbound_) = add_connection(id)).get();
  established_->state = SessionState::established;
  return *established_;
}

void Session::end_collision_wait(Connection& connection, Instant now) {
  const Duration hold_time = connection.agreement.hold_time;
  // If it is we who stalled, the answer on the winner is waiting to be read; or else the neighbor's
  // hold timer may expire before a KEEPALIVE arrives, and end a session that we have just begun.
  if (rival_of(connection)->has_unread()) {
    connection.confirm_at = now + time_to_read;
  } else if (hold_time != Duration::zero() && now - connection.confirm_at > hold_time / 4) {
    fail(connection, collision(), now);
  } else {
    confirm(connection, now);
  }
}

}  // namespace kestrel
