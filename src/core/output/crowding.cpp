#include "core/output/crowding.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel {
namespace {

// Both are longer than one router's turn on a processor.
constexpr Duration between_samples = Milliseconds{50};
constexpr Duration wait_in_a_queue = Milliseconds{40};
constexpr Duration wait_in_an_overload = Milliseconds{150};
constexpr Duration longest_pause = Seconds{1};
// Other programs do not give way, so it ends 4 s before the usual deadline. Withdrawals and
// failovers never pause, so routers begin this time at about the same moment.
constexpr Duration time_for_a_repair = Seconds{10};
constexpr Duration between_repairs = Seconds{28};
// In rows, beyond the good news of the same time. A cold start or a heal has some bad news too, and
// pauses there only let worse routes get ahead.
constexpr double large_loss = 256;
constexpr Duration memory_of_news = Seconds{3};

}  // namespace

bool Crowding::wants_sample(Instant now) const { return now >= sampled_at_ + between_samples; }

void Crowding::sample(Duration waited, Instant now) {
  const Duration wait = waited - std::exchange(waited_, waited);
  if (std::exchange(sampled_at_, now) == Instant::min() || wait < wait_in_a_queue) return;
  if (wait >= wait_in_an_overload) overloaded_until_ = now + time_for_a_repair;
  pause_until_ = std::max(pause_until_, now + std::min(wait, longest_pause));
}

void Crowding::note_bad_news(int rows, Instant now) {
  const std::chrono::duration<double> age = now - std::exchange(news_at_, now);
  bad_news_ = bad_news_ * std::exp(-age / memory_of_news) + rows;
  if (bad_news_ >= large_loss && now >= repair_began_ + between_repairs) repair_began_ = now;
}

Instant Crowding::crowded_until() const {
  return std::min(repair_began_ + time_for_a_repair, overloaded_until_);
}

Instant Crowding::next_run(Instant now) const {
  return gives_way(now) ? std::min(pause_until_, crowded_until()) : never;
}

}  // namespace kestrel
