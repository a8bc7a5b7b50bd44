#include "shell/kestreld/stand_in.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "core/wire/message.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/io/scheduling.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

constexpr Duration retry_interval = Milliseconds{250};
constexpr int hold_times_covered = 3;
// A thread that has had this much of a processor, and is still late, is not starved.
constexpr Duration most_work_covered = Milliseconds{500};

// The rest of a KEEPALIVE whose first bytes have been sent, and then those bytes again.
std::array<std::uint8_t, header_size> keepalive_after(std::size_t marker_sent) {
  std::array<std::uint8_t, header_size> bytes{};
  bytes.fill(0xff);
  store_big_u16(&bytes[marker_size], header_size);
  bytes.back() = std::to_underlying(MessageType::keepalive);
  std::ranges::rotate(bytes, bytes.begin() + marker_sent);
  return bytes;
}

}  // namespace

StandIn::Line::Line(StandIn& stand_in, int socket, Duration hold_time) : stand_in_{stand_in} {
  const Duration work = main_thread_worked();
  const std::scoped_lock lock{stand_in.listing_};
  state_ = stand_in.lines_.emplace(stand_in.lines_.end());
  state_->socket = socket;
  state_->hold_time = hold_time;
  state_->last_write = Clock::now();
  state_->work_when_punctual = work;
  if (const Instant due = state_->last_write + hold_time / 2; due < stand_in.next_look_) {
    stand_in.next_look_ = due;
    stand_in.changed_.notify_one();
  }
}

StandIn::Line::~Line() {
  const std::scoped_lock lock{stand_in_.listing_};
  stand_in_.lines_.erase(state_);
}

ssize_t StandIn::Line::send(Bytes bytes) {
  State& line = *state_;
  const std::scoped_lock lock{line.writing};
  const ssize_t sent = ::send(line.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  const bool is_probe = bytes.size() == 1 && !line.is_mid_message;
  if (!is_probe) {
    line.last_write = Clock::now();
    line.marker_sent = 0;
    line.is_mid_message = std::cmp_less(sent, bytes.size());
  } else if (sent == 1) {
    ++line.marker_sent;
  }
  return sent;
}

void StandIn::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "keepalives");
  ask_for_prompt_wakeups();
  std::unique_lock lock{listing_};
  while (!stop.stop_requested()) {
    const Instant planned = next_look_;
    const Instant wake = std::min(planned, Clock::now() + std::chrono::hours{1});
    changed_.wait_until(lock, stop, wake, [&] { return next_look_ != planned; });
    const Instant now = Clock::now();
    if (now < next_look_) continue;
    next_look_ = never;
    const Duration work = main_thread_worked();
    for (State& line : lines_) next_look_ = std::min(next_look_, look_after(line, work, now));
  }
}

// Returns when to look again.
Instant StandIn::look_after(State& line, Duration work, Instant now) {
  const std::unique_lock lock{line.writing, std::try_to_lock};
  if (!lock) return now + retry_interval;
  const Instant due = std::max(line.last_write, line.last_keepalive) + line.hold_time / 2;
  if (now < line.last_write + line.hold_time / 2) line.work_when_punctual = work;
  if (now < due) return due;
  if (line.is_mid_message || now - line.last_write > hold_times_covered * line.hold_time ||
      work - line.work_when_punctual > most_work_covered || health_of(line.socket).has_unsent ||
      is_main_thread_asleep()) {
    return now + retry_interval;
  }
  const auto keepalive = keepalive_after(line.marker_sent);
  const ssize_t sent = ::send(line.socket, keepalive.data(), keepalive.size(), MSG_NOSIGNAL);
  // With nothing unsent, only a kernel that is out of memory takes a part, and spoils the stream.
  if (sent > 0 && std::cmp_less(sent, keepalive.size())) shutdown(line.socket, SHUT_RDWR);
  line.last_keepalive = now;
  return now + line.hold_time / 2;
}

}  // namespace kestrel
