#include "shell/kestreld/back_off.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <limits>
#include <string_view>
#include <utility>

#include "core/wire/message.hpp"
#include "shell/io/socket_address.hpp"

namespace kestrel {
namespace {

constexpr Milliseconds highest_limit = Seconds{120};
constexpr Milliseconds least_resting_limit{1800};
using QuarterSeconds = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;

void set_linear(int socket, bool is_linear) {
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, is_linear ? 1 : 0);
}

// A patient socket that outlived a crash would resend for 25 days, so closing it resets it.
void set_patient(int socket, bool is_patient) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{is_patient ? 1 : 0, 0});
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             is_patient ? std::numeric_limits<int>::max() : 0);
}

// A receiver that is short of memory drops what it has allowed us to send.
bool has_window_shrunk(const tcp_info& info) {
  return info.tcpi_unacked > 0 && info.tcpi_snd_wnd == 0;
}

// Linux counts no window probes then, of which it allows only 15 whatever the user timeout.
bool is_all_in_flight(const tcp_info& info) {
  return info.tcpi_unacked > 0 && info.tcpi_notsent_bytes == 0;
}

bool would_all_leave(const tcp_info& info, std::size_t bytes) {
  const std::size_t segment = info.tcpi_snd_mss;
  const std::size_t room = std::min<std::size_t>(info.tcpi_snd_wnd, info.tcpi_snd_cwnd * segment);
  return info.tcpi_notsent_bytes == 0 && info.tcpi_unacked * segment + bytes <= room;
}

bool is_backing_off(const tcp_info& info) {
  return info.tcpi_retransmits > 0 || info.tcpi_backoff > 0;
}

bool is_cut(const tcp_info& info) {
  return info.tcpi_retransmits >= 2 || are_window_probes_unanswered(info);
}

}  // namespace

void BackOff::limit(int socket) {
  if (limit_back_off(socket, least_resting_limit)) {
    set_linear(socket, true);
    return;
  }
  // Linux's usual one. Under BBR a quiet session never leaves slow start, so gets no linear
  // timeouts.
  constexpr std::string_view cubic = "cubic";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, cubic.data(), cubic.size());
}

// Linux gives up resending after ten to fourteen times the limit, or twice if the window shrinks.
BackOff::BackOff(Duration hold_time)
    : longest_pause_{std::chrono::ceil<Milliseconds>(hold_time / 3 + QuarterSeconds{2})},
      resting_limit_{std::clamp(std::chrono::ceil<Milliseconds>(hold_time / 9), least_resting_limit,
                                highest_limit)} {}

Instant BackOff::look(int socket, std::uint64_t written, Instant now) {
  if (now < next_look_) return next_look_;
  // On a grid, so that one wake-up serves many sockets.
  next_look_ = std::chrono::floor<Seconds>(now) + Seconds{1};
  const bool is_overruled = is_overruled_.exchange(false);
  if (written <= acknowledged_ && !is_overruled) return next_look_;
  const tcp_info info = info_of(socket);
  acknowledged_ = info.tcpi_bytes_acked;
  if (is_cut(info)) last_cut_ = now;

  if (is_hastened_ && !is_all_in_flight(info)) is_hastened_ = false;
  const Milliseconds limit = std::clamp(limit_for(info), usual_limit, highest_limit);
  if (has_window_shrunk(info))
    next_look_ = std::chrono::floor<QuarterSeconds>(now) + QuarterSeconds{1};
  if (std::exchange(limit_, limit) != limit || is_overruled)
    is_limited_ = limit_back_off(socket, limit);
  may_hasten_ = is_limited_ && resting_limit_ > least_resting_limit && !is_backing_off(info) &&
                !has_window_shrunk(info);
  if (!is_limited_) time_linear_timeouts(socket, info);
  probe_window(socket, info, now);
  // Linux counts from the start of a recovery, however much has been delivered since.
  const bool is_patient = is_limited_ ? is_hastened_ || info.tcpi_ca_state >= TCP_CA_Recovery
                                      : info.tcpi_retransmits >= 2;
  if (std::exchange(is_patient_, is_patient) != is_patient || is_overruled)
    set_patient(socket, is_patient);
  return next_look_;
}

// A quiet session pays nothing: if its keepalive is lost, probes soon follow.
bool BackOff::is_concerned_by(std::size_t bytes) const {
  return may_hasten_ && (is_hastened_ || (bytes != 0 && bytes != header_size));
}

// A signal that stops us during a write takes effect as that returns, too late to lower the limit.
void BackOff::expect_write(int socket, std::size_t bytes) {
  if (!is_hastened_ && is_concerned_by(bytes))
    hasten(socket, would_all_leave(info_of(socket), bytes));
}

void BackOff::note_write(int socket, std::size_t bytes) {
  if (is_concerned_by(bytes)) hasten(socket, is_all_in_flight(info_of(socket)));
}

void BackOff::hasten(int socket, bool is_safe) {
  if (is_hastened_.exchange(is_safe) == is_safe) return;
  set_patient(socket, is_safe);
  limit_back_off(socket, is_safe ? least_resting_limit : resting_limit_);
  is_overruled_ = true;
}

// We may be paused before the next look, and Linux must not give up meanwhile.
Milliseconds BackOff::limit_for(const tcp_info& info) const {
  // It does so after a silence of twice the limit.
  if (has_window_shrunk(info)) return (Milliseconds{info.tcpi_last_ack_recv} + longest_pause_) / 2;
  // And after 15 unanswered window probes, of which the rest must outlast the hold time.
  if (info.tcpi_probes >= 8) return longest_pause_ / 2;
  if (is_backing_off(info)) return usual_limit;
  return is_hastened_ ? least_resting_limit : resting_limit_;
}

void BackOff::time_linear_timeouts(int socket, const tcp_info& info) {
  // Linux grants them only among the first six tries, and each starts the doubling again.
  const bool is_linear =
      info.tcpi_retransmits > 0 && std::chrono::microseconds{info.tcpi_rto} > usual_limit * 6 / 5;
  if (is_linear != is_linear_ && (is_linear || info.tcpi_retransmits == 0))
    set_linear(socket, is_linear_ = is_linear);
}

// Wherever Linux would not do so each second. An answer puts off its own next probe, which a window
// that is merely small waits for.
void BackOff::probe_window(int socket, const tcp_info& info, Instant now) {
  const Instant answered_at = now - Milliseconds{info.tcpi_last_ack_recv};
  const bool is_stalled =
      info.tcpi_probes > 0 ||
      (info.tcpi_snd_wnd == 0 && (info.tcpi_notsent_bytes > 0 || info.tcpi_unacked > 0));
  const bool is_wanted = is_stalled && (!is_limited_ || limit_ > usual_limit);
  // Linux's clock ticks up to 10 ms apart, and a near neighbor answers within the same tick.
  if (!is_wanted || answered_at + Milliseconds{50} > first_probe_) first_probe_ = never;
  const bool is_in_vain = first_probe_ != never && now - first_probe_ > usual_limit * 3 / 2;
  probed_in_vain_at_ = is_in_vain ? first_probe_ : never;
  if (is_in_vain) last_cut_ = now;
  if (is_wanted && now - answered_at > usual_limit / 2 && send_window_probe(socket))
    first_probe_ = std::min(first_probe_, now);
}

bool BackOff::is_probing_in_vain(int socket, Instant now) const {
  const Instant since = probed_in_vain_at_;
  return since != never && now - Milliseconds{info_of(socket).tcpi_last_ack_recv} < since;
}

bool BackOff::may_explain_silence(int socket, Instant heard) const {
  if (last_cut_.load() <= heard) return false;
  const tcp_info info = info_of(socket);
  // Without the limit, our own TCP tries too rarely to tell whether the link is still cut.
  const bool tries_rarely =
      info.tcpi_retransmits > 0 && std::chrono::microseconds{info.tcpi_rto} > usual_limit * 3 / 2;
  return !is_cut(info) || tries_rarely;
}

}  // namespace kestrel
