#include "core/output/patience.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

// If the link to the source is cut, it must be found out first.
constexpr Duration time_to_reply = Milliseconds{300};
constexpr Duration least_news = Milliseconds{200};     // that is worth another WAIT
constexpr Duration longest_wait = Milliseconds{2000};  // that we take from one WAIT

}  // namespace

Patience::Neighbor& Patience::of(Slot slot) {
  if (slot >= neighbors_.size()) neighbors_.resize(slot + 1);
  return neighbors_[slot];
}

void Patience::remove_neighbor(Slot slot) {
  of(slot) = {};
  std::erase(askers_, slot);
}

void Patience::take_wait(Slot source, Duration time, Instant now) {
  Neighbor& neighbor = of(source);
  neighbor.is_mute = false;
  neighbor.promised_until = now + std::min(time, longest_wait);
  waiting_until_ = std::max(waiting_until_, neighbor.promised_until);
}

Instant Patience::silent_from(Slot source, Instant asked_at) const {
  const Neighbor neighbor = source < neighbors_.size() ? neighbors_[source] : Neighbor{};
  return std::max(asked_at + (neighbor.is_mute ? Duration{} : time_to_reply),
                  neighbor.promised_until);
}

void Patience::note_asker(Slot asker) {
  if (!std::exchange(of(asker).is_asker, true)) askers_.push_back(asker);
}

void Patience::renew(Duration timer, Instant now) {
  waiting_until_ = std::max(waiting_until_, now + time_to_reply + timer + least_news);
}

// A time gains a link's delay with each hop, and must not pass for news when it comes back.
void Patience::reassure(Duration round_trip, Instant now, const Send& send) {
  if (waiting_until_ <= now) return;
  for (const Slot asker : askers_) {
    Instant& told_until = of(asker).told_until;
    if (waiting_until_ < told_until + least_news + round_trip) continue;
    told_until = waiting_until_;
    send(asker, waiting_until_ - now);
  }
}

void Patience::forget_askers() {
  for (const Slot asker : askers_) of(asker).is_asker = false;
  askers_.clear();
}

}  // namespace kestrel
