#pragma once

#include <expected>

#include "core/base/buffer.hpp"
#include "core/session/host.hpp"
#include "core/session/negotiation.hpp"
#include "core/session/sync.hpp"
#include "core/wire/message.hpp"

namespace kestrel {

// RFC 4271 §8.2.2, in order of progress.
enum class SessionState : std::uint8_t {
  idle,
  active,
  connect,
  open_sent,
  open_confirm,
  established
};

const char* to_string(SessionState state);

// One TCP connection of a session: its unread and unwritten bytes, and whether it is alive.
class Connection {
 public:
  // Who closed it, and with what words.
  struct Ending {
    bool is_ours = true;
    std::unique_ptr<Notification> notification;
    bool is_path_dead = false;
  };

  Connection(Host& host, ConnectionId connection_id) : id{connection_id}, host_{host} {}

  // Calls `handle(message, following)` with each whole message until it returns false, and keeps
  // the rest. It may take whole messages off the bytes that follow.
  template <typename Handle>
  std::expected<void, Notification> read_messages(Bytes bytes, Instant now, const Handle& handle);

  // Messages appended here leave with the next flush().
  Buffer& output() { return output_; }
  // True if the connection took bytes.
  bool flush(Instant now);
  // The same for messages that stand in for output(), and begin with all of it. Only what the
  // connection does not take is copied.
  void flush(Bytes messages, Instant now);
  // Gives the neighbor's TCP something to acknowledge, though a KEEPALIVE may go only once a second
  // (RFC 4271 §4.4): one byte of the marker with which the next message is sure to begin.
  void probe();
  [[nodiscard]] bool has_probed() const { return marker_sent_ > 0; }
  // When we read again, if the hold timer now waits only for bytes that our kernel dropped.
  std::optional<Instant> take_wait_for_dropped() {
    return std::exchange(awaits_dropped_since_, {});
  }
  // Sends what is waiting, and then the NOTIFICATION.
  void take_leave(const Notification& reason);
  void unblock() { blocked_ = false; }
  [[nodiscard]] bool has_room() const { return output_.empty(); }
  [[nodiscard]] bool is_mid_message() const { return input_.size() > marker_size; }
  // Ask before blaming the neighbor for a silence, since it may be we who were paused.
  [[nodiscard]] bool has_unread() const { return host_.health(id).has_unread; }
  [[nodiscard]] std::optional<std::uint8_t> key_in_use() const { return host_.key_in_use(id); }
  void release_buffer();

  // Starts the hold and send hold timers. Zero stops them.
  void start_hold_timers(Duration hold_time, Instant now);
  void check_hold_timer_soon(Instant now) {
    if (hold_check_ != never) hold_check_ = now;
  }
  // For each new call from the neighbor. Calls prove that the path works, so if this connection
  // stays mute meanwhile, the neighbor has forgotten it, and its resets are being filtered.
  [[nodiscard]] bool is_abandoned_by_caller(Instant now);
  // The timer that has expired, if any.
  std::optional<ErrorCode> check_hold_timers(Instant now);
  [[nodiscard]] Instant next_hold_check() const;
  // How long the neighbor may take none of our bytes (RFC 9687).
  [[nodiscard]] Duration send_hold_time() const {
    return send_hold_time(configured_send_hold_time);
  }
  [[nodiscard]] Duration send_hold_time(std::optional<Seconds> configured) const;
  // When its last message arrived, which may be long before it was read.
  [[nodiscard]] Instant last_heard(Instant now) const {
    return std::min(last_message_, now - host_.health(id).silence);
  }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  // For a handover: all that has yet to be sent, up to the end of a message.
  Buffer take_output();
  // What is left of that goes first.
  void resume_output(Bytes unsent, Instant now);
  void carry(auto& archive) {
    archive("link", link);
    archive("their open", their_open);
    archive("opened at", opened_at);
    archive("keepalive due", keepalive_due);
    archive("send hold time", configured_send_hold_time);
    archive("start of a message", input_);
    archive("hold time", hold_time_);
    archive("round trip?", round_trip_);
    archive("hold check", hold_check_);
    archive("last message", last_message_);
    archive("delivered", delivered_);
    archive("stalled since", stalled_since_);
    archive("stall check", stall_check_);
    archive("sync owed?", sync.owed);
    archive("we reflect?", we_reflect);
    archive("neighbor reflects?", neighbor_reflects);
  }

  const ConnectionId id;
  SessionState state = SessionState::connect;
  Link link;
  Agreement agreement;                   // `ours` from OpenSent on, the rest from OpenConfirm
  std::vector<std::uint8_t> their_open;  // its body as received, for BMP
  Instant opened_at;                     // when our OPEN was sent
  Instant keepalive_due = never;
  std::optional<Seconds> configured_send_hold_time;
  // While set, we hold back our first KEEPALIVE, as a collision may yet go the other way or
  // the session's owner is not ready.
  Instant confirm_at = never;
  bool heard_keepalive = false;
  // Whether each end has reflector clients, as it last told the other.
  bool we_reflect = false;
  bool neighbor_reflects = false;
  Sync sync;
  Ending ending;

 private:
  struct Calls {
    Instant first;
    std::uint32_t delivered = 0;
  };

  [[nodiscard]] bool has_send_hold_time_expired(const ConnectionHealth& health, Instant now);
  [[nodiscard]] bool has_hold_time_expired(const ConnectionHealth& health, Instant now);
  [[nodiscard]] Duration time_to_resume(const ConnectionHealth& health, Instant heard,
                                        Instant now) const;
  std::size_t write(Bytes messages, Instant now);
  void excuse_silence(Instant now);

  Host& host_;
  Buffer input_;  // the start of a message
  Buffer output_;
  bool blocked_ = false;
  std::size_t marker_sent_ = 0;
  Duration hold_time_{};
  Duration round_trip_{};
  Instant hold_check_ = never;
  Instant last_message_;
  Instant backed_up_at_;
  std::optional<Instant> awaits_dropped_since_;
  std::optional<Calls> calls_;  // since the neighbor last answered on this connection
  std::uint32_t delivered_ = 0;
  Instant stalled_since_ = never;  // bytes of ours wait, here or in the kernel, and none is taken
  Instant stall_check_ = never;
};

template <typename Handle>
std::expected<void, Notification> Connection::read_messages(Bytes bytes, Instant now,
                                                            const Handle& handle) {
  if (bytes.size() >= least_backlog) excuse_silence(now);
  while (!bytes.empty()) {
    Bytes whole = bytes;
    if (!input_.empty()) {  // copy only what completes the header, and then the message
      const std::size_t wanted =
          input_.size() < header_size ? header_size : load_big_u16(input_.data() + marker_size);
      const std::size_t taken = std::min(wanted - input_.size(), bytes.size());
      input_.append(bytes.first(taken));
      bytes = bytes.subspan(taken);
      whole = input_.bytes();
    }
    const auto framed = frame_message(whole);
    if (!framed) return std::unexpected(framed.error());
    const std::optional<Message>& message = *framed;
    if (!message) {
      if (input_.empty()) input_.append(std::exchange(bytes, {}));
      continue;
    }
    if (input_.empty()) bytes = bytes.subspan(message->size());
    last_message_ = now;
    if (!handle(*message, bytes)) break;
    input_.clear();
  }
  return {};
}

}  // namespace kestrel
