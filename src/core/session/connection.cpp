#include "core/session/connection.hpp"

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

constexpr Duration recheck_interval = Milliseconds{500};
// TCP may resend only after as long again as a cut lasted. This much covers cuts of half the
// default hold time, and leaves two of promise 2's five seconds.
constexpr Duration longest_wait_for_resending = Seconds{3};

}  // namespace

const char* to_string(SessionState state) {
  constexpr std::array names{"idle", "active", "connect", "opensent", "openconfirm", "established"};
  return names.at(std::to_underlying(state));
}

// Generous, since a busy neighbor that leaves a socket unread for a while is not a stuck one.
// A Kestrel that hangs falls silent, so one that talks is only starved, and gets RFC 9687's
// default.
Duration Connection::send_hold_time() const {
  if (configured_send_hold_time > hold_time_) return *configured_send_hold_time;
  const Seconds least = agreement.theirs.is_from_kestrel() ? Seconds{480} : Seconds{60};
  return std::max<Duration>(least, hold_time_ + Seconds{10});
}

bool Connection::flush(Instant now) {
  if (output_.empty() || blocked_) return false;
  const std::size_t probed = marker_sent_;
  const std::size_t gone = write(output_.bytes(), now);
  output_.drop_front(gone);
  return gone > probed;
}

void Connection::flush(Bytes messages, Instant now) {
  if (!messages.empty() && !blocked_) messages = messages.subspan(write(messages, now));
  output_.clear();
  output_.append(messages);
}

// Returns how many of the bytes have gone, with those that went ahead as probes.
std::size_t Connection::write(Bytes messages, Instant now) {
  const std::size_t probed = std::exchange(marker_sent_, 0);
  const std::size_t written = host_.write(id, messages.subspan(probed));
  blocked_ = probed + written < messages.size();
  if (written > 0) blocked_since_ = never;
  if (blocked_) blocked_since_ = std::min(blocked_since_, now);
  return probed + written;
}

void Connection::probe() {
  constexpr std::array<std::uint8_t, 1> marker_byte{0xff};
  if (output_.empty() && marker_sent_ < marker_size) marker_sent_ += host_.write(id, marker_byte);
}

void Connection::take_leave(const Notification& reason) {
  ending = {true, std::make_unique<Notification>(reason)};
  encode(reason, output_);
  host_.write_last(id, output_.bytes().subspan(marker_sent_));
  output_.clear();
}

void Connection::release_buffer() {
  if (output_.empty()) output_ = {};
}

void Connection::start_hold_timers(Duration hold_time, Instant now) {
  hold_time_ = hold_time;
  hold_check_ = hold_time == Duration::zero() ? never : now + hold_time;
  last_message_ = now;
  blocked_since_ = never;
  round_trip_ = host_.health(id).round_trip;
}

// The moment of reading says little. A message that waits unread is a sign of life; one that we
// read only now, after a long pause, is not. So the timer runs from when bytes arrived.
std::optional<ErrorCode> Connection::check_hold_timers(Instant now) {
  if (now >= send_hold_deadline()) {
    // A slow reader may have made a little room, though too little for the socket to say so.
    unblock();
    if (!flush(now)) return ErrorCode::send_hold_timer_expired;
  }
  if (now < hold_check_) return std::nullopt;
  const ConnectionHealth health = host_.health(id);
  round_trip_ = health.round_trip;
  Instant heard = now - health.silence;
  if (!health.has_unread) heard = std::min(heard, last_message_);
  heard = std::max(heard, opened_at);  // before that, the neighbor had nothing to answer
  hold_check_ = heard + hold_time_;
  if (now < hold_check_) return std::nullopt;
  if (health.is_backed_up) excuse_silence(now);
  Instant end = excused_until_;
  if (health.may_be_backing_off) end = std::max(end, hold_check_ + longest_wait_for_resending);
  if (now >= end) return ErrorCode::hold_timer_expired;
  hold_check_ = std::min(now + recheck_interval, end);
  return std::nullopt;
}

// A silence that we impose by not reading lasts until we have, and the neighbor has noticed.
void Connection::excuse_silence(Instant now) { excused_until_ = now + 2 * recheck_interval; }

Instant Connection::next_hold_check() const { return std::min(hold_check_, send_hold_deadline()); }

Instant Connection::send_hold_deadline() const {
  if (hold_time_ == Duration::zero() || blocked_since_ == never) return never;
  return blocked_since_ + send_hold_time();
}

}  // namespace kestrel
