#include "shell/bfd/loss_counter.hpp"

#include <algorithm>

namespace kestrel::bfd {
namespace {

constexpr float weight_of_a_loss = 1.609F;       // ln(5% / 1%)
constexpr float weight_of_an_arrival = 0.0412F;  // ln(99% / 95%)
// At 1%, one trial in e^18 gets there. At 5%, it takes 440 packets on average.
constexpr float proof_of_loss = 18;
constexpr float proof_of_health = -2.5F;
constexpr std::uint32_t most_losses_in_a_gap = 5;  // since they had one cause

// At 1%, so many are lost in a row once in 10^8 packets.
constexpr std::uint32_t packets_of_an_outage = 4;
constexpr Duration shortest_outage = Milliseconds{100};
// A gap may be the first of many flaps, which are too short to show at BFD's own pace.
constexpr Duration watch_after_a_loss = Milliseconds{1200};
constexpr Duration watch_after_several = Seconds{5};

// A longer gap than the missing packets explain shows a queue, which probes would only keep full.
constexpr Duration usual_interval = Milliseconds{170};
constexpr Duration shortest_long_queue = Milliseconds{300};
constexpr Duration rest_after_a_queue = Seconds{10};

constexpr unsigned large_losses_for_proof = 8;
constexpr std::uint32_t window = 64;
constexpr std::uint32_t widest_gap = 4096;  // beyond it, the neighbor has begun to count anew

}  // namespace

LinkFaults LossCounter::count(const Tally& tally, std::uint32_t drops, Instant arrival) {
  if (std::exchange(drops_, drops) != drops) skip();
  if (tally.is_large) {
    large_sent_ = tally.large_sent;
    large_missing_ = 0;
    return {};
  }
  if (highest_ && *highest_ - tally.serial < window) {
    count_late(*highest_ - tally.serial);
    return {};
  }
  const std::uint32_t step = highest_ ? tally.serial - *highest_ : widest_gap;
  highest_ = tally.serial;
  const bool lacks_large = std::exchange(large_sent_, tally.large_sent) != tally.large_sent;
  LinkFaults found;
  if (step >= widest_gap) {
    arrived_ = ~std::uint64_t{0};
  } else {
    arrived_ = (step < window ? arrived_ << step : 0) | 1U;
    if (arrival - last_arrival_ > step * usual_interval + shortest_long_queue)
      queued_until_ = arrival + rest_after_a_queue;
    if (arrival < queued_until_) {
      drop_doubts();
    } else if (step > 1) {
      count_gap(step - 1, arrival, found);
    }
  }
  last_arrival_ = arrival;
  // It counts only if the small packets on both sides of it have come.
  if (lacks_large && step == 1 && ++large_missing_ >= large_losses_for_proof)
    found.add(LinkFault::large_packets_lost);

  ++sent_;
  evidence_ -= weight_of_an_arrival;
  if (evidence_ >= proof_of_loss) found.add(LinkFault::lossy);
  if (evidence_ >= proof_of_loss || evidence_ <= proof_of_health) end_trial();
  return found;
}

void LossCounter::drop_doubts() {
  evidence_ = 0;
  has_lost_in_trial_ = false;
  watched_until_ = {};
  large_missing_ = 0;
}

bool LossCounter::is_in_doubt(Instant now) const {
  return has_lost_in_trial_ || now < watched_until_ ||
         (large_missing_ > 0 && large_missing_ < large_losses_for_proof);
}

// It was overtaken, or is a copy.
void LossCounter::count_late(std::uint32_t behind) {
  const std::uint64_t its_bit = std::uint64_t{1} << behind;
  if ((std::exchange(arrived_, arrived_ | its_bit) & its_bit) != 0 || lost_ < 1) return;
  evidence_ -= weight_of_a_loss;
  --lost_;
}

void LossCounter::count_gap(std::uint32_t missing, Instant arrival, LinkFaults& found) {
  if (arrival >= watched_until_ && !has_lost_in_trial_)
    watched_until_ = arrival + watch_after_a_loss;
  if (missing > 1 && arrival - last_arrival_ >= shortest_outage) {
    watched_until_ = arrival + watch_after_several;
    if (missing >= packets_of_an_outage) {
      if (outages_.add(arrival)) found.add(LinkFault::flapping);
      return;
    }
  }
  if (!std::exchange(has_lost_in_trial_, true)) evidence_ = 0;
  evidence_ += weight_of_a_loss * static_cast<float>(std::min(missing, most_losses_in_a_gap));
  sent_ += static_cast<float>(missing);
  lost_ += static_cast<float>(missing);
}

void LossCounter::end_trial() {
  loss_ = static_cast<std::uint16_t>(Tally::total_loss * lost_ / sent_);
  evidence_ = 0;
  has_lost_in_trial_ = false;
  sent_ /= 2;
  lost_ /= 2;
}

}  // namespace kestrel::bfd
