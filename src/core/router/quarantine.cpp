#include "core/router/quarantine.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Not every router sends an End-of-RIB, so a table that has all but stopped growing stands for one.
constexpr Duration standstill = Seconds{30};  // half of what promise 3 allows
constexpr Duration longest_standstill = Seconds{50};
constexpr std::size_t least_churn = 4;
constexpr std::size_t most_churn = 256;
// Growth is churn only once it has slowed this much, so a steady leak never passes for it.
constexpr std::size_t least_slowdown = 16;

}  // namespace

void Quarantine::begin_session() {
  next_look_ = first_period_ends_ = never;
  received_ = first_burst_ = 0;
}

bool Quarantine::has_whole_table(std::size_t received, bool is_link_suspect,
                                 std::optional<Duration> longest_pause, Instant now) {
  if (received > 0) first_period_ends_ = std::min(first_period_ends_, now + standstill);
  if (now < first_period_ends_) first_burst_ = std::max(first_burst_, received);
  const std::size_t churn =
      longest_pause ? least_churn
                    : std::clamp(first_burst_ / least_slowdown, least_churn, most_churn);
  if (received > received_ + churn || received_ == 0 || is_link_suspect || received == 0) {
    received_ = received;
    next_look_ = received == 0 ? never
                               : now + std::clamp(longest_pause.value_or(standstill), standstill,
                                                  longest_standstill);
  }
  return now >= next_look_;
}

}  // namespace kestrel
