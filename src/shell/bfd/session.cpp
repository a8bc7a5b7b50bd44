#include "shell/bfd/session.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::bfd {
namespace {

constexpr Microseconds slow_interval = Seconds{1};  // RFC 5880 §6.8.3: until the session is up
// An overdue packet is noticed this late at most. With less, most intervals take a second wake-up.
constexpr Duration overdue_slack = Milliseconds{60};
constexpr Duration longest_wait_for_port_check = Seconds{3};
// Beside a transmit interval of a second, this tells a rest from an operator's choice. BGP cannot:
// a Kestrel without catalogs looks like any other make.
constexpr Microseconds required_at_rest = Milliseconds{999};

// A longer gap is an outage, after which the link may well be cut for good.
constexpr Duration longest_stall = Milliseconds{300};
// A neighbor repeats its Poll for a round trip, which may last many quick intervals.
constexpr int finals_for_a_quick_pace = 20;

Microseconds chosen_transmit(const Packet& packet) {
  const bool rests =
      packet.desired_transmit == slow_interval && packet.required_receive == required_at_rest;
  return rests ? Microseconds{} : packet.desired_transmit;
}

}  // namespace

void Session::receive(const Packet& packet, Instant arrival) {
  if (state_ == State::admin_down) return;
  // After a move, the neighbor's old session repeats its farewell while the new one runs.
  if (state_ > State::down && packet.state == State::admin_down && packet.your_discriminator != 0 &&
      packet.my_discriminator != remote_.my_discriminator)
    return;
  // A Poll that brings a new interval does not say that the neighbor misses our packets, until it
  // is repeated after two answers. One may have crossed it.
  if (!packet.poll && !packet.final) finals_for_new_pace_ = 0;
  if (packet.desired_transmit != remote_.desired_transmit) {
    const bool both_are_quick =
        packet.desired_transmit == quick_bfd_interval && interval_ == quick_bfd_interval;
    finals_for_new_pace_ = both_are_quick ? finals_for_a_quick_pace : 2;
  }
  if (state_ != State::up) calm_.note_start(arrival);
  if (const Duration gap = arrival - last_heard_;
      is_quick() && gap > quick_bfd_alarm && gap < longest_stall)
    calm_.note_stall(arrival);
  unheard_ = packet.poll && finals_for_new_pace_ == 0 ? unheard_ + 1 : 0;
  remote_ = packet;
  if (packet.final) {
    polling_ = false;
    agreed_interval_ = interval_;
  }
  if (packet.poll) owes_final_ = true;
  last_heard_ = arrival;
  has_fallen_silent_ = false;
  overdue_at_ = arrival + (is_quick() ? quick_bfd_alarm : receive_interval());
  missed_ = 0;
  silent_at_ = arrival + packet.multiplier * receive_interval();
  stall_forgiven_ = false;
  follow(packet.state);
  if (state_ != State::up) return;
  times_.detection =
      packet.multiplier * std::max<Microseconds>(timing_.interval, chosen_transmit(packet));
  times_.expiry = packet.multiplier * receive_interval();
  times_.alarm = is_too_slow()
                     ? times_.expiry
                     : std::min(timing_.misses_for_alarm, packet.multiplier) * receive_interval();
  if (is_quick()) times_ = {.alarm = quick_bfd_alarm, .detection = times_.expiry};
}

// RFC 5880 §6.8.6.
void Session::follow(State remote) {
  if (state_ == State::down) {
    if (remote == State::down) enter(State::init, diagnostic_);
    if (remote == State::init) enter(State::up, Diagnostic::none);
  } else if (remote == State::admin_down || (state_ == State::up && remote == State::down)) {
    enter(State::down, Diagnostic::neighbor_signaled_down);
  } else if (state_ == State::init && remote != State::down) {
    enter(State::up, Diagnostic::none);
  }
}

void Session::check_silence(Instant now, Instant port_ours_at) {
  if (silent_at_ == never) return;
  if (now >= overdue_at_) {
    missed_ = std::max(missed_ + 1, (now - last_heard_) / receive_interval());
    overdue_at_ = missed_ < timing_.misses_for_alarm
                      ? last_heard_ + timing_.misses_for_alarm * receive_interval()
                      : never;
    // If only one direction is cut, this is how the neighbor learns of it.
    polling_ |= state_ == State::up;
  }
  // If we slept through a whole interval, the host may have stalled, and the neighbor with it.
  const bool stalled = now - transmit_interval() > transmit_time(1);
  if (stalled && !std::exchange(stall_forgiven_, true)) {
    silent_at_ = std::max(silent_at_, now + receive_interval());
  }
  if (now < silent_at_) return;
  const Instant detected = last_heard_ + remote_.multiplier * receive_interval();
  if (state_ == State::up && port_ours_at < last_heard_ + receive_interval() &&
      now < detected + longest_wait_for_port_check) {
    silent_at_ = std::min(now + receive_interval(), detected + longest_wait_for_port_check);
    return;
  }
  silent_at_ = never;
  has_fallen_silent_ = !neighbor_is_admin_down();
  remote_ = {.required_receive = Microseconds{1}};
  if (state_ > State::down) enter(State::down, Diagnostic::detection_time_expired);
}

void Session::excuse_silence(Instant until) {
  if (state_ != State::up || transmit_time(0) == never) return;
  excused_until_ = until;
  has_news_ = true;
}

void Session::resume(Instant now) {
  silent_at_ = std::max(silent_at_, now + remote_.multiplier * receive_interval());
}

void Session::shut_down() {
  enter(State::admin_down, Diagnostic::administratively_down);
  overdue_at_ = silent_at_ = never;
}

void Session::enter(State state, Diagnostic diagnostic) {
  state_ = state;
  diagnostic_ = diagnostic;
  has_news_ = true;
  polling_ = state == State::up && interval_ < slow_interval;
  agreed_interval_ = interval_;
}

// RFC 5880 §6.8.3: one Poll sequence at a time, and the old interval counts until it has ended.
void Session::change_pace() {
  if (polling_) return;
  const bool is_new = std::exchange(timing_, wanted_timing_) != wanted_timing_;
  interval_ = wanted_interval();
  if (state_ != State::up) agreed_interval_ = interval_;
  // §6.6: in demand mode a new multiplier needs one too, as no later packet would repeat it.
  polling_ = interval_ != agreed_interval_ || (is_new && remote_.demand);
}

// The slower end sets the pace, so ours is only an offer. A neighbor with other times than the
// usual ones gets none, since it would shorten the time in which we take that neighbor for silent.
Microseconds Session::wanted_interval() const {
  if (wants_rest_) return std::max<Microseconds>(timing_.interval, slow_interval);
  const Microseconds theirs = remote_.desired_transmit;
  const bool is_usual = theirs == remote_.required_receive &&
                        (theirs == timing_.interval || theirs == quick_bfd_interval);
  const bool is_earned = may_be_quick_ && state_ == State::up && calm_.holds(last_sent_);
  return is_usual && is_earned ? quick_bfd_interval : timing_.interval;
}

std::optional<Packet> Session::poll_transmit(Instant now) {
  if (std::exchange(owes_final_, false)) {
    Packet packet = describe();
    packet.final = true;
    finals_for_new_pace_ = std::max(finals_for_new_pace_ - 1, 0);
    return packet;
  }
  if (!has_news_ && now < transmit_time(0)) return {};
  has_news_ = false;
  last_sent_ = now;
  change_pace();
  Packet packet = describe();
  packet.poll = polling_;
  return packet;
}

Instant Session::next_silence_check() const {
  if (is_quick()) return std::min(overdue_at_, silent_at_);
  const Duration slack = receive_interval() < slow_interval ? overdue_slack : slow_interval;
  return overdue_at_ == never ? silent_at_ : std::min(overdue_at_ + slack, silent_at_);
}

Heartbeat Session::heartbeat() const {
  // A neighbor that is not yet up may never have heard our answer.
  if (state_ != State::up || remote_.state != State::up || is_too_slow()) return Heartbeat::absent;
  if (std::max(missed_, unheard_) < timing_.misses_for_alarm) return Heartbeat::heard;
  return receive_interval() == slow_interval ? Heartbeat::missed_at_rest : Heartbeat::missed;
}

bool Session::has_usual_times() const {
  const Microseconds theirs = remote_.required_receive;
  return wanted_timing_.misses_for_alarm == 1 &&
         (theirs == wanted_timing_.interval || theirs == quick_bfd_interval ||
          theirs == required_at_rest);
}

bool Session::is_too_slow() const {
  return receive_interval() > std::max<Microseconds>(slow_interval, timing_.interval);
}

Microseconds Session::desired_transmit() const {
  return state_ == State::up ? interval_ : std::max(interval_, slow_interval);
}

Microseconds Session::transmit_interval() const {
  const Microseconds ours =
      state_ == State::up ? std::min(interval_, agreed_interval_) : desired_transmit();
  return std::max(ours, remote_.required_receive);
}

Microseconds Session::receive_interval() const {
  return std::max({interval_, agreed_interval_, remote_.desired_transmit});
}

// RFC 5880 §6.8.7: after 75% to 90% of the interval, which suits every multiplier.
Instant Session::transmit_time(double jitter) const {
  const bool on_demand = remote_.demand && state_ == State::up && remote_.state == State::up;
  const bool has_change = polling_ || timing_ != wanted_timing_;
  if (remote_.required_receive == Microseconds{0} || (on_demand && !has_change)) return never;
  return last_sent_ + std::chrono::ceil<Microseconds>(transmit_interval() * (0.75 + 0.15 * jitter));
}

Packet Session::describe() const {
  const auto least_time =
      std::max<Duration>(timing_.least_detection_time, excused_until_ - last_sent_);
  const auto least_multiplier = static_cast<std::uint8_t>(std::min<std::int64_t>(
      (least_time + transmit_interval() - Microseconds{1}) / transmit_interval(), UINT8_MAX));
  const bool rests_from_usual_times = interval_ > timing_.interval && timing_.misses_for_alarm == 1;
  return {.diagnostic = diagnostic_,
          .state = state_,
          .multiplier = std::max(timing_.multiplier, least_multiplier),
          .my_discriminator = discriminator_,
          .your_discriminator = remote_.my_discriminator,
          .desired_transmit = desired_transmit(),
          .required_receive = rests_from_usual_times ? required_at_rest : interval_};
}

}  // namespace kestrel::bfd
