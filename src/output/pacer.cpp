#include "output/pacer.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration shortest_hold = Milliseconds{100};
constexpr Duration longest_hold = Milliseconds{600};
constexpr Duration tick = Milliseconds{10};
constexpr Duration lag_memory = Seconds{3};

}  // namespace

void Pacer::note_lag(Duration lag, Instant now) {
  if (lag < worst_lag_ && now < worst_lag_until_) return;
  worst_lag_ = lag;
  worst_lag_until_ = now + lag_memory;
}

Duration Pacer::hold_time(Instant now) const {
  const Duration lag = now < worst_lag_until_ ? worst_lag_ : Duration{};
  return std::clamp(3 * worst_round_trip_ + 2 * lag, shortest_hold, longest_hold);
}

void Pacer::hold(Table& table, PageId id, RowIndex row, Instant now) {
  RoutePage& page = table.page(id);
  if (page.hold(row) != 0) return;
  if (const Instant until = now + hold_time(now); holds_.empty() || holds_.back().until < until) {
    last_number_ = last_number_ % last_hold + 1;
    holds_.push_back({until + tick, last_number_});
  }
  Hold& current = holds_.back();
  page.set_hold(row, current.number);
  if (current.pages.empty() || current.pages.back() != id) current.pages.push_back(id);
}

}  // namespace kestrel
