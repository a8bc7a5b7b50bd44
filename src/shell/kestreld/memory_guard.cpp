#include "shell/kestreld/memory_guard.hpp"

#include <algorithm>
#include <numeric>
#include <thread>
#include <utility>

#include "core/router/storage.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/kestreld/heap.hpp"

namespace kestrel {
namespace {

// Looks are rarer while there is much room: no thread fills memory faster than this.
constexpr std::int64_t most_growth_in_a_microsecond = 8 << 10;
constexpr Duration shortest_look_interval = std::chrono::microseconds{100};
constexpr Duration longest_look_interval = Milliseconds{100};
constexpr Duration limits_interval = Seconds{1};
constexpr Duration refill_memory = Seconds{1};
constexpr Duration longest_wait_for_works = Milliseconds{500};
constexpr int time_for_each_count_of_spare = 20;
constexpr std::int64_t least_growth_to_share = 128 << 10;
constexpr std::int64_t most_underestimate = 16;  // by Storage

// This far into the margin they are refused, and soon give their memory back. Meanwhile no input
// may take more. False if they have not ended.
bool await_large_works() {
  const Instant limit = Clock::now() + longest_wait_for_works;
  while (large_refusable_works().is_any_running()) {
    if (Clock::now() >= limit) return false;
    std::this_thread::sleep_for(Milliseconds{1});
  }
  return true;
}

std::int64_t stored_for_neighbors(Router& router) {
  std::size_t bytes = 0;
  for (const auto& neighbor : router.neighbors()) {
    if (neighbor->is_established()) bytes += Storage{router}.bytes_for(*neighbor);
  }
  return static_cast<std::int64_t>(bytes);
}

// What routes may take until the next look, since one message can stand for more than the margin.
std::int64_t allowance(std::int64_t left, std::int64_t plain_left) {
  // A closure may free nothing that the others can use, so closures alone would not keep this.
  const std::int64_t kept = memory_margin() / 4;
  // Only trying tells whether spare memory is in pieces large enough, so it is tried in small
  // steps.
  return std::clamp<std::int64_t>(left - kept, 0, std::max(plain_left - kept, kept / 2)) / 2;
}

}  // namespace

bool MemoryGuard::Alarm::rings(std::int64_t left, std::int64_t level) {
  if (left >= level) next_level_.reset();
  if (left >= next_level_.value_or(level)) return false;
  next_level_ = left - std::max(left / 8, least_growth_to_share);
  return true;
}

void MemoryGuard::look(Router& router, Instant now) {
  Storage storage{router};
  std::vector<Slot> refused = storage.take_refused();
  if (now < next_look_ && refused.empty()) return;
  router.set_time(std::max(now, router.time()));
  const MemoryUse use = memory_use();
  // Such work may take some of the margin, and that is no fault of whoever grew before it.
  if (const auto works = large_refusable_works(); std::exchange(large_works_, works) != works) {
    forget_charges(router);
    next_count_of_spare_ = {};
  }
  const auto resident = static_cast<std::int64_t>(use.resident);
  if (now >= next_reading_of_limits_) {
    next_reading_of_limits_ = now + limits_interval;
    follow_memory_limits();
  }
  const std::int64_t margin = memory_margin();
  const std::int64_t plain_left = memory_left(use);
  const std::int64_t left = plain_left < margin ? left_with_spare(use, now) : plain_left;
  // While it runs, a neighbor is to blame only for taking more than that.
  const std::int64_t line = large_works_.is_any_running() ? margin * 3 / 8 : margin;
  // It is awaited before a closure, which then has its memory.
  const std::int64_t to_close =
      large_works_.is_any_running() ? 0 : static_cast<std::int64_t>(storage.bytes_to_empty());
  const std::int64_t least_to_carry_on =
      large_works_.is_any_running() ? line : std::max(margin / 2, margin / 4 + to_close);

  const bool is_over_ceiling = follow_growth(router, resident, left, plain_left, now);
  const bool rings = alarm_.rings(left, line) || is_over_ceiling;
  // While the process takes no more, its spare memory is evidently of use.
  const bool has_moved = std::exchange(last_plain_left_, plain_left) != plain_left;
  if ((has_moved && alarm_without_spare_.rings(plain_left, least_to_carry_on)) || rings) {
    if (refused.empty() && large_works_.is_any_running() && await_large_works()) {
      next_look_ = next_count_of_spare_ = {};
      return;
    }
    if (refused.empty()) refused = take_greediest(router, plain_left, least_to_carry_on);
  }
  end_sessions(router, std::move(refused), plain_left, least_to_carry_on);
  storage.allow_growth(allowance(left - to_close, plain_left), left < margin);
  storage.allow_scratch(std::max<std::int64_t>(plain_left - margin, 0) / 2);
  next_look_ =
      now + std::clamp<Duration>(std::chrono::microseconds{(plain_left - least_to_carry_on) /
                                                           most_growth_in_a_microsecond},
                                 shortest_look_interval, longest_look_interval);
}

// Returns whether it has taken the routes past the ceiling.
bool MemoryGuard::follow_growth(Router& router, std::int64_t resident, std::int64_t left,
                                std::int64_t plain_left, Instant now) {
  if (ceiling_ && plain_left >= ceiling_->until_left) ceiling_.reset();
  const std::int64_t stored = ceiling_ ? stored_for_neighbors(router) : 0;
  // Within the margin, what takes up spare memory counts too.
  const std::int64_t growth =
      std::max({resident - last_resident_, plain_left < memory_margin() ? last_left_ - left : 0,
                ceiling_ ? stored - ceiling_->last_stored : 0});
  const bool is_shared = growth >= least_growth_to_share;
  if (is_shared) {
    share_out(router, growth);
  } else if (now >= next_forgetting_) {
    next_forgetting_ = now + refill_memory;
    forget_refills(router);
  }
  last_resident_ = is_shared ? resident : std::min(last_resident_, resident);
  last_left_ = is_shared ? left : std::max(last_left_, left);
  if (ceiling_)
    ceiling_->last_stored = is_shared ? stored : std::min(ceiling_->last_stored, stored);
  return ceiling_ && is_shared && stored > ceiling_->stored;
}

std::int64_t MemoryGuard::left_with_spare(const MemoryUse& use, Instant now) {
  if (now >= next_count_of_spare_) {
    const Duration before = main_thread_worked();
    spare_ = spare_heap_bytes();
    next_count_of_spare_ = now + (main_thread_worked() - before) * time_for_each_count_of_spare;
  }
  return memory_left(use, spare_);
}

// Each neighbor is charged in proportion to how much more is stored for it.
void MemoryGuard::share_out(Router& router, std::int64_t growth) {
  accounts_.resize(router.selection().sources().size());
  std::int64_t all_more = 0;
  for (std::size_t slot = 0; slot < accounts_.size(); ++slot) {
    Account& account = accounts_[slot];
    const Neighbor* neighbor = router.neighbor_at(static_cast<Slot>(slot));
    const Connection* connection = neighbor ? neighbor->session().established() : nullptr;
    const ConnectionId id = connection != nullptr ? connection->id : ConnectionId{};
    const std::uint64_t rows = Storage{router}.growth_by(static_cast<Slot>(slot));
    if (account.connection != id) account = {.connection = id, .rows_seen = account.rows_seen};
    const auto new_rows = static_cast<std::int64_t>(rows - std::exchange(account.rows_seen, rows));
    const std::int64_t stored =
        connection != nullptr ? static_cast<std::int64_t>(Storage{router}.bytes_for(*neighbor)) : 0;
    account.more = std::max<std::int64_t>(stored - std::exchange(account.stored, stored), 0);
    if (connection != nullptr) {
      account.more += new_rows;
      account.rows += new_rows;
    }
    all_more += account.more;
  }
  const std::int64_t explained = std::min(growth, all_more * most_underestimate);
  const double rate = all_more == 0 ? 0 : static_cast<double>(explained) / all_more;
  growth_since_halving_ += growth;
  const bool halves = growth_since_halving_ >= memory_margin();
  if (halves) growth_since_halving_ = 0;
  // Only now, so that the latest growth always counts, however slow it is.
  const Instant second = std::chrono::floor<Seconds>(router.time());
  const auto seconds = (second - std::exchange(last_shared_, second)) / Seconds{1};
  const auto halvings = std::min<std::int64_t>(seconds + (halves ? 1 : 0), 63);
  const auto add = [&](std::int64_t& charge, std::int64_t more) {
    charge = (charge >> halvings) + more;
  };
  add(unexplained_, growth - explained);
  for (Account& account : accounts_) {
    add(account.charge, static_cast<std::int64_t>(static_cast<double>(account.more) * rate));
    account.charge = std::min(account.charge, (account.stored + account.rows) * most_underestimate);
  }
}

// Rows that have made the process no larger have only taken the place of others.
void MemoryGuard::forget_refills(Router& router) {
  accounts_.resize(router.selection().sources().size());
  for (std::size_t slot = 0; slot < accounts_.size(); ++slot) {
    const std::uint64_t rows = Storage{router}.growth_by(static_cast<Slot>(slot));
    std::uint64_t& seen = accounts_[slot].rows_seen;
    seen = rows - std::min<std::uint64_t>(rows - seen, 2 * least_growth_to_share);
  }
}

void MemoryGuard::forget_charges(Router& router) {
  share_out(router, 0);
  for (Account& account : accounts_) account.charge = 0;
  unexplained_ = 0;
}

// The next verdict rests only on what grows from now on.
std::vector<Slot> MemoryGuard::take_greediest(Router& router, std::int64_t left,
                                              std::int64_t least_left) {
  std::vector<std::pair<Slot, std::int64_t>> charges;
  Slot greediest{};
  std::int64_t most = 0;
  std::int64_t all = 0;
  for (const auto& neighbor : router.neighbors()) {
    const Connection* connection = neighbor->session().established();
    if (connection == nullptr || neighbor->slot() >= accounts_.size()) continue;
    Account& account = accounts_[neighbor->slot()];
    const std::int64_t charge = std::exchange(account.charge, 0);
    if (account.connection != connection->id) continue;
    all += charge;
    charges.emplace_back(neighbor->slot(), charge);
    if (charge <= most) continue;
    most = charge;
    greediest = neighbor->slot();
  }
  // Near the very end, losing one session is better than losing all.
  const bool is_due = all >= std::exchange(unexplained_, 0) || left < memory_margin() / 4;
  if (!is_due || most == 0) return {};
  if (left >= least_left || !Storage{router}.is_rewriting()) return {greediest};
  // Rewritten routes do not fit the room that a closure frees, so the others would go on growing.
  std::vector<Slot> alike;
  for (const auto& [slot, charge] : charges) {
    if (charge > most / 2) alike.push_back(slot);
  }
  return alike;
}

void MemoryGuard::end_sessions(Router& router, std::vector<Slot> slots, std::int64_t left,
                               std::int64_t least_left) {
  std::erase_if(slots, [&](Slot slot) {
    const Neighbor* neighbor = router.neighbor_at(slot);
    return neighbor == nullptr || !neighbor->is_established();
  });
  if (slots.empty()) return;
  const std::int64_t before = stored_for_neighbors(router);
  for (const Slot slot : slots) {
    router.neighbor_at(slot)->session().reset(
        {ErrorCode::out_of_resources, "memory is running out"}, router.time());
  }
  // Before any more is read, so that the others' routes take its room and no new memory.
  Storage{router}.remove_lost_routes();
  if (left >= (ceiling_ ? ceiling_->left : least_left)) return;
  const std::int64_t after = stored_for_neighbors(router);
  ceiling_ = {.stored = std::max(before - before / 16, std::midpoint(before, after)),
              .left = left,
              .until_left = least_left,
              .last_stored = after};
}

}  // namespace kestrel
