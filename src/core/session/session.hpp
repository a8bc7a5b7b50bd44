#pragma once

#include <memory>
#include <random>
#include <string>
#include <vector>

#include "core/session/concessions.hpp"
#include "core/session/connection.hpp"

namespace kestrel {

// What a session tells its owner.
class SessionListener {
 public:
  SessionListener() = default;
  SessionListener(const SessionListener&) = delete;
  SessionListener& operator=(const SessionListener&) = delete;
  SessionListener(SessionListener&&) = delete;
  SessionListener& operator=(SessionListener&&) = delete;
  virtual ~SessionListener() = default;

  // What run_timers() last returned may now be too late.
  virtual void timers_changed() = 0;
  virtual void connection_added(ConnectionId id) = 0;
  virtual void connection_removed(ConnectionId id) = 0;
  virtual void session_established(Instant now) = 0;
  // For these two, Session::last_error() says why.
  virtual void session_lost(Instant now) = 0;
  virtual void attempt_failed(Instant now) = 0;
  // Whatever its state, the session has been reset or the neighbor has proved to be gone.
  virtual void given_up(std::string_view /*reason*/) {}
  virtual void open_accepted(const Open& /*theirs*/) {}
  // For these two, an error resets the session.
  virtual std::expected<void, Notification> update_received(Bytes body, Instant now) = 0;
  virtual std::expected<void, Notification> catalog_message_received(Bytes body, Instant now) = 0;
  // It has done enough for one step, and wants that message again in the next.
  [[nodiscard]] virtual bool has_paused() const { return false; }
  // After an UPDATE, the listener may take more whole ones off the input that follows it.
  virtual void take_more_updates(Bytes& /*input*/) {}
  virtual void refresh_requested(Family family) = 0;
  virtual void flowspec_requested(Family /*family*/) {}
  // While false, which should be briefly, the session neither dials nor sends its first KEEPALIVE.
  [[nodiscard]] virtual bool may_establish() const = 0;
  // Whether the next OPEN may offer them, if the settings allow it.
  [[nodiscard]] virtual bool offers_catalogs() const = 0;
  // Whether the router has reflector clients.
  [[nodiscard]] virtual bool reflects() const { return false; }
  // See Connection::neighbor_reflects.
  virtual void reflecting_changed() {}
  // Whether the next OPEN follows a graceful restart of ours.
  [[nodiscard]] virtual bool follows_restart(Instant /*now*/) const { return false; }
  // Whether a neighbor that refuses our hold time may be offered a longer one.
  [[nodiscard]] virtual bool may_lengthen_hold_time() const = 0;
};

// The state machine of RFC 4271 §8 for one neighbor, with at most one connection in each direction.
class Session {
 public:
  Session(Speaker self, SessionConfig config, bool passive, Host& host, SessionListener& listener,
          std::uint64_t seed, Instant now);

  // False if the connection is refused; the caller then closes it.
  bool accept(ConnectionId id, const Link& link, Instant now);
  void connected(ConnectionId id, const Link& link, Instant now);
  // Returns the bytes that are left for a later call.
  Bytes received(ConnectionId id, Bytes bytes, Instant now);
  void writable(ConnectionId id, Instant now);
  void closed(ConnectionId id, std::string_view reason, Instant now);
  // Runs the timers that are due, and says when to call again.
  Instant run_timers(Instant now);

  // Closes every connection, and starts again unless disabled.
  void reset(const Notification& reason, Instant now);
  // The same without a NOTIFICATION, for when none could arrive.
  void path_failed(const std::string& reason, Instant now);
  // There is a sign that the path works again. It brings a call forward, but ends no back-off.
  void path_returned(Instant now);
  void disable(const Notification& reason, Instant now);
  // The same without a NOTIFICATION, so that the neighbor keeps our routes.
  void disable_for_restart(Instant now);
  // It also ends every wait.
  void enable(Instant now);
  void end_back_off(Instant now);
  // The neighbor may be keeping the routes of a session that has ended. FRR makes no calls while it
  // does, so for that long we call even a passive neighbor.
  void note_stale_routes_left(Duration time_to_notice, Instant now);
  [[nodiscard]] bool is_awaited(Instant now) const { return now < awaited_until_; }
  // How long a neighbor that passes our prefix limit is kept out, in place of a back-off.
  void set_restart_time(std::optional<Seconds> time);
  // What is left of that time, while it runs.
  [[nodiscard]] std::optional<Seconds> restart_in(Instant now) const;
  // So that it can outlast this object.
  struct BackOff {
    Duration length{};
    Instant refuse_until;
    std::optional<Instant> passed_limit_at;

    [[nodiscard]] Instant end(std::optional<Seconds> restart_time) const {
      return passed_limit_at && restart_time
                 ? std::max(refuse_until, *passed_limit_at + *restart_time)
                 : refuse_until;
    }
    void carry(auto& archive) {
      archive("length", length);
      archive("refuse until", refuse_until);
      archive("passed limit at", passed_limit_at);
    }
  };
  [[nodiscard]] BackOff back_off() const;
  void resume(const BackOff& back_off, Instant now);
  // Resets the session unless can_go_on_with() says otherwise.
  void reconfigure(Speaker self, const SessionConfig& config, bool passive, Instant now);
  // False if the neighbor cannot answer.
  bool request_refresh(Instant now);
  // Has the next keepalive go as soon as it may, and returns when that is.
  Instant hasten_keepalive(Instant now);

  // For a handover: a connection that is established already. The caller fills it in.
  Connection& take_over(ConnectionId id, bool is_outbound);
  void take_over_agreement(const Agreement& agreement) {
    established_->agreement = agreement;
    concessions_.note_open(agreement.theirs);
  }
  [[nodiscard]] bool is_outbound(const Connection& one) const { return &one == outbound_.get(); }
  void carry(auto& archive) {
    archive("enabled", enabled_);
    archive("dial at", dial_at_);
    archive("awaited until?", awaited_until_);
    archive("refuse until", refuse_until_);
    archive("passed limit at", passed_limit_at_);
    archive("established at", established_at_);
    archive("last keepalive", last_keepalive_);
    archive("back-off", back_off_);
    archive("call is unanswered?", is_call_unanswered_);
    archive("longer hold time?", longer_hold_time_);
    archive("latest keepalive?", latest_keepalive_);
    archive("last error?", last_error_);
    archive("weight of last error?", last_error_weight_);
  }

  [[nodiscard]] SessionState state(Instant now) const;
  // When our OPEN went on the newest connection in OpenConfirm, if there is one.
  [[nodiscard]] std::optional<Instant> confirming_since() const;
  [[nodiscard]] bool can_go_on_with(Speaker self, SessionConfig config) const;
  [[nodiscard]] bool is_enabled() const { return enabled_; }
  // Null unless the session is established.
  [[nodiscard]] Connection* established() const { return established_; }
  [[nodiscard]] const std::string& last_error() const { return last_error_; }
  [[nodiscard]] Instant last_keepalive() const { return last_keepalive_; }
  // The most by which a keepalive has missed its time.
  [[nodiscard]] Duration latest_keepalive() const { return latest_keepalive_; }

 private:
  // How much the end of a connection tells an operator. Only as much, or more, replaces a cause.
  enum class Weight : std::uint8_t { none, failed_dial, lost_connection, cause };

  [[nodiscard]] static Weight weight_of(const Notification& reason, const Connection& connection);
  [[nodiscard]] Connection* find(ConnectionId id) const;
  [[nodiscard]] Connection* rival_of(const Connection& connection) const;
  [[nodiscard]] Instant restart_at() const;
  [[nodiscard]] Instant refuses_until() const { return std::max(refuse_until_, restart_at()); }
  // The configuration, less what the neighbor has refused.
  [[nodiscard]] SessionConfig terms() const;
  std::unique_ptr<Connection> add_connection(ConnectionId id);
  [[nodiscard]] bool may_dial(Instant now) const;
  void dial(Instant now);
  [[nodiscard]] SessionConfig terms_of_next_call();
  void roll_keys_over(const SessionConfig& next, Instant now);
  void send_open(Connection& connection, const Link& link, Instant now);
  void send_keepalive(Connection& connection, Instant now);
  void tell_whether_we_reflect(Instant now);
  std::expected<void, Notification> handle(Connection& connection, Message message, Instant now);
  void handle_notification(Connection& connection, const Notification& received, Instant now);
  // Changes the next OPEN if that may overcome this refusal, and says how.
  std::optional<std::string> concede(const Agreement& refused, const Notification& refusal);
  std::expected<void, Notification> handle_open(Connection& connection, Bytes body, Instant now);
  std::expected<void, Notification> handle_established(Message message, Instant now);
  // False if the established connection stays.
  bool give_way_to(const Open& open, Instant now);
  void confirm(Connection& connection, Instant now);
  void establish(Connection& connection, Instant now);
  void run_timers(Connection& connection, Instant now);
  void end_collision_wait(Connection& connection, Instant now);
  void fail(Connection& connection, const Notification& reason, Instant now);
  void back_off_after(const Notification& reason, Instant now);
  void drop(Connection& connection, std::string reason, Weight weight, Instant now);
  Duration jittered(Duration interval);

  Speaker self_;
  SessionConfig config_;
  bool passive_;
  bool enabled_ = true;
  Host& host_;
  SessionListener& listener_;
  std::minstd_rand random_;
  std::unique_ptr<Connection> outbound_;  // or an established one that has made room for a call
  std::unique_ptr<Connection> inbound_;
  Connection* established_ = nullptr;
  Buffer paused_message_;  // its body
  // Closed connections live until the next run_timers(), since their callers still hold them.
  std::vector<std::unique_ptr<Connection>> closed_;
  Instant dial_at_;
  bool waits_for_path_ = false;  // only a dead path is why `dial_at_` is not now
  Instant eager_until_;          // a call that goes unanswered is soon repeated
  bool is_call_eager_ = false;   // the latest is one of those
  Instant awaited_until_;        // by a neighbor that may hold our stale routes
  unsigned unanswered_dials_ = 0;
  unsigned keys_tried_ = 0;          // since a call was last answered
  bool is_call_unanswered_ = false;  // our OPEN is out on it. This outlasts an upgrade
  Instant refuse_until_;
  std::optional<Seconds> restart_time_;
  std::optional<Instant> passed_limit_at_;  // only with a restart time
  Instant established_at_ = never;
  Instant last_keepalive_;
  Duration back_off_{};
  std::optional<Seconds> longer_hold_time_;
  Concessions concessions_;
  Duration latest_keepalive_{};
  std::string last_error_;
  Weight last_error_weight_ = Weight::none;
};

}  // namespace kestrel
