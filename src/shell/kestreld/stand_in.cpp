#include "shell/kestreld/stand_in.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "core/wire/message.hpp"
#include "shell/io/scheduling.hpp"
#include "shell/kestreld/tcp_options.hpp"

namespace kestrel {
namespace {

constexpr Duration retry_interval = Milliseconds{250};
constexpr int hold_times_covered = 3;
constexpr Duration stuck_time_covered = Seconds{4};
// A thread that has had this much of a processor, and is still late, is not starved.
constexpr Duration most_work_covered = Milliseconds{500};

RevocableBuffer& buffer_of_this_thread() {
  thread_local RevocableBuffer buffer;
  return buffer;
}

}  // namespace

void StandIn::State::end_call(std::size_t taken) {
  stream.note_write(std::exchange(in_call, {}), taken);
  written += taken;
}

StandIn::Line::Line(StandIn& stand_in, int socket, Duration hold_time) : stand_in_{stand_in} {
  std::list<State> added;
  state_ = added.emplace(added.end(), socket, hold_time);
  state_->last_write = Clock::now();
  state_->work_when_punctual = stand_in.main_.worked();
  state_->written = bytes_written(socket);
  const Instant due = state_->last_write + std::min<Duration>(hold_time / 2, Seconds{1});
  {
    const std::scoped_lock lock{stand_in.listing_};
    stand_in.lines_.splice(stand_in.lines_.end(), added);
    if (due >= stand_in.next_look_) return;
    stand_in.next_look_ = due;
  }
  stand_in.changed_.notify_one();
}

StandIn::Line::~Line() {
  std::list<State> removed;
  const std::scoped_lock lock{stand_in_.listing_};
  removed.splice(removed.end(), stand_in_.lines_, state_);
}

ssize_t StandIn::Line::send(Bytes bytes) {
  State& line = *state_;
  RevocableBuffer& buffer = buffer_of_this_thread();
  const Instant now = Clock::now();
  std::size_t gone = 0;
  while (gone < bytes.size()) {
    Bytes piece = buffer.fill(bytes.subspan(gone));
    std::unique_lock lock{line.writing};
    if (bytes.size() > 1) line.last_write = now;  // a probe restarts no hold timer
    const std::size_t lead = line.stream.take_lead();
    gone += lead;
    piece = piece.subspan(lead);
    if (piece.empty()) continue;
    line.in_call = bytes.subspan(gone);
    line.copy_in_call = &buffer;
    lock.unlock();
    line.back_off.expect_write(line.socket, piece.size());
    const ssize_t sent = ::send(line.socket, piece.data(), piece.size(), MSG_NOSIGNAL);
    const int error = errno;
    const std::size_t taken = std::max<ssize_t>(sent, 0);
    line.back_off.note_write(line.socket, taken);
    gone += taken;
    lock.lock();
    const bool was_revoked = line.in_call.empty();
    if (!was_revoked) line.end_call(taken);
    lock.unlock();
    if (was_revoked) {
      buffer.restore();
    } else if (taken < piece.size()) {
      errno = error;
      return gone > 0 ? static_cast<ssize_t>(gone) : sent;
    }
  }
  return static_cast<ssize_t>(gone);
}

std::size_t StandIn::Line::end_cover() {
  const std::scoped_lock lock{state_->writing};
  state_->is_covered = false;
  return state_->stream.take_lead();
}

// The buffer is made now, while memory is not short.
StandIn::StandIn(MainThread main) : main_{main} { buffer_of_this_thread(); }

StandIn::~StandIn() {
  const std::scoped_lock lock{listing_};
  is_running_ = false;
  changed_.notify_one();
}

void StandIn::run() {
  pthread_setname_np(pthread_self(), "keepalives");
  ask_for_prompt_wakeups();
  std::unique_lock lock{listing_};
  while (is_running_) {
    const Instant now = Clock::now();
    if (now < next_look_) {
      const Instant wake = std::min(next_look_, now + std::chrono::hours{1});
      changed_.wait_until(lock, wake);
      continue;
    }
    next_look_ = never;
    const Duration work = main_.worked();
    for (State& line : lines_) {
      next_look_ = std::min({next_look_, look_after(line, work, now), mind_back_off(line, now)});
    }
  }
}

Instant StandIn::mind_back_off(State& line, Instant now) {
  std::unique_lock lock{line.writing, std::try_to_lock};
  if (!lock) return now + retry_interval;
  const std::uint64_t written = line.written + line.in_call.size();
  lock.unlock();
  return line.back_off.look(line.socket, written, now);
}

// Returns when to look again.
Instant StandIn::look_after(State& line, Duration work, Instant now) const {
  const std::unique_lock lock{line.writing, std::try_to_lock};
  if (!lock) return now + retry_interval;
  if (!line.is_covered) return never;
  const Instant due =
      std::max(line.last_write + line.hold_time / 2, line.last_sign_of_life + line.hold_time / 3);
  if (now < line.last_write + line.hold_time / 2) line.work_when_punctual = work;
  if (now < due) return due;
  if (work - line.work_when_punctual > most_work_covered ||
      now - line.last_write > longest_cover(line)) {
    return now + retry_interval;
  }
  if (!line.in_call.empty()) revoke_call(line);
  if (health_of(line.socket).has_unsent || !send_sign_of_life(line)) return now + retry_interval;
  line.last_sign_of_life = now;
  return now + line.hold_time / 3;
}

bool StandIn::send_sign_of_life(State& line) {
  const Bytes sign = line.stream.sign_of_life();
  const ssize_t sent = ::send(line.socket, sign.data(), sign.size(), MSG_NOSIGNAL);
  if (sent <= 0) return false;
  line.written += sent;
  // With nothing unsent, only a kernel that is out of memory takes a part of a KEEPALIVE.
  if (!line.stream.note_sign_of_life(sent)) shutdown(line.socket, SHUT_RDWR);
  return std::cmp_equal(sent, sign.size());
}

Duration StandIn::longest_cover(const State& line) const {
  const ThreadState state = main_.state();
  if (state == ThreadState::asleep && !waits_for_writers_) return {};
  return state == ThreadState::stuck ? stuck_time_covered : hold_times_covered * line.hold_time;
}

// The call may be yet to begin, under way or over. In each case the kernel now knows how it went.
void StandIn::revoke_call(State& line) {
  line.copy_in_call->revoke();
  line.end_call(
      std::min<std::uint64_t>(bytes_written(line.socket) - line.written, line.in_call.size()));
}

}  // namespace kestrel
