#include "core/router/link_judge.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace kestrel {
namespace {

// How long to wait for an acknowledgement, besides three round trips. journal/suspect-links.md has
// the odds of a false suspicion.
constexpr Duration patience_when_alarmed = Milliseconds{160};
// Quick BFD raises its alarm sooner, and no shorter stall may pass for a cut because of that.
constexpr Duration patience_when_quick = Milliseconds{250};
constexpr Duration patience_without_bfd = Milliseconds{650};
// A starved host stalls, and fills a path's queues, before a quiet session's TCP learns of it.
constexpr Duration longest_stall_at_rest = Seconds{1};
// With the loss of a related link as the second sign. BFD's alarm and the wait after it take as
// long, so no shorter stall passes for a cut than on a link that does not rest.
constexpr Duration patience_when_accused = Milliseconds{330};
// A congested path loses packets too, and TCP then has only one try in a slow round trip.
constexpr int waits_for_queueing = 8;
constexpr Duration slowest_delayed_ack = Milliseconds{160};  // as it shows in TCP's estimate
constexpr Duration longest_wait_for_queueing = Seconds{2};
constexpr std::uint32_t packets_to_forget_handshake = 32;  // each takes an eighth off its share
constexpr Duration memory_of_a_false_alarm = Seconds{5};
constexpr int looks_in_a_wait = 6;
// TCP has kept trying while we did not run, so its count can stand in for our own looks.
constexpr unsigned timeouts_of_a_cut = 3;
constexpr Duration time_of_those_timeouts = Milliseconds{1400};  // at least
constexpr Duration alarm_interval = Milliseconds{200};
constexpr Duration suspect_look_interval = Milliseconds{100};

// By the number of recent suspicions. The shortest lets a neighbor resend what it withdrew during
// the cut, and the longest leaves most of promise 3's minute.
constexpr std::array<Duration, 4> probations{Seconds{1}, Seconds{1}, Seconds{4}, Seconds{16}};
constexpr Duration longest_wait_for_resending = Seconds{30};  // half of that minute
constexpr Duration shortest_tcp_timeout = Milliseconds{200};
constexpr Duration longest_unnoticed_cut = Seconds{1};  // between two keepalives
constexpr Duration time_to_forgive_one = Seconds{15};

// A flooded link of 64 kbit/s still delivers a packet in this time.
constexpr Duration quiet_of_a_cut = Milliseconds{300};
constexpr Duration usual_bfd_detection_time = Milliseconds{900};
// No link that is shorter has a queue that could pass for a cut.
constexpr Duration shortest_distant_round_trip = Milliseconds{1};
// Bytes that came after the alarm speak for a queue, whose losses take longer to mend.
constexpr Duration quiet_after_bytes = Milliseconds{1500};
constexpr Duration longest_ack_delay = Milliseconds{500};  // RFC 1122 §4.2.3.2
// A third outage in this time is flapping. So unless it is a multi-homed customer, a neighbor pays
// for two returns a minute at most.
constexpr Duration memory_of_an_outage = Seconds{60};
// It was right to withdraw in a longer outage, so neither it nor those before it count as flapping.
constexpr Duration longest_blip = Milliseconds{4500};

// The two ends notice a cut at about the same time, so an older report is of another outage.
constexpr Duration longest_lead_of_a_witness = Milliseconds{300};

constexpr Duration quick_look_interval = Milliseconds{20};
constexpr Duration longest_quick_gap = Milliseconds{25};  // in a longer one, we were paused

Duration time_for_one_probe(const ConnectionHealth& health) {
  return health.round_trip * 5 / 4 + Milliseconds{10};
}

// Linux delays an acknowledgement by 40 ms, or by a longer round trip. One look may have been late.
Duration time_for_a_delayed_answer(const ConnectionHealth& health) {
  return health.round_trip + std::max<Duration>(health.round_trip, Milliseconds{40}) +
         longest_quick_gap;
}

// How long neither BFD nor TCP must be heard before routes without a backup are withdrawn. Another
// make runs BFD only at its operator's word, so its times are that operator's own.
Duration silence_of_a_cut(const ConnectionHealth& health, const Circumstances& circumstances) {
  if (circumstances.is_another_make)
    return std::max(usual_bfd_detection_time, circumstances.bfd.detection);
  return health.round_trip < shortest_distant_round_trip ? Duration{} : usual_bfd_detection_time;
}

bool has_tcp_tried_in_vain(const ConnectionHealth& health, Duration patience) {
  return health.timeouts >= timeouts_of_a_cut &&
         health.silence >= std::max(patience, time_of_those_timeouts);
}

}  // namespace

void LinkJudge::set_heartbeat(Heartbeat heartbeat, Instant now) {
  const Heartbeat before = std::exchange(heartbeat_, heartbeat);
  if (heartbeat == before) return;
  if (heartbeat != Heartbeat::absent) has_bfd_failed_ = heartbeat != Heartbeat::heard;
  if (heartbeat == Heartbeat::heard) {
    end_alarm(now);
    unanswered_alarm_ = never;
  }
  alarm_at_ = heartbeat == Heartbeat::heard ? never : now;
  due_ = now;
}

void LinkJudge::note_keepalive(Instant now) {
  if (wants_keepalives()) due_ = now;
}

void LinkJudge::accuse(Instant now) {
  has_new_accusation_ = true;
  if (!is_alarmed_) alarm_at_ = now;
  due_ = now;
}

void LinkJudge::note_other_way(Instant now) {
  if (!outage_) return;  // or else the word may have waited on a second link that was cut too
  other_way_until_ = now + memory_of_an_outage;
  due_ = now;
}

// A late report may have waited out the cut in the neighbor's TCP, and then marks its end.
void LinkJudge::note_witness(bool is_multihomed_customer, Instant now) {
  if (outage_ && now - outage_->began >= usual_bfd_detection_time) return;
  witness_ = Witness{now, is_multihomed_customer};
  if (outage_) due_ = now;
}

// If all links had stalled, the report arrives just ahead of the answer to our probes.
Instant LinkJudge::witnessed_at(const ConnectionHealth& health) const {
  if (!witness_ || !outage_ || outage_->is_ahead_of_bfd ||
      witness_->at < outage_->began - longest_lead_of_a_witness)
    return never;
  return std::max(witness_->at, outage_->began) + time_for_one_probe(health);
}

bool LinkJudge::may_hurry(const ConnectionHealth& health) const {
  return ack_wait_->is_quick && !ack_wait_->is_queued && !ack_wait_->follows_false_alarm &&
         allowance_for_congestion(health) == Duration{};
}

// After a relapse, the wait also has to show that the link will last.
void LinkJudge::confirm_return(Instant now) {
  if (!is_on_probation()) return;
  resent_by_ = due_ = now;
  if (!is_relapse_) usable_at_ = now;
}

bool LinkJudge::look(const ConnectionHealth& health, const Circumstances& circumstances,
                     Instant now) {
  const bool has_delivered = std::exchange(delivered_, health.delivered) != health.delivered;
  if (has_delivered || !health.is_awaiting_ack) answered(health, now);
  note_estimate(health);
  if (has_delivered) note_delivery(health, now);
  const bool is_given_up = is_suspect() && !is_on_probation();
  if (now >= alarm_at_) take_alarm(is_given_up, now);
  const bool is_follow_up = ack_wait_.has_value();
  if (has_tcp_shown_a_cut(health)) {
    unanswered_since_ = now - time_of_those_timeouts;
    suspect(now);
  } else if (is_follow_up) {
    go_on_waiting(health, now);
  } else if (!is_given_up && (is_alarmed_ || (health.is_awaiting_ack && wants_keepalives()))) {
    ack_wait_ =
        AckWait{.began = now,
                .looked_at = now,
                .is_queued = health.is_send_limited,
                .follows_false_alarm = now < false_alarm_until_,
                .is_quick = heartbeat_ == Heartbeat::missed && circumstances.bfd.is_quick()};
  }
  weigh_accusation(health);
  if (is_given_up) follow_later_outage(health, now);
  if (outage_) weigh_outage(health, circumstances, now);
  is_cut_ = outage_ && outage_->is_cut;
  const bool is_in_doubt = is_alarmed_ || (is_follow_up && ack_wait_);
  const bool may_be_stale =
      is_on_probation() && circumstances.has_routes && !has_caught_up(health, now);
  if (now >= usable_at_ && !is_in_doubt && !may_be_stale) end_suspicion(circumstances, now);
  schedule(health, now);
  return is_in_doubt;
}

void LinkJudge::take_alarm(bool is_given_up, Instant now) {
  alarm_at_ = never;
  // BFD raises a second alarm when it goes down, which is no news if it has not been heard since.
  const bool is_repeat = std::exchange(unanswered_alarm_, now) != never && is_given_up;
  if (!is_given_up && !std::exchange(is_alarmed_, true)) ack_wait_.reset();
  if (!outage_ && !is_repeat)
    outage_ = Outage{.began = now, .is_ahead_of_bfd = heartbeat_ == Heartbeat::heard};
}

// A link that failed along with the lost one fell silent well before that was noticed.
void LinkJudge::weigh_accusation(const ConnectionHealth& health) {
  if (std::exchange(has_new_accusation_, false) && is_alarmed_ && ack_wait_)
    ack_wait_->is_accused |= health.silence >= patience_when_alarmed;
}

// By its own tries. Behind a closed window no probe of ours could add to those.
bool LinkJudge::has_tcp_shown_a_cut(const ConnectionHealth& health) const {
  if (is_alarmed_ && has_tcp_tried_in_vain(health, patience(health))) return true;
  return health.is_probing_in_vain && (!is_suspect() || is_on_probation()) && wants_keepalives() &&
         heartbeat_ != Heartbeat::missed_at_rest && health.silence >= patience(health);
}

void LinkJudge::go_on_waiting(const ConnectionHealth& health, Instant now) {
  // If we were paused, so may the neighbor's host have been. One long gap is not enough.
  const Duration limit = patience(health);
  const Duration gap = now - std::exchange(ack_wait_->looked_at, now);
  ack_wait_->waited += std::min(gap, limit / 2);
  if (may_hurry(health)) ack_wait_->watched += std::min(gap, longest_quick_gap);
  if (ack_wait_->watched >= time_for_one_probe(health))
    has_early_report_ = !std::exchange(ack_wait_->is_reported, true);
  const bool is_witnessed =
      ack_wait_->watched >= time_for_a_delayed_answer(health) && now >= witnessed_at(health);
  if (is_witnessed || (ack_wait_->waited >= limit && !is_about_to_be_quiet(health, now))) {
    unanswered_since_ = ack_wait_->began;
    suspect(now);
  }
}

SourceState LinkJudge::state() const {
  if (!is_suspect()) return SourceState::usable;
  return is_cut() ? SourceState::suspect : SourceState::doubted;
}

std::optional<Instant> LinkJudge::unexplained_since() const {
  if (!outage_ || outage_->culprit != Culprit::unknown) return std::nullopt;
  return outage_->began;
}

// The silence will soon be long enough for a cut. Delaying the suspicion until then spares a dead
// neighbor's routes a second pass through the table.
bool LinkJudge::is_about_to_be_quiet(const ConnectionHealth& health, Instant now) const {
  return outage_ && health.silence >= now - outage_->began && health.silence < quiet_of_a_cut;
}

// An outage that begins while the link is suspect already, and TCP has yet to answer.
void LinkJudge::follow_later_outage(const ConnectionHealth& health, Instant now) {
  // The last outage may have ended with the neighbor's bytes while BFD stayed down. No new alarm
  // will come then, so the silence itself begins the next.
  if (!outage_ && unanswered_alarm_ != never && health.silence >= quiet_after_bytes)
    outage_ = Outage{.began = now - health.silence};
  if (outage_ && now - outage_->began >= patience(health)) prove_outage(now);
}

void LinkJudge::prove_outage(Instant now) {
  if (!outage_ || std::exchange(outage_->is_proven, true)) return;
  const auto third_latest =
      std::exchange(earlier_outages_.back(), std::exchange(earlier_outages_.front(), now));
  outage_->is_third = third_latest && now - *third_latest < memory_of_an_outage;
}

void LinkJudge::look_for_other_way(const Circumstances& circumstances, Instant now) {
  if (circumstances.has_other_way()) other_way_until_ = now + memory_of_an_outage;
}

void LinkJudge::weigh_outage(const ConnectionHealth& health, const Circumstances& circumstances,
                             Instant now) {
  if (outage_->culprit == Culprit::unknown) outage_->culprit = circumstances.culprit;
  if (std::exchange(outage_->is_third, false)) {
    look_for_other_way(circumstances, now);
    outage_->is_spared = true;
  }
  outage_->is_spared &= now >= other_way_until_;
  const Duration length = now - outage_->began;
  if (length > longest_blip && outage_->is_cut) earlier_outages_ = {};
  const bool has_bytes_arrived = health.silence < length;
  const bool is_quiet = health.silence >= (has_bytes_arrived ? quiet_after_bytes : quiet_of_a_cut);
  if (outage_->is_cut) {
    if (!is_quiet && !outage_->is_cut_on_its_word) outage_.reset();
    return;
  }
  outage_->is_cut_on_its_word = outage_->is_proven && now >= witnessed_at(health) &&
                                witness_->is_multihomed_customer && !circumstances.is_another_make;
  const Duration before_alarm = outage_->is_ahead_of_bfd ? Duration{} : circumstances.bfd.alarm;
  const Duration silence = std::min(health.silence, before_alarm + length);
  outage_->long_enough_at = now - silence + silence_of_a_cut(health, circumstances);
  // A Kestrel runs on Linux, which answers a few probes promptly.
  const bool may_be_delayed =
      circumstances.is_another_make && length < longest_ack_delay + 3 * health.round_trip;
  outage_->is_cut = outage_->is_proven && outage_->culprit == Culprit::link && is_quiet &&
                    now >= outage_->long_enough_at && !may_be_delayed && !outage_->is_spared;
  outage_->is_cut |= outage_->is_cut_on_its_word;
  was_withdrawn_ |= outage_->is_cut;
}

const char* LinkJudge::reason() const {
  if (!is_on_probation()) return reason_;
  return probation_ > probations.front() ? "the link answers again, but has been flapping"
                                         : "the link answers again, and is catching up";
}

Duration LinkJudge::patience(const ConnectionHealth& health) const {
  Duration base = is_alarmed_ ? patience_when_alarmed : patience_without_bfd;
  if (ack_wait_ && ack_wait_->is_quick) base = patience_when_quick;
  // While BFD is heard, only an accusation raises an alarm, and only at rest.
  if (heartbeat_ == Heartbeat::missed_at_rest || (is_alarmed_ && heartbeat_ == Heartbeat::heard))
    base += longest_stall_at_rest;
  if (ack_wait_ && ack_wait_->is_accused) base = patience_when_accused;
  Duration patience = base + 3 * health.round_trip;
  const Duration allowance = allowance_for_congestion(health);
  // A SYN that waited for ARP leaves an estimate of seconds, which a quiet session is slow to lose.
  const Duration estimate = allowance > Duration{} && health.delivered > packets_to_forget_handshake
                                ? health.slow_round_trip
                                : std::min(slow_round_trip(health), longest_wait_for_queueing);
  patience = std::max(patience + allowance, estimate);
  // With only TCP's own resending to go by, give it more tries.
  return ack_wait_ && ack_wait_->is_queued ? 2 * patience : patience;
}

// TCP's estimate may date from the last flood, and must not slow the verdict on a plain cut. So it
// takes a second sign: the neighbor is still heard, or another alarm has just proved false.
Duration LinkJudge::allowance_for_congestion(const ConnectionHealth& health) const {
  if (!ack_wait_ || (health.silence >= ack_wait_->waited && !ack_wait_->follows_false_alarm)) {
    return {};
  }
  const Duration usual = std::max(slowest_delayed_ack, 4 * health.round_trip);
  return std::clamp(waits_for_queueing * (slow_round_trip(health) - usual), Duration{},
                    longest_wait_for_queueing);
}

void LinkJudge::note_estimate(const ConnectionHealth& health) {
  if (std::exchange(last_estimate_, health.slow_round_trip) < health.slow_round_trip)
    has_estimate_risen_ = true;
}

// An estimate that has only fallen since the handshake knows of no other delay than the
// handshake's.
Duration LinkJudge::slow_round_trip(const ConnectionHealth& health) const {
  const bool is_news = has_estimate_risen_ || health.delivered > packets_to_forget_handshake;
  return is_news ? health.slow_round_trip : Duration{};
}

// A hung daemon's kernel acknowledges too, and its BFD will have nothing to say of a later cut.
void LinkJudge::note_delivery(const ConnectionHealth& health, Instant now) {
  if (!has_bfd_failed_ || now - health.silence >= unanswered_alarm_) unanswered_alarm_ = never;
}

void LinkJudge::end_alarm(Instant now) {
  if (std::exchange(is_alarmed_, false)) false_alarm_until_ = now + memory_of_a_false_alarm;
  ack_wait_.reset();
  if (std::exchange(outage_, {})) witness_.reset();
}

void LinkJudge::answered(const ConnectionHealth& health, Instant now) {
  end_alarm(now);
  // The link may be cut just after this answer, and BFD would have nothing new to say.
  if (heartbeat_ >= Heartbeat::missed) alarm_at_ = std::min(alarm_at_, now + alarm_interval);
  if (!is_suspect() || is_on_probation()) return;
  usable_at_ = now + probation_;
  answered_at_ = now;
  // TCP doubles its timer, so its next try is at most as far ahead as its first is behind. Linux's
  // timers can be an eighth late.
  const Duration backed_off = std::min(health.silence, now - cut_since_);
  resent_by_ = now + std::min(backed_off * 9 / 8 + shortest_tcp_timeout + health.round_trip,
                              longest_wait_for_resending);
}

// Whether no withdrawal can still be waiting for the neighbor's TCP to try again. Once any bytes
// come, the others follow in a few round trips.
bool LinkJudge::has_caught_up(const ConnectionHealth& health, Instant now) {
  if (now - health.silence > answered_at_)
    resent_by_ = std::min(resent_by_, now + suspect_look_interval + 4 * health.round_trip);
  return now >= resent_by_;
}

void LinkJudge::suspect(Instant now) {
  if (!is_suspect()) {
    const Duration unforgiven = std::max(forgiven_at_, now) - now;
    const auto recent = std::min<std::size_t>(
        (unforgiven + time_to_forgive_one - Duration{1}) / time_to_forgive_one,
        probations.size() - 1);
    probation_ = probations.at(recent);
    is_relapse_ = recent > 0;
    cut_since_ = unanswered_since_ - longest_unnoticed_cut;
  }
  forgiven_at_ = std::min<Instant>(std::max(forgiven_at_, now) + time_to_forgive_one,
                                   now + time_to_forgive_one * (probations.size() + 1));
  reason_ = is_alarmed_ ? "BFD missed a packet, and TCP gets no acknowledgement"
                        : "TCP gets no acknowledgement";
  if (heartbeat_ == Heartbeat::heard)
    reason_ = "a related link was lost, and TCP gets no acknowledgement";
  prove_outage(now);
  usable_at_ = never;
  ack_wait_.reset();
  is_alarmed_ = false;
}

void LinkJudge::end_suspicion(const Circumstances& circumstances, Instant now) {
  // A hidden backup is withdrawn again once the link is in use, so this is the last chance.
  if (std::exchange(was_withdrawn_, false)) look_for_other_way(circumstances, now);
  reason_ = nullptr;
  usable_at_ = never;
}

void LinkJudge::schedule(const ConnectionHealth& health, Instant now) {
  due_ = alarm_at_;
  if (is_suspect()) due_ = std::min(due_, now + suspect_look_interval);
  // No probe of ours passes a closed window, so watch TCP's own.
  if (wants_keepalives() && health.is_send_limited && !health.is_awaiting_ack)
    due_ = std::min(due_, now + alarm_interval);
  if (outage_ && outage_->long_enough_at > now) due_ = std::min(due_, outage_->long_enough_at);
  if (const Instant at = witnessed_at(health); at > now) due_ = std::min(due_, at);
  if (!ack_wait_) return;
  for (const Duration mark : {time_for_one_probe(health), time_for_a_delayed_answer(health)}) {
    if (may_hurry(health) && ack_wait_->watched < mark)
      due_ = std::min(due_, now + std::min(mark - ack_wait_->watched, quick_look_interval));
  }
  const Duration limit = patience(health);
  const Duration left =
      ack_wait_->waited < limit ? limit - ack_wait_->waited : quiet_of_a_cut - health.silence;
  due_ = std::min(due_, now + std::min(limit / looks_in_a_wait, left));
}

}  // namespace kestrel
