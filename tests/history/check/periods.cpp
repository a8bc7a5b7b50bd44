#include "check/periods.hpp"

#include <algorithm>
#include <ranges>

namespace history {

void Periods::begin(Millis time) {
  if (periods_.empty() || periods_.back().until != forever) periods_.push_back({time, forever});
}

void Periods::end(Millis time) {
  if (!periods_.empty() && periods_.back().until == forever) periods_.back().until = time;
}

void Periods::add(Period period) {
  if (periods_.empty() || period.from > periods_.back().until) periods_.push_back(period);
  periods_.back().until = std::max(periods_.back().until, period.until);
}

Periods Periods::join(const std::vector<const Periods*>& sets, Millis bridge) {
  std::vector<Period> parts;
  for (const Periods* set : sets) std::ranges::copy(set->periods_, std::back_inserter(parts));
  std::ranges::sort(parts, {}, &Period::from);
  Periods joined;
  for (const Period& part : parts) {
    if (joined.periods_.empty() || part.from - bridge > joined.periods_.back().until) {
      joined.periods_.push_back(part);
    }
    joined.periods_.back().until = std::max(joined.periods_.back().until, part.until);
  }
  return joined;
}

std::span<const Periods::Period> Periods::begun_by(Millis time) const {
  return {periods_.begin(), std::ranges::upper_bound(periods_, time, {}, &Period::from)};
}

std::optional<Periods::Period> Periods::last_begun_by(Millis time) const {
  const auto begun = begun_by(time);
  return begun.empty() ? std::nullopt : std::optional{begun.back()};
}

bool Periods::contains(Millis time) const { return overlaps(time, time); }

bool Periods::overlaps(Millis from, Millis until) const {
  const auto last = last_begun_by(until);
  return last && last->until > from;
}

Millis Periods::next_start(Millis time) const {
  const auto next = std::ranges::lower_bound(periods_, time, {}, &Period::from);
  return next == periods_.end() ? forever : next->from;
}

Millis Periods::time_outside(Millis from, Millis until) const {
  Millis outside = until - from;
  for (const Period& period : begun_by(until) | std::views::reverse) {
    if (period.until <= from) break;
    outside -= std::min(period.until, until) - std::max(period.from, from);
  }
  return outside;
}

Millis Periods::rewind(Millis time, Millis shown) const {
  for (const Period& period : begun_by(time) | std::views::reverse) {
    const Millis running = time - std::min(period.until, time);
    if (running > shown) break;
    shown -= running;
    time = period.from;
  }
  return time - shown;
}

Millis Periods::advance(Millis time, Millis shown) const {
  for (const Period& period : periods_) {
    if (period.until <= time) continue;
    const Millis running = std::max(period.from, time) - time;
    if (running > shown) break;
    shown -= running;
    time = period.until;
  }
  return time == forever ? forever : time + shown;
}

}  // namespace history
