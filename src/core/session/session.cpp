#include "core/session/session.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel {
namespace {

using enum SessionState;

constexpr Duration redial_after_loss = Seconds{1};
constexpr Duration first_back_off = Seconds{4};
// Nothing tells us when the cause is gone, and promise 3's minute must do for the routes as well.
constexpr Duration longest_back_off = Seconds{30};
constexpr Duration steady_session = Seconds{60};

// RFC 6608 §4.
std::unexpected<Notification> out_of_turn(ErrorCode code, Message message) {
  return std::unexpected(Notification{code, {}, {std::to_underlying(message.type)}});
}

// A starved router may read a whole handshake at once, up to the neighbor's giving up on it.
bool leads_only_to_a_notification(Bytes input) {
  while (const std::optional<Message> message = frame_message(input).value_or(std::nullopt)) {
    if (message->type != MessageType::keepalive) return message->type == MessageType::notification;
    input = input.subspan(message->size());
  }
  return false;
}

// Only its own NOTIFICATION can rule that out, since ours may never have reached it.
bool may_keep_our_routes(const Connection& ended) {
  const Agreement& agreement = ended.agreement;
  if (!agreement.ours.restarts_gracefully() || !agreement.theirs.restart) return false;
  const Connection::Ending& ending = ended.ending;
  return ending.is_ours || !ending.notification ||
         (agreement.restarts_on_notification() &&
          ending.notification->code != ErrorCode::hard_reset);
}

}  // namespace

Session::Session(Speaker self, SessionConfig config, bool passive, Host& host,
                 SessionListener& listener, std::uint64_t seed, Instant now)
    : self_{self},
      config_{std::move(config)},
      passive_{passive},
      host_{host},
      listener_{listener},
      random_{static_cast<std::uint32_t>(seed)},
      dial_at_{now},
      refuse_until_{now} {}

// The last byte of a message that is only partly dealt with counts as unread, so that the caller
// has something to come back with.
Bytes Session::received(ConnectionId id, Bytes bytes, Instant now) {
  Connection* connection = find(id);
  if (connection == nullptr || bytes.empty()) return {};
  if (connection != established_) listener_.timers_changed();
  if (connection == established_ && !paused_message_.empty()) {
    Buffer body = std::exchange(paused_message_, {});
    if (const auto handled = listener_.catalog_message_received(body.bytes(), now); !handled) {
      fail(*connection, handled.error(), now);
      return {};
    }
    if (listener_.has_paused()) {
      paused_message_ = std::move(body);
      return bytes;
    }
    bytes = bytes.subspan(1);
  }
  Bytes unread;
  const auto framing = connection->read_messages(bytes, now, [&](Message message, Bytes& rest) {
    if (connection->state == open_confirm && message.type == MessageType::keepalive &&
        leads_only_to_a_notification(rest))
      return true;
    if (const auto handled = handle(*connection, message, now); !handled) {
      fail(*connection, handled.error(), now);
    } else if (message.type == MessageType::update) {
      listener_.take_more_updates(rest);
    } else if (message.type == MessageType::catalogs && listener_.has_paused()) {
      paused_message_.append(message.body);
      unread = bytes.last(std::exchange(rest, {}).size() + 1);
    }
    return connection->state != idle;
  });
  if (!framing) fail(*connection, framing.error(), now);
  return unread;
}

void Session::writable(ConnectionId id, Instant now) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  connection->unblock();
  connection->flush(now);
}

void Session::closed(ConnectionId id, std::string_view reason, Instant now) {
  Connection* connection = find(id);
  if (connection == nullptr) return;
  const Connection* rival = rival_of(*connection);
  const bool lost_a_collision = rival != nullptr && rival->state >= open_sent;
  const bool is_our_call = connection == outbound_.get();
  const auto may_mind_our_open = [&] {
    if (connection->state != open_sent) return connection->state >= open_confirm;
    // A caller that says nothing may be a health check, so our own calls do the guessing if they
    // can.
    if (!is_our_call && concessions_.has_hung_up_on_our_calls()) return false;
    // A router that is idle or shut down closes without reading.
    const ConnectionHealth health = host_.health(id);
    return !health.is_reset && !health.is_awaiting_ack;
  };
  if (established_ == nullptr && !lost_a_collision && may_mind_our_open())
    concessions_.note_hang_up(is_our_call);
  connection->ending.is_ours = false;
  drop(*connection, std::string{reason}, lost_a_collision ? Weight::none : Weight::lost_connection,
       now);
}

Instant Session::run_timers(Instant now) {
  if (outbound_) run_timers(*outbound_, now);
  if (inbound_) run_timers(*inbound_, now);
  if (outbound_ && outbound_->state == connect && !may_dial(now))
    drop(*outbound_, {}, Weight::none, now);
  const auto wants_to_dial = [&] {
    return enabled_ && may_dial(now) && (!outbound_ || outbound_->state == connect) &&
           (!inbound_ || inbound_->state < open_confirm);
  };
  if (now >= std::max(dial_at_, restart_at()) && wants_to_dial()) dial(now);
  closed_.clear();

  Instant next = wants_to_dial() ? std::max(dial_at_, restart_at()) : never;
  for (const Connection* connection : {outbound_.get(), inbound_.get()}) {
    if (connection == nullptr) continue;
    next = std::min(
        {next, connection->keepalive_due, connection->confirm_at, connection->next_hold_check()});
  }
  return next;
}

void Session::reset(const Notification& reason, Instant now) {
  if (outbound_) fail(*outbound_, reason, now);
  if (inbound_) fail(*inbound_, reason, now);
  listener_.given_up(to_string(reason));
}

void Session::path_failed(const std::string& reason, Instant now) {
  const bool was_established = established_ != nullptr;
  if (was_established) established_->ending.is_path_dead = true;
  if (outbound_) drop(*outbound_, reason, Weight::lost_connection, now);
  if (inbound_) drop(*inbound_, reason, Weight::lost_connection, now);
  waits_for_path_ |= was_established;
  listener_.given_up(reason);
}

void Session::disable(const Notification& reason, Instant now) {
  enabled_ = false;
  reset(reason, now);
}

void Session::disable_for_restart(Instant now) {
  enabled_ = false;
  path_failed("closed for a graceful restart", now);
}

void Session::enable(Instant now) {
  enabled_ = true;
  passed_limit_at_.reset();
  end_back_off(now);
}

void Session::end_back_off(Instant now) {
  back_off_ = {};
  dial_at_ = refuse_until_ = now;
  listener_.timers_changed();
}

void Session::set_restart_time(std::optional<Seconds> time) {
  restart_time_ = time;
  if (!time) passed_limit_at_.reset();
}

Instant Session::restart_at() const {
  return passed_limit_at_ && restart_time_ ? *passed_limit_at_ + *restart_time_ : Instant::min();
}

std::optional<Seconds> Session::restart_in(Instant now) const {
  if (!enabled_ || now >= restart_at()) return std::nullopt;
  return std::chrono::ceil<Seconds>(restart_at() - now);
}

Session::BackOff Session::back_off() const { return {back_off_, refuse_until_, passed_limit_at_}; }

void Session::resume(const BackOff& back_off, Instant now) {
  end_back_off(now);
  back_off_ = back_off.length;
  refuse_until_ = back_off.refuse_until;
  dial_at_ = std::max(now, refuse_until_);
  waits_for_path_ = false;
  passed_limit_at_ = restart_time_ ? back_off.passed_limit_at : std::nullopt;
}

void Session::reconfigure(Speaker self, const SessionConfig& config, bool passive, Instant now) {
  passive_ = passive;
  listener_.timers_changed();
  for (Connection* connection : {outbound_.get(), inbound_.get()}) {
    // One that is established goes on with them.
    if (connection == nullptr || connection == established() || listener_.offers_catalogs())
      continue;
    // Until the neighbor's OPEN is read, it may yet take up our offer.
    const Agreement& agreement = connection->agreement;
    if (connection->state == open_sent ? agreement.ours.catalogs : agreement.catalogs)
      fail(*connection, {ErrorCode::configuration_changed}, now);
  }
  if (can_go_on_with(self, config)) {
    if (config.keys != config_.keys) roll_keys_over(config, now);
    config_ = config;
    tell_whether_we_reflect(now);
    return;
  }
  end_back_off(now);
  reset({ErrorCode::configuration_changed}, now);
  self_ = self;
  config_ = config;
  longer_hold_time_.reset();
  concessions_ = {};
  last_error_weight_ = Weight::none;  // the new settings may fail in a new way
}

bool Session::can_go_on_with(Speaker self, SessionConfig config) const {
  // Its default depends on the neighbor, so only the connection can tell whether it changes.
  if (established_ != nullptr &&
      established_->send_hold_time(config.send_hold_time) == established_->send_hold_time()) {
    config.send_hold_time = config_.send_hold_time;
  }
  if (established_ != nullptr && !established_->agreement.theirs.reflects.has_value())
    config.negotiates_meds = config_.negotiates_meds;  // it means nothing to this neighbor
  if (established_ != nullptr && config.admits(established_->agreement.theirs.asn))
    config.asn_spans = config_.asn_spans;
  // Only our asking for help binds the neighbor.
  if (config.graceful_restart != GracefulRestart::on &&
      config_.graceful_restart != GracefulRestart::on)
    config.graceful_restart = config_.graceful_restart;
  if (can_roll_over(config_.keys, config.keys)) config.keys = config_.keys;
  return self == self_ && config == config_;
}

void Session::roll_keys_over(const SessionConfig& next, Instant now) {
  keys_tried_ = 0;
  for (const Connection* connection : {outbound_.get(), inbound_.get()}) {
    if (connection != nullptr) host_.change_keys(connection->id, config_.keys, next);
  }
  // Only a segment tells the neighbor which key we ask for.
  if (established_ != nullptr && established_->agreement.hold_time != Duration::zero()) {
    established_->keepalive_due =
        std::min(established_->keepalive_due, std::max(now, last_keepalive_ + Seconds{1}));
  }
}

bool Session::request_refresh(Instant now) {
  if (established_ == nullptr || !established_->agreement.theirs.route_refresh) return false;
  for (const Family family : all_families) {
    if (established_->agreement.families[family]) {
      encode_route_refresh(family, established_->output());
    }
    if (established_->agreement.has_flowspec(family))
      encode_route_refresh(family, established_->output(), flowspec_safi);
  }
  established_->flush(now);
  return true;
}

// A reload may have changed that since our OPEN.
void Session::tell_whether_we_reflect(Instant now) {
  if (established_ == nullptr || !established_->agreement.tells_who_reflects()) return;
  const bool reflects = listener_.reflects();
  if (std::exchange(established_->we_reflect, reflects) == reflects) return;
  encode_reflector_notice(reflects, established_->output());
  established_->flush(now);
}

Instant Session::hasten_keepalive(Instant now) {
  if (established_ == nullptr || established_->keepalive_due == never) return never;
  // On a grid, so that one wake-up serves many neighbors.
  using Tick = std::chrono::duration<std::int64_t, std::ratio<1, 20>>;
  const Instant soonest = std::chrono::ceil<Tick>(std::max(now, last_keepalive_ + Seconds{1}));
  return established_->keepalive_due = std::min(established_->keepalive_due, soonest);
}

SessionState Session::state(Instant now) const {
  if (!enabled_ || now < refuses_until()) return idle;
  return std::max({active, outbound_ ? outbound_->state : idle, inbound_ ? inbound_->state : idle});
}

std::optional<Instant> Session::confirming_since() const {
  std::optional<Instant> since;
  for (const Connection* connection : {outbound_.get(), inbound_.get()}) {
    if (connection != nullptr && connection->state == open_confirm)
      since = std::max(since, std::optional{connection->opened_at});
  }
  return since;
}

Connection* Session::find(ConnectionId id) const {
  if (outbound_ && outbound_->id == id) return outbound_.get();
  return inbound_ && inbound_->id == id ? inbound_.get() : nullptr;
}

Connection* Session::rival_of(const Connection& connection) const {
  return &connection == outbound_.get() ? inbound_.get() : outbound_.get();
}

void Session::send_keepalive(Connection& connection, Instant now) {
  // Bytes that are still waiting will do as well, and a stuck neighbor's queue must not grow.
  if (connection.has_room()) encode_keepalive(connection.output());
  connection.unblock();  // the news that there is room may be a long round of reads away
  connection.flush(now);
  last_keepalive_ = now;
  listener_.timers_changed();
  const Duration hold_time = connection.agreement.hold_time;
  if (hold_time == Duration::zero()) return;
  // On whole seconds of the host's clock, so that one wake-up serves many neighbors.
  connection.keepalive_due =
      std::max<Instant>(std::chrono::floor<Seconds>(now + hold_time / 3), now + Seconds{1});
}

std::expected<void, Notification> Session::handle(Connection& connection, Message message,
                                                  Instant now) {
  if (message.type == MessageType::notification) {
    handle_notification(connection, decode_notification(message.body), now);
    return {};
  }
  if (message.type == MessageType::catalogs && !connection.agreement.catalogs) {
    return std::unexpected(bad_message_type(message.type));
  }
  if (connection.state == open_sent) {
    if (message.type == MessageType::open) return handle_open(connection, message.body, now);
    return out_of_turn(ErrorCode::unexpected_in_open_sent, message);
  }
  if (connection.state == open_confirm) {
    if (message.type == MessageType::keepalive) {
      connection.heard_keepalive = true;
      if (connection.confirm_at == never) establish(connection, now);
      return {};
    }
    if (!connection.heard_keepalive || !listener_.may_establish()) {
      return out_of_turn(ErrorCode::unexpected_in_open_confirm, message);
    }
    confirm(connection, now);  // the neighbor has settled on this connection
  }
  return handle_established(message, now);
}

void Session::handle_notification(Connection& connection, const Notification& received,
                                  Instant now) {
  const Notification notification = received.unwrapped();
  std::string reason = "received " + to_string(notification);
  const std::optional<std::string> concession = concede(connection.agreement, notification);
  if (concession) reason += fmt::format(", so {} from now on", *concession);
  connection.ending = {false, std::make_unique<Notification>(received)};
  const Weight weight = weight_of(notification, connection);
  drop(connection, reason, weight, now);
  if (received.is_cease() && weight == Weight::cause && established_ == nullptr)
    listener_.given_up(reason);
  if (!concession) back_off_after(notification, now);
}

std::expected<void, Notification> Session::handle_established(Message message, Instant now) {
  if (message.type == MessageType::update) return listener_.update_received(message.body, now);
  if (message.type == MessageType::catalogs)
    return listener_.catalog_message_received(message.body, now);
  if (message.type == MessageType::open) {
    return out_of_turn(ErrorCode::unexpected_in_established, message);
  }
  if (message.type == MessageType::route_refresh) {
    if (const auto family = decode_route_refresh(message.body))
      listener_.refresh_requested(*family);
    if (const auto family = decode_route_refresh(message.body, flowspec_safi))
      listener_.flowspec_requested(*family);
    if (const auto reflects = decode_reflector_notice(message.body);
        reflects && established_->agreement.tells_who_reflects()) {
      established_->neighbor_reflects = *reflects;
      listener_.reflecting_changed();
    }
  }
  return {};
}

void Session::run_timers(Connection& connection, Instant now) {
  if (now >= connection.keepalive_due &&
      connection.next_hold_check() < now + connection.agreement.hold_time / 2) {
    connection.check_hold_timer_soon(now);  // which spares it a wake-up of its own
  }
  if (const auto expired = connection.check_hold_timers(now)) {
    fail(connection, Notification{*expired}, now);
  } else if (connection.confirm_at != never) {
    if (rival_of(connection) == nullptr) {
      confirm(connection, now);
    } else if (now >= connection.confirm_at) {
      end_collision_wait(connection, now);
    }
  } else if (now >= connection.keepalive_due) {
    const Duration lateness = now - connection.keepalive_due;
    latest_keepalive_ = std::max(latest_keepalive_, lateness);
    send_keepalive(connection, now);
    // The next one will probably be as late.
    connection.keepalive_due = std::max(connection.keepalive_due - lateness, now + Seconds{1});
    connection.release_buffer();
  }
}

void Session::fail(Connection& connection, const Notification& reason, Instant now) {
  if (connection.state >= open_sent) connection.take_leave(reason);
  drop(connection, "sent " + to_string(reason), weight_of(reason, connection), now);
  if (reason.code == ErrorCode::prefix_limit_reached && restart_time_) {
    passed_limit_at_ = now;
    return;
  }
  back_off_after(reason, now);
  // Only a limit of ours shuts the door. A neighbor that has mended its own side may dial at once.
  if (reason.is_over_limit()) refuse_until_ = dial_at_;
}

void Session::back_off_after(const Notification& reason, Instant now) {
  if (!reason.is_over_limit() && !reason.refuses_open()) return;
  back_off_ = std::clamp(2 * back_off_, first_back_off, longest_back_off);
  dial_at_ = now + jittered(back_off_);
  waits_for_path_ = false;
}

Session::Weight Session::weight_of(const Notification& reason, const Connection& connection) {
  if (reason.code == ErrorCode::connection_collision) return Weight::none;
  // A neighbor that is backing off, or has stalled, does this to each attempt.
  const bool is_unanswered =
      reason.code == ErrorCode::connection_rejected ||
      (reason.code == ErrorCode::hold_timer_expired && connection.state == open_sent);
  return is_unanswered ? Weight::lost_connection : Weight::cause;
}

void Session::drop(Connection& connection, std::string reason, Weight weight, Instant now) {
  const bool was_dialling = connection.state == connect;
  if (&connection == established_) weight = Weight::cause;
  if (was_dialling) weight = std::min(weight, Weight::failed_dial);
  const bool is_news = weight != Weight::none && weight >= last_error_weight_ &&
                       (!was_dialling || reason != last_error_);
  if (is_news) {
    last_error_ = std::move(reason);
    last_error_weight_ = weight;
  }
  if (&connection == established_) {
    awaited_until_ = {};
    if (may_keep_our_routes(connection))
      note_stale_routes_left(connection.agreement.hold_time, now);
    listener_.session_lost(now);
    established_ = nullptr;
    paused_message_ = {};
    if (now - established_at_ > steady_session) back_off_ = {};
  } else if (is_news) {
    listener_.attempt_failed(now);
  }
  if (is_outbound(connection)) is_call_unanswered_ = false;
  host_.close(connection.id);
  listener_.connection_removed(connection.id);
  listener_.timers_changed();
  connection.state = idle;
  closed_.push_back(std::move(&connection == outbound_.get() ? outbound_ : inbound_));
  if (was_dialling) return;
  dial_at_ = std::max(dial_at_, now + jittered(redial_after_loss));
  waits_for_path_ = false;
  eager_until_ = {};
}

// RFC 4271 §10.
Duration Session::jittered(Duration interval) {
  return Duration{
      std::uniform_int_distribution{interval.count() / 4 * 3, interval.count()}(random_)};
}

}  // namespace kestrel
