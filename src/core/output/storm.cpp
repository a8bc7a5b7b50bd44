#include "core/output/storm.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr unsigned rows_in_a_heavy_loss = 256;
constexpr Duration span_of_a_heavy_loss = Milliseconds{500};
constexpr Duration lag_of_a_late_router = Milliseconds{50};
// Promise 2's 5 s, and the 3 s before them in which one cut's sessions are given up or expire.
constexpr Duration longest_withholding = Seconds{8};
// Time for an ordinary hold and for announcing what was withheld, before a route may wait again.
constexpr Duration rest_after_withholding = Seconds{2};
// When this share of the table is gone, every router is busy with the same withdrawals, and those
// that finish first must not bury the others in announcements.
constexpr std::size_t depleting_share = 8;
constexpr Duration wait_when_depleted = Seconds{2};
constexpr unsigned late_turns_on_a_busy_host = 3;  // one is only a pause

}  // namespace

void Storm::note_loss(Instant now) {
  if (now - counting_since_ >= span_of_a_heavy_loss) {
    counting_since_ = now;
    losses_ = 0;
  }
  if (++losses_ % rows_in_a_heavy_loss == 0) last_heavy_loss_ = now;
}

void Storm::note_table_size(std::size_t routes, Instant now) {
  if (now - last_heavy_loss_ >= wait_when_depleted) {  // the next storm starts afresh
    full_table_size_ = 0;
    late_turns_ = 0;
  }
  full_table_size_ = std::max(full_table_size_, routes);
  is_depleted_ = full_table_size_ - routes > full_table_size_ / depleting_share;
}

void Storm::update(Instant now, Duration lag, Duration hold_time) {
  if (is_swamping_) withheld_until_ = std::max(withheld_until_, now);  // a stall is no rest
  const bool waits_long = is_depleted_ && late_turns_ >= late_turns_on_a_busy_host;
  if (now - last_heavy_loss_ >= (waits_long ? wait_when_depleted : hold_time)) {
    began_ = never;
  } else if (lag >= lag_of_a_late_router) {
    began_ = std::min(began_, now);
  }
  is_swamping_ = began_ != never && now - began_ < longest_withholding && try_withhold(now, now);
}

bool Storm::grant_head_start(Instant now, Duration lag, Instant loss) {
  return (is_swamping_ || lag >= lag_of_a_late_router) && try_withhold(now, loss);
}

bool Storm::try_withhold(Instant now, Instant until) {
  if (!is_swamping_ && now - withheld_until_ >= rest_after_withholding) withholding_since_ = now;
  if (until - withholding_since_ >= longest_withholding) return false;
  withheld_until_ = std::max(withheld_until_, until);
  return true;
}

}  // namespace kestrel
