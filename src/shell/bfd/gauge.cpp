#include "shell/bfd/gauge.hpp"

#include <algorithm>

namespace kestrel::bfd {
namespace {

constexpr Duration probe_interval = Milliseconds{4};
constexpr Duration large_interval = Seconds{2};
constexpr Duration large_interval_in_a_turn = Milliseconds{100};
constexpr Duration longest_turn = Seconds{6};
constexpr Duration life_of_a_request = Milliseconds{400};
constexpr Duration time_to_tell_a_fault = Seconds{1};
// On a very slow link the probes themselves cause loss, which would call for more of them for ever.
constexpr Duration pause_after_proof_of_loss = Seconds{2};
constexpr Duration reading_interval = Milliseconds{250};

}  // namespace

std::optional<std::size_t> Gauge::Turns::take(Instant waiting_since, Instant now, Instant end) {
  auto* const place = std::ranges::min_element(taken_until_);
  if (*place > now || waiting_since > first_in_line_) {
    first_refused_ = std::min(first_refused_, waiting_since);
    return std::nullopt;
  }
  *place = end;
  return place - taken_until_.begin();
}

void Gauge::set_on(bool is_on) {
  is_on_ = is_on;
  if (is_on) return;
  is_answered_ = false;
  counter_.skip();
}

Tally Gauge::tally(Instant now) const {
  return {.wants_probes = place_ && counter_.is_in_doubt(now),
          .found = now < found_until_ ? found_ : LinkFaults{},
          .loss = is_answered_ ? counter_.loss() : Tally::unknown_loss,
          .large_sent = large_sent_,
          .serial = serial_};
}

void Gauge::stamp(Packet& packet, Instant now) {
  last_sent_ = packet;
  last_sent_.poll = last_sent_.final = false;
  if (!is_on_) return;
  ++serial_;
  packet.tally = tally(now);
}

void Gauge::receive(const std::optional<Tally>& tally, std::uint32_t drops, Instant arrival) {
  is_answered_ = is_on_ && last_sent_.state == State::up && tally;
  if (!tally || !is_answered_) {
    counter_.skip();
    return;
  }
  their_loss_ = tally->loss;
  if (tally->wants_probes) wanted_until_ = arrival + life_of_a_request;
  const LinkFaults found = counter_.count(*tally, drops, arrival);
  if (found.has(LinkFault::lossy) || tally->found.has(LinkFault::lossy))
    paused_until_ = arrival + pause_after_proof_of_loss;
  if (arrival < paused_until_) {
    counter_.drop_doubts();
    wanted_until_ = {};
  }
  unreported_.bits |= found.bits | tally->found.bits;
  if (!found.any()) return;
  found_ = found;
  found_until_ = arrival + time_to_tell_a_fault;
}

void Gauge::review_turn(Turns& turns, Instant now) {
  const bool is_needed = is_answered_ && (now < wanted_until_ || counter_.is_in_doubt(now));
  if (now >= turn_ends_) place_.reset();
  if (place_ && !is_needed) turns.give_back(*std::exchange(place_, std::nullopt));
  waiting_since_ = is_needed && !place_ ? std::min(waiting_since_, now) : never;
  if (waiting_since_ == never) return;
  turn_ends_ = now + longest_turn;
  place_ = turns.take(waiting_since_, now, turn_ends_);
}

std::optional<Packet> Gauge::poll_probe(Turns& turns, bool tries_large, Instant now) {
  review_turn(turns, now);
  if (!is_answered_) return std::nullopt;
  const bool is_large =
      tries_large && now >= large_sent_at_ + (place_ ? large_interval_in_a_turn : large_interval);
  if (is_large) {
    ++large_sent_;
    large_sent_at_ = now;
  } else if (now >= next_probe()) {
    ++serial_;
    probe_due_ = now + probe_interval;
  } else {
    return std::nullopt;
  }
  Packet probe = last_sent_;
  probe.tally = tally(now);
  probe.tally->is_probe = true;
  probe.tally->is_large = is_large;
  return probe;
}

std::optional<LinkReading> Gauge::take_reading(Instant now) {
  if (now < next_reading_) return std::nullopt;
  std::optional<float> loss;
  if (is_answered_) {
    const std::uint16_t theirs = their_loss_ <= Tally::total_loss ? their_loss_ : 0;
    loss = static_cast<float>(std::max(counter_.loss(), theirs)) / Tally::total_loss;
  }
  if (std::exchange(reported_loss_, loss) == loss && !unreported_.any()) return std::nullopt;
  next_reading_ = now + reading_interval;
  return LinkReading{loss, std::exchange(unreported_, {})};
}

}  // namespace kestrel::bfd
