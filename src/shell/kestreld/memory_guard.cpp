#include "shell/kestreld/memory_guard.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "shell/io/expendable.hpp"
#include "shell/io/last_reserve.hpp"
#include "shell/io/main_thread.hpp"
#include "shell/kestreld/heap.hpp"

namespace kestrel {
namespace {

// Looks are rarer while there is much room: no thread fills memory faster than this.
constexpr std::int64_t most_growth_in_a_microsecond = 8 << 10;
constexpr Duration shortest_look_interval = std::chrono::microseconds{100};
constexpr Duration longest_look_interval = Milliseconds{100};
constexpr Duration limits_interval = Seconds{1};
constexpr Duration longest_wait_for_works = Milliseconds{500};
constexpr int time_for_each_count_of_spare = 20;

void end_refused_sessions(Router& router) {
  for (const Slot slot : Storage{router}.budget().take_refused()) {
    if (Neighbor* neighbor = router.neighbor_at(slot); neighbor && neighbor->is_established())
      neighbor->session().reset(table_is_full().error(), router.time());
  }
  // Before any more is read, so that the others' routes take its room and no new memory.
  Storage{router}.remove_lost_routes();
}

}  // namespace

void MemoryGuard::look(Router& router, Instant now) {
  // The limit has fallen, or something has taken more than was kept for it.
  const bool has_hit_limit = was_last_reserve_spent() || Mapping::take_refusal();
  if (has_hit_limit) next_look_ = next_reading_of_limits_ = now;
  if (now >= next_reading_of_limits_) {
    next_reading_of_limits_ = now + limits_interval;
    follow_memory_limits();
  }
  Budget& budget = Storage{router}.budget();
  if (now >= next_look_ && !budget.has_refused()) measure(Storage{router});
  // So that nobody is refused for the room that dead routes take.
  bool needs_room = budget.is_short() && Storage{router}.has_many_lost_routes();
  const auto must_close_largest = [&] {
    if (!has_hit_limit || refill_last_reserve()) return false;
    if (const std::optional<Slot> slot = Storage{router}.largest_source()) budget.refuse(*slot);
    return budget.has_refused();
  };
  while (std::exchange(needs_room, false) || budget.has_refused() || must_close_largest()) {
    router.set_time(std::max(now, router.time()));
    end_refused_sessions(router);
    measure(Storage{router});
  }
}

void MemoryGuard::measure(Storage storage) {
  const std::int64_t margin = memory_margin();
  const std::int64_t kept = margin * 3 / 8;  // for closing sessions too
  promise_output(storage.bytes_for_output());
  // As if all of the table's arrays were written, since output and repairs cannot be refused.
  const std::int64_t fresh = memory_left(memory_use().with_written(Mapping::total_size()));
  std::int64_t left = fresh;
  Duration pause = std::chrono::microseconds{(fresh - kept) / most_growth_in_a_microsecond};
  if (fresh < margin) {
    const Duration before = main_thread_worked();
    left = left_with_spare(storage);
    pause = (main_thread_worked() - before) * time_for_each_count_of_spare;
  } else {
    last_untaken_ = fresh + PromisedMemory::total();
    passed_over_ = 0;
  }
  if (left < margin && await_large_works()) {
    next_look_ = {};
    return;
  }
  if (left < margin) Expendable::give_up_all();
  Mapping::grow_sparingly(is_reserving_limited() || fresh < memory_limit() - margin);
  const auto at_least_zero = [](std::int64_t bytes) { return std::max<std::int64_t>(bytes, 0); };
  Budget& budget = storage.budget();
  allow_worklists(budget, fresh, left);
  budget.set_last_room(at_least_zero(left + PromisedMemory::total() - margin / 16));
  budget.settle(at_least_zero(left - kept), owable(at_least_zero(margin - left), budget.owed()));
  last_owed_ = budget.owed();
  // Slow readers keep some of it, and heap that it has freed serves no array. Hence the cap.
  budget.allow_scratch(std::min(at_least_zero(fresh - margin) / 2, margin));
  next_look_ = Clock::now() + std::clamp(pause, shortest_look_interval, longest_look_interval);
}

// Under a resource limit, a leak leaves little fresh memory for good, but much spare heap. Call
// before the debts are settled.
void MemoryGuard::allow_worklists(Budget& budget, std::int64_t fresh, std::int64_t left) {
  const std::int64_t margin = memory_margin();
  if (!is_reserving_limited()) {
    in_gaps_ = 0;
  } else if (Clock::now() >= next_count_of_gaps_) {
    const Duration before = main_thread_worked();
    in_gaps_ = static_cast<std::int64_t>(spare_heap_for_pieces(Budget::bytes_in_a_piece));
    next_count_of_gaps_ =
        Clock::now() + (main_thread_worked() - before) * time_for_each_count_of_spare;
  } else {
    in_gaps_ -= static_cast<std::int64_t>(budget.owed() - std::min(budget.owed(), last_owed_));
  }
  const std::int64_t in_a_block = std::max<std::int64_t>(fresh - margin, 0);
  const std::int64_t in_pieces =
      fresh >= margin ? in_gaps_ : std::min(fresh + in_gaps_, left) - margin;
  budget.allow_worklists(std::max(in_a_block, in_pieces) / 2, in_pieces > in_a_block);
}

// The first part comes out of what is kept of the margin.
void MemoryGuard::promise_output(std::size_t bytes) {
  for_output_.set(bytes - std::min<std::size_t>(bytes, memory_margin() / 4));
}

// What is promised will be taken from the heap in small pieces, so spare heap serves that first.
std::int64_t MemoryGuard::left_with_spare(Storage storage) {
  promise_output(storage.bytes_for_output() - storage.bytes_in_buffers());
  const std::size_t spare_heap = spare_heap_bytes();
  const MemoryUse use = memory_use().with_written(Mapping::total_size(), spare_heap);
  const std::int64_t untaken = memory_left(use) + PromisedMemory::total();
  const std::int64_t fresh = std::min(untaken, memory_left(use, spare_heap));
  const std::int64_t spare = memory_left(use, spare_heap + storage.vacant_bytes()) - fresh;
  note_growth(untaken, spare, storage.budget().owed());
  return fresh + spare - passed_over_ +
         std::clamp<std::int64_t>(fresh - memory_margin() / 2, 0, passed_over_);
}

// Within the margin they are about to end, and what they give back must be nobody's debt. One that
// is stuck is awaited only once. Returns whether it waited.
bool MemoryGuard::await_large_works() {
  const auto [begun, ended] = large_refusable_works();
  if (ended == begun || std::exchange(works_awaited_, begun) == begun) return false;
  const Instant limit = Clock::now() + longest_wait_for_works;
  while (large_refusable_works().ended < begun && Clock::now() < limit)
    std::this_thread::sleep_for(Milliseconds{1});
  return true;
}

// Spare memory may be in pieces that are too small, or of another kind than is needed. That shows
// when routes make the process grow beside it. Once they have by a quarter of the margin, all of it
// is *passed over*, and counts only as far as fresh memory beyond half of the margin matches it.
void MemoryGuard::note_growth(std::int64_t untaken, std::int64_t spare, std::size_t owed) {
  const auto taken = static_cast<std::int64_t>(owed - std::min(owed, last_owed_));
  const std::int64_t growth = std::exchange(last_untaken_, untaken) - untaken;
  taken_since_growth_ = std::min(taken_since_growth_, memory_margin() / 32) + taken;
  if (growth > 0) {
    const std::int64_t theirs = std::min(growth, std::exchange(taken_since_growth_, 0));
    const std::int64_t enough = std::clamp<std::int64_t>(untaken, 4, memory_margin()) / 4;
    passed_over_ += static_cast<std::int64_t>(spare * std::min(1.0, 1.0 * theirs / enough));
  }
  passed_over_ = std::min(passed_over_, spare);
}

// A shortfall can outlast whoever caused it, as arrays keep the room that they have had. Sources
// owe only for what it has grown by with their debts, and for the step in which it will next grow.
std::size_t MemoryGuard::owable(std::int64_t shortfall, std::size_t owed) {
  const std::int64_t growth = shortfall - std::exchange(last_shortfall_, shortfall);
  caused_ = std::clamp<std::int64_t>(caused_ + growth, 0, static_cast<std::int64_t>(owed));
  return std::min(shortfall, caused_ + memory_margin() / 16);
}

}  // namespace kestrel
