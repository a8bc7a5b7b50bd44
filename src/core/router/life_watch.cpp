#include "core/router/life_watch.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// How long after an outage began the first bytes that follow it count as heard. An outage is
// noticed up to a second after the cut, and a backup may be held for the rest of promise 2's five.
constexpr Duration credit_for_resent_bytes = Milliseconds{2300};
constexpr Duration length_of_a_resent_burst = Milliseconds{500};  // and four round trips
constexpr Duration look_interval = Milliseconds{200};
constexpr Duration longest_gap_in_a_backlog = Milliseconds{1500};
constexpr Duration slowest_ack = Milliseconds{500};  // RFC 1122 §4.2.3.2
constexpr Duration lateness_of_a_keepalive = Milliseconds{400};
// A Kestrel's kernel holds up to 128 KiB unsent, and a slow link about as much. For other makes,
// Linux's default limit is all that we know.
constexpr std::uint64_t usual_backlog = 256 << 10;
constexpr std::uint64_t largest_backlog = 4 << 20;
constexpr std::uint64_t room_for_tcp_options = 40;  // RFC 9293 §3.1

// `segments` includes repeated ones, so a low mean is not enough: the bytes must also be no whole
// number of full segments. Options, such as a password's signature, take their room from each.
bool are_segments_short(std::uint64_t bytes, std::uint64_t segments, std::uint64_t full_size) {
  if (4 * bytes >= 3 * segments * full_size) return false;
  const std::uint64_t fewest = (bytes + full_size - 1) / full_size;
  return fewest * full_size - bytes > fewest * room_for_tcp_options;
}

}  // namespace

void LifeWatch::note_outage(Instant began, const ConnectionHealth& health, Terms terms,
                            Instant now) {
  doubt(began, health, terms, now).first_arrival = never;
}

void LifeWatch::note_keepalive(const ConnectionHealth& health, Terms terms, Instant now) {
  if (!health.is_awaiting_ack) {
    keepalive_ = {};
  } else if (keepalive_.sent_at == never || keepalive_.delivered != health.delivered) {
    keepalive_ = {.sent_at = now, .delivered = health.delivered};
  } else if (!std::exchange(keepalive_.follows_outage, true)) {
    note_outage(keepalive_.sent_at, health, terms, now);
  }
}

void LifeWatch::set_bfd_silence(Instant since, const ConnectionHealth& health, Terms terms,
                                Instant now) {
  const Instant before = std::exchange(bfd_silent_since_, since);
  if (since == before) return;
  if (before != never) note_alive(now);
  if (since != never) doubt(since, health, terms, now).has_bfd_stopped = true;
}

void LifeWatch::note_alive(Instant now) {
  doubt_.reset();
  due_ = is_lifeless_ ? now : never;
}

void LifeWatch::note_was_alive(Instant when, Terms terms) {
  if (doubt_) doubt_->verdict_at = std::max(doubt_->verdict_at, when + terms.hold_time);
}

void LifeWatch::look(const ConnectionHealth& health, Terms terms, Instant now) {
  if (doubt_ && sees_sign_of_life(health, terms, now)) doubt_.reset();
  is_lifeless_ = doubt_ && is_overdue(health, terms, now);
  if (doubt_ && !is_lifeless_ && now > doubt_->verdict_at + terms.hold_time) doubt_.reset();
  due_ = doubt_ ? now + look_interval : never;
}

LifeWatch::Doubt& LifeWatch::doubt(Instant since, const ConnectionHealth& health, Terms terms,
                                   Instant now) {
  if (doubt_) return *doubt_;
  due_ = std::min(due_, now + look_interval);
  // Slow BFD reports late, and the neighbor must have had time for two keepalives.
  const Instant verdict_at = std::max(since + terms.hold_time + credit_for_resent_bytes,
                                      now + 2 * terms.hold_time / 3 + lateness_of_a_keepalive);
  return doubt_.emplace(Doubt{.verdict_at = verdict_at,
                              .first_arrival = since,
                              .last_arrival = now - health.silence,
                              .looked_at = now,
                              .answered_at = now,
                              .bytes_at_start = health.bytes_received,
                              .bytes = health.bytes_received,
                              .segments = health.segments_received,
                              .delivered = health.delivered});
}

// TCP fills its segments for as long as it has bytes queued, though on a slow link many are
// repeated or out of order. If we look late, what has arrived counts as new.
bool LifeWatch::sees_sign_of_life(const ConnectionHealth& health, Terms terms, Instant now) {
  Doubt& seen = *doubt_;
  const bool is_late = now - std::exchange(seen.looked_at, now) > longest_gap_in_a_backlog;
  const std::uint64_t bytes = health.bytes_received - seen.bytes;
  const std::uint64_t segments = health.segments_received - seen.segments;
  seen.bytes = health.bytes_received;
  seen.segments = health.segments_received;
  if (std::exchange(seen.delivered, health.delivered) != health.delivered ||
      !health.is_awaiting_ack)
    seen.answered_at = now;
  if (bytes == 0) {
    if (segments > 0) seen.last_arrival = now;
    // A queue can leave our bytes unanswered too, but the neighbor's then keep coming.
    const bool is_unanswered = now - seen.answered_at > slowest_ack + 3 * health.round_trip;
    if (is_unanswered && now - seen.last_arrival > Seconds{1}) {
      seen.was_cut = true;
      seen.first_arrival = never;  // any so far were on their way already
    }
    return false;
  }
  const Instant arrival = now - health.silence;
  const Duration gap = arrival - std::exchange(seen.last_arrival, arrival);
  const bool are_short = are_segments_short(bytes, segments, health.segment_size);
  const bool were_short = seen.short_since != never;
  seen.short_since = are_short ? std::min(seen.short_since, arrival) : never;
  if (is_late || health.bytes_received - seen.bytes_at_start > largest_backlog) return true;
  seen.first_arrival = std::min(seen.first_arrival, arrival);
  const Duration burst = length_of_a_resent_burst + 4 * health.round_trip;
  // Its queue had run empty, so these were written since, however long a further cut has held them.
  if (were_short && are_short && gap > burst) note_was_alive(arrival - gap, terms);
  if (arrival - seen.first_arrival <= burst) return false;
  if (!are_short) return gap > std::max(burst, longest_gap_in_a_backlog);
  // A backlog can end in several short segments, but those arrive together.
  return gap > burst || (is_likely_frozen() ? arrival - seen.short_since > burst : were_short);
}

// Only two signs together count against a neighbor whose bytes are still arriving.
bool LifeWatch::is_likely_frozen() const {
  return doubt_->was_cut && doubt_->has_bfd_stopped &&
         doubt_->bytes - doubt_->bytes_at_start <= usual_backlog;
}

bool LifeWatch::is_overdue(const ConnectionHealth& health, Terms terms, Instant now) const {
  const std::uint64_t bytes = health.bytes_received - doubt_->bytes_at_start;
  if (now < doubt_->verdict_at || bytes == 0) return false;  // mere silence is the hold timer's
  if (is_likely_frozen()) return true;
  // The longer they came for, the likelier it is that they were no backlog.
  const Duration run = doubt_->last_arrival - std::min(doubt_->first_arrival, doubt_->last_arrival);
  const Duration wait =
      std::min(terms.keepalive_interval + lateness_of_a_keepalive, run + longest_gap_in_a_backlog);
  return now - doubt_->last_arrival >= wait && !health.is_backed_up;
}

}  // namespace kestrel
