#pragma once

#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "core/base/heartbeat.hpp"
#include "core/session/host.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Where a neighbor's silence puts the fault.
enum class Culprit : std::uint8_t {
  unknown,
  link,       // on the way that its routes' traffic takes
  elsewhere,  // so its routes may well work
};

// What the judge cannot see for itself.
struct Circumstances {
  Culprit culprit = Culprit::link;
  bool is_another_make = false;
  BfdTimes bfd{};
  bool has_routes = false;  // which it may have withdrawn during a cut
  // Whether it is a customer with a backup for all its prefixes. It reads the table.
  std::function<bool()> has_other_way = [] { return false; };
};

// Decides whether the link under an established session is usable or suspect (docs/links.md).
//
// There is one kind of proof: the neighbor's TCP leaves our bytes unacknowledged. Its kernel
// answers even while its daemon is paused, and no filter stops that without stopping the session.
// BFD says when to probe. While it is heard nothing is probed, since even a kernel may not answer
// for as long as a starved daemon holds the socket's lock. Only where BFD rests does the loss of a
// related link stand in for its alarm.
//
// A suspect link is only avoided, which is nearly free. It takes more to call it *cut*, since that
// withdraws the prefixes that have no other way. A flapping link is spared that, unless it leads
// to a customer that has shown another way: others keep their backups unused until we withdraw.
//
// All those waits are there to tell a cut from a stalled host. A neighbor that reports the loss
// itself is not stalled, so it is a *witness*, and one more unanswered probe then settles it.
class LinkJudge {
 public:
  void set_heartbeat(Heartbeat heartbeat, Instant now);
  // A keepalive serves as a probe too.
  void note_keepalive(Instant now);
  // A link has been lost that may have failed along with this one.
  void accuse(Instant now);
  // The customer has told us, by way of others, that it has another provider.
  void note_other_way(Instant now);
  // The neighbor's AS has reported the loss of a link to ours.
  void note_witness(bool is_multihomed_customer, Instant now);
  // Once for an alarm on a quick link, when the neighbor should be given a witness in turn.
  [[nodiscard]] bool take_early_report() { return std::exchange(has_early_report_, false); }
  // The neighbor has said, since the link answered again, that it owes us nothing more.
  void confirm_return(Instant now);
  [[nodiscard]] bool wants_look(Instant now) const { return now >= due_; }
  // Returns whether to send a probe: any byte that the neighbor's TCP has to acknowledge.
  [[nodiscard]] bool look(const ConnectionHealth& health, const Circumstances& circumstances,
                          Instant now);

  // When look() is due.
  [[nodiscard]] Instant deadline() const { return due_; }
  // Without a heartbeat, only frequent keepalives can find a cut.
  [[nodiscard]] bool wants_keepalives() const { return heartbeat_ != Heartbeat::heard; }
  // If the link is suspect all the same, that is for an accusation.
  [[nodiscard]] bool hears_bfd() const { return heartbeat_ == Heartbeat::heard; }
  [[nodiscard]] SourceState state() const;
  [[nodiscard]] bool is_suspect() const { return reason_ != nullptr; }
  // Suspect, and worse than no way at all.
  [[nodiscard]] bool is_cut() const { return is_cut_; }
  // When the alarm came, while it waits to be told the culprit.
  [[nodiscard]] std::optional<Instant> unexplained_since() const;
  // Suspect still, but answering again.
  [[nodiscard]] bool is_on_probation() const { return usable_at_ != never; }
  // When the wait began that ended in the latest suspicion.
  [[nodiscard]] Instant unanswered_since() const { return unanswered_since_; }
  // Null unless suspect.
  [[nodiscard]] const char* reason() const;

  // For a handover, which waits while the link is suspect.
  void carry(auto& archive) {
    archive("heartbeat", heartbeat_);
    archive("alarmed", is_alarmed_);
    archive("unanswered alarm", unanswered_alarm_);
    archive("BFD has failed", has_bfd_failed_);
    archive("alarm at", alarm_at_);
    archive("false alarm until", false_alarm_until_);
    archive("wait", ack_wait_);
    archive("outage", outage_);
    archive("last outage", earlier_outages_.front());
    archive("outage before last", earlier_outages_.back());
    archive("other way until?", other_way_until_);
    archive("delivered", delivered_);
    archive("due", due_);
    archive("forgiven at", forgiven_at_);
  }

 private:
  // The wait for TCP to acknowledge bytes of ours.
  struct AckWait {
    Instant began;
    Instant looked_at;
    Duration waited{};
    bool is_queued = false;  // behind others, so that probes cannot leave
    bool follows_false_alarm = false;
    bool is_accused = false;
    bool is_quick = false;     // as BFD was when it raised the alarm
    bool is_reported = false;  // early
    Duration watched{};        // the part of the wait in which we looked quickly

    void carry(auto& archive) {
      archive("began", began);
      archive("looked at", looked_at);
      archive("waited", waited);
      archive("queued", is_queued);
      archive("follows false alarm", follows_false_alarm);
      archive("quick?", is_quick);
    }
  };

  // From an alarm until anything is heard of the neighbor's BFD or TCP.
  struct Outage {
    Instant began;
    Culprit culprit = Culprit::unknown;
    bool is_ahead_of_bfd = false;  // an accusation began it
    bool is_proven = false;        // TCP has had its time to answer
    bool is_third = false;         // in a minute, and we have yet to ask whether it is to be spared
    bool is_spared = false;        // it flaps, and no other way is known
    bool is_cut = false;
    bool is_cut_on_its_word = false;  // of a customer with another provider
    Instant long_enough_at = never;   // for a cut, if the silence lasts

    void carry(auto& archive) {
      archive("began", began);
      archive("culprit", culprit);
    }
  };

  struct Witness {
    Instant at;
    bool is_multihomed_customer = false;
  };

  // When the witness's word counts, unless the link answers first. `never` without one.
  [[nodiscard]] Instant witnessed_at(const ConnectionHealth& health) const;
  [[nodiscard]] bool may_hurry(const ConnectionHealth& health) const;
  [[nodiscard]] bool is_about_to_be_quiet(const ConnectionHealth& health, Instant now) const;
  void weigh_outage(const ConnectionHealth& health, const Circumstances& circumstances,
                    Instant now);
  void look_for_other_way(const Circumstances& circumstances, Instant now);
  void follow_later_outage(const ConnectionHealth& health, Instant now);
  [[nodiscard]] bool has_tcp_shown_a_cut(const ConnectionHealth& health) const;
  void go_on_waiting(const ConnectionHealth& health, Instant now);
  void take_alarm(bool is_given_up, Instant now);
  void weigh_accusation(const ConnectionHealth& health);
  void prove_outage(Instant now);
  [[nodiscard]] Duration patience(const ConnectionHealth& health) const;
  [[nodiscard]] Duration allowance_for_congestion(const ConnectionHealth& health) const;
  void note_delivery(const ConnectionHealth& health, Instant now);
  void end_alarm(Instant now);
  void answered(const ConnectionHealth& health, Instant now);
  void note_estimate(const ConnectionHealth& health);
  [[nodiscard]] Duration slow_round_trip(const ConnectionHealth& health) const;
  [[nodiscard]] bool has_caught_up(const ConnectionHealth& health, Instant now);
  void suspect(Instant now);
  void end_suspicion(const Circumstances& circumstances, Instant now);
  void schedule(const ConnectionHealth& health, Instant now);

  Heartbeat heartbeat_ = Heartbeat::absent;
  bool is_alarmed_ = false;  // the heartbeat faltered, and TCP has not answered since
  // When it last faltered, unless it has been heard since, or TCP has worked in both directions.
  Instant unanswered_alarm_ = never;
  bool has_bfd_failed_ = false;  // as opposed to being turned off
  Instant alarm_at_ = never;
  Instant false_alarm_until_;
  bool has_new_accusation_ = false;
  bool has_early_report_ = false;
  std::optional<Witness> witness_;
  std::optional<AckWait> ack_wait_;
  std::optional<Outage> outage_;
  std::array<std::optional<Instant>, 2> earlier_outages_;  // the latest first
  bool was_withdrawn_ = false;                             // during this suspicion
  Instant other_way_until_;  // for so long its routes count as having one
  std::uint32_t delivered_ = 0;
  Instant due_ = never;
  Duration last_estimate_ = Duration::max();  // of TCP's slow round trip
  bool has_estimate_risen_ = false;

  const char* reason_ = nullptr;
  bool is_cut_ = false;  // like the reason, it changes only in look()
  Instant unanswered_since_;
  Instant cut_since_;  // at the earliest
  Instant answered_at_;
  Instant resent_by_;  // what the neighbor wrote during the cut
  Instant usable_at_ = never;
  Instant forgiven_at_;  // each suspicion moves it on, and time catches up
  Duration probation_{};
  bool is_relapse_ = false;  // the suspicion began before an earlier one was forgiven
};

}  // namespace kestrel
