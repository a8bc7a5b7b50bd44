#include "shell/kestreld/crowding.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration between_looks = Milliseconds{20};
constexpr Duration memory = Seconds{1};
constexpr Duration most_counted = memory / 3;  // so that one unlucky turn makes no crowd
constexpr Duration ordinary_wait = Milliseconds{20};
// No longer wait counts, so that a crowd is soon forgotten.
constexpr Duration longest_wait = Milliseconds{200};
constexpr int rest_for_a_wait = 20;
constexpr Duration longest_rest = Milliseconds{500};

}  // namespace

bool Crowding::wants_look(Instant now) const {
  return looked_at_ == never || now >= looked_at_ + between_looks;
}

void Crowding::look(Duration waited, Instant now) {
  const Duration wait = std::min(waited - std::exchange(waited_, waited), longest_wait);
  const Instant before = std::exchange(looked_at_, now);
  if (before == never) return;
  const double weight =
      std::chrono::duration<double>{std::min(now - before, most_counted)} / memory;
  usual_wait_ += std::chrono::duration_cast<Duration>(weight * (wait - usual_wait_));
}

Duration Crowding::rest() const {
  return std::clamp(rest_for_a_wait * (usual_wait_ - ordinary_wait), Duration{}, longest_rest);
}

}  // namespace kestrel
