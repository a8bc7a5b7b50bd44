#pragma once

#include <algorithm>
#include <optional>

#include "core/base/heartbeat.hpp"
#include "core/base/time.hpp"
#include "shell/bfd/calm.hpp"
#include "shell/bfd/packet.hpp"

namespace kestrel::bfd {

struct Timing {
  Milliseconds interval{300};
  std::uint8_t multiplier = 3;
  Milliseconds least_detection_time{};  // at the neighbor; the multiplier is raised to reach it
  std::uint8_t misses_for_alarm = 1;    // packets in a row, before the heartbeat counts as missed

  void carry(auto& archive) {
    archive("interval", interval);
    archive("multiplier", multiplier);
    archive("least detection time", least_detection_time);
    archive("misses for alarm", misses_for_alarm);
  }
  bool operator==(const Timing&) const = default;
};

// One asynchronous-mode session of RFC 5880, without sockets or a clock.
class Session {
 public:
  Session(std::uint32_t discriminator, Timing timing)
      : timing_{timing}, discriminator_{discriminator} {}

  void receive(const Packet& packet, Instant arrival);
  // Judges the neighbor's silence. Hand over every packet that has arrived first. Another daemon
  // may have been taking them since `port_ours_at`, so the verdict waits a while for that to
  // advance.
  void check_silence(Instant now, Instant port_ours_at);
  // From the next Poll on (RFC 5880 §6.8.3).
  void set_timing(Timing timing) { wanted_timing_ = timing; }
  // Sends at once if the session is not up, for when the path is known to work again.
  void hail() { has_news_ |= state_ != State::up; }
  // Slows both directions to a packet a second, or ends that.
  void set_resting(bool is_resting) { wants_rest_ = is_resting; }
  // Lets both directions go to the quick interval, for as long as the neighbor allows it too and
  // nothing stalls.
  void allow_quick(bool is_allowed) { may_be_quick_ = is_allowed; }
  void note_stall(Instant now) { calm_.note_stall(now); }
  // Tells the neighbor that we stop on purpose, so that it keeps its BGP session.
  void shut_down();

  // The next packet that may go now; call until there is none.
  std::optional<Packet> poll_transmit(Instant now);
  // `jitter`, from 0 to 1, says how far into the sending window to wait.
  [[nodiscard]] Instant transmit_time(double jitter) const;
  [[nodiscard]] Instant next_silence_check() const;
  [[nodiscard]] Microseconds shortest_interval() const {
    return std::min(transmit_interval(), receive_interval());
  }
  [[nodiscard]] bool has_urgent_packet() const { return has_news_ || owes_final_; }

  [[nodiscard]] State state() const { return state_; }
  // We are up, and the neighbor has yet to say that it is, and how fast it wants our packets.
  [[nodiscard]] bool is_coming_up() const {
    return state_ == State::up && remote_.state != State::up;
  }
  // No operator has asked for a pace, at either end.
  [[nodiscard]] bool has_usual_times() const;
  [[nodiscard]] Heartbeat heartbeat() const;
  // As of the last packet that found the session up.
  [[nodiscard]] BfdTimes times() const { return times_; }
  // When the last packet came, if they have stopped without a farewell. Otherwise `never`.
  [[nodiscard]] Instant silent_since() const { return has_fallen_silent_ ? last_heard_ : never; }
  [[nodiscard]] Diagnostic diagnostic() const { return diagnostic_; }
  [[nodiscard]] bool neighbor_is_admin_down() const { return remote_.state == State::admin_down; }
  [[nodiscard]] std::uint32_t discriminator() const { return discriminator_; }

  // Raises the multiplier until then, which takes no Poll (RFC 5880 §6.8.12), and says so at once.
  void excuse_silence(Instant until);
  // After an upgrade, in which another program may have taken some of the neighbor's packets.
  void resume(Instant now);
  void carry(auto& archive) {
    archive("timing", timing_);
    archive("interval", interval_);
    archive("agreed interval", agreed_interval_);
    archive("discriminator", discriminator_);
    archive("state", state_);
    archive("diagnostic", diagnostic_);
    archive("their state", remote_.state);
    archive("their demand", remote_.demand);
    archive("their multiplier", remote_.multiplier);
    archive("their discriminator", remote_.my_discriminator);
    archive("their transmit interval", remote_.desired_transmit);
    archive("their receive interval", remote_.required_receive);
    archive("alarm time", times_.alarm);
    archive("detection time", times_.detection);
    archive("expiry time", times_.expiry);
    archive("last sent", last_sent_);
    archive("last heard", last_heard_);
    archive("overdue at", overdue_at_);
    archive("silent at", silent_at_);
    archive("missed", missed_);
    archive("fallen silent", has_fallen_silent_);
    archive("polling", polling_);
  }

 private:
  void follow(State remote);
  void enter(State state, Diagnostic diagnostic);
  void change_pace();
  [[nodiscard]] Microseconds wanted_interval() const;
  [[nodiscard]] bool is_quick() const { return receive_interval() == quick_bfd_interval; }
  [[nodiscard]] bool is_too_slow() const;  // to give a heartbeat
  [[nodiscard]] Microseconds desired_transmit() const;
  [[nodiscard]] Microseconds transmit_interval() const;
  [[nodiscard]] Microseconds receive_interval() const;
  [[nodiscard]] Packet describe() const;

  Timing timing_;
  Timing wanted_timing_ = timing_;
  Microseconds interval_ = timing_.interval;  // as we now ask for it
  Microseconds agreed_interval_ = interval_;  // the same, once the neighbor has answered our Poll
  std::uint32_t discriminator_;
  State state_ = State::down;
  Diagnostic diagnostic_ = Diagnostic::none;
  Packet remote_{.required_receive = Microseconds{1}};  // the last one heard
  BfdTimes times_;
  Instant last_sent_;
  Instant last_heard_;
  Instant excused_until_;
  Instant overdue_at_ = never;
  Instant silent_at_ = never;
  int finals_for_new_pace_ = 0;  // that the neighbor may yet need before its Poll is an alarm
  std::int64_t missed_ = 0;      // in a row, of the neighbor's packets
  std::int64_t unheard_ = 0;     // and of ours, as its Polls say
  bool has_fallen_silent_ = false;
  bool wants_rest_ = false;
  bool may_be_quick_ = false;
  Calm calm_;
  bool has_news_ = true;
  bool polling_ = false;
  bool owes_final_ = false;
  bool stall_forgiven_ = false;
};

}  // namespace kestrel::bfd
