#include "core/router/loss_flood.hpp"

#include <boost/container_hash/hash.hpp>

namespace kestrel {

void LossFlood::report(RouterId own_id, Asn own, Asn lost, Instant now) {
  auto id = static_cast<std::size_t>(now.time_since_epoch().count());
  boost::hash_combine(id, std::pair{std::to_underlying(own_id), std::to_underlying(lost)});
  if (const Loss loss{static_cast<std::uint32_t>(id), own, lost, Loss::most_hops};
      choose(loss, now))
    waves_.push_back({loss, {}});
}

void LossFlood::hear(Loss loss, Slot from, Instant now) {
  if (choose(loss, now)) waves_.push_back({loss, {}});
  for (Wave& wave : waves_) {
    if (wave.loss.lost == loss.lost && std::ranges::count(wave.heard_from, from) == 0)
      wave.heard_from.push_back(from);
  }
}

// All the neighbors of a dead network report it at about the same time.
bool LossFlood::choose(const Loss& loss, Instant now) {
  const auto is_the_same = [&](const Passed& one) {
    return one.id == loss.id || (one.lost == loss.lost && now < one.at + interval);
  };
  if (std::ranges::any_of(passed_, is_the_same) || !limit_.allow(now)) return false;
  constexpr std::size_t most_remembered = 64;  // at that rate, a minute's
  if (passed_.size() >= most_remembered) passed_.erase(passed_.begin());
  passed_.push_back({loss.id, loss.lost, now});
  return true;
}

}  // namespace kestrel
