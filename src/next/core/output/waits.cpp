#include "core/output/waits.hpp"

namespace kestrel {
namespace {

constexpr Duration time_to_withdraw = Milliseconds{1500};
// A router that was paused wakes up past every deadline, and would withdraw all that it had lost.
constexpr Duration least_wait = Seconds{3};

}  // namespace

Waits::Verdict Waits::judge(RowId row, OfferId route) {
  using enum Verdict;
  if (failing_.has(row)) return withdraw;
  const Source& source = table_.source_of(route);
  const bool is_own = table_.offers.source_of(route) == local_slot;
  Verdict verdict = wait;
  if (table_.outdated.has(row) || !source.is_eligible()) {
    installer_.mark(row);
    verdict = wait_for_decision;
  } else if (untaken_.has(row) || (is_own && withholds_own_routes_)) {
    if (is_overdue(row)) verdict = last_resort;
  } else if (holds_.cause(row) == Holds::Cause::none || is_overdue(row)) {
    return go;
  } else if (source.relationship == Relationship::internal) {
    verdict = wait_outside;
  } else if (holds_.cause(row) == Holds::Cause::loss) {
    verdict = wait_after_loss;
  }
  note_waiting(row);
  return verdict;
}

// We cannot see the moment of a cut, so the time counts from when its source was last heard.
Waits::Second Waits::deadline_for(OfferId route) const {
  const Source& source = table_.source_of(route);
  const Instant since = source.is_usable() ? now_ : source.last_heard;
  return second_of(std::max(since + source.grace - time_to_withdraw, now_ + least_wait));
}

bool Waits::holds_a_working_route(RowId row) const {
  const OfferId held = deadlines_[row].held;
  return held != OfferId::none && table_.source_of(held).is_usable() &&
         std::ranges::count(table_.rows[row].offers(), held) != 0;
}

void Waits::start_deadline(RowId row, OfferId route, Holders holders) {
  Deadline& deadline = deadlines_[row];
  // One that has passed while the route was free to go was missed by a slow reader alone.
  if (!holders.of_earlier_routes ||
      (is_overdue(row) && !waiting_.has(row) && holders.of_this_route)) {
    deadline = {deadline_for(route), route};
    return;
  }
  if (holds_a_working_route(row)) deadline.second = deadline_for(deadline.held);
  if (holders.of_this_route && route != deadline.held)
    deadline = {std::min(deadline.second, deadline_for(route))};
}

// A route that still works has no deadline yet, so its time starts anew at each look.
void Waits::wake_overdue() {
  const Second searched = std::exchange(searched_at_, second_);
  if (searched == second_) return;
  waiting_.for_each([&](RowId row) {
    Deadline& deadline = deadlines_[row];
    if (holds_a_working_route(row)) deadline.second = deadline_for(deadline.held);
    if (deadline.second > searched && deadline.second <= second_) wake(row);
  });
}

void Waits::set_standing(RowId row, Standing standing) {
  standing == Standing::taken ? static_cast<void>(untaken_.remove(row)) : untaken_.add(row);
  standing == Standing::failing ? failing_.add(row) : static_cast<void>(failing_.remove(row));
}

void Waits::split(RowId from, RowId to) {
  for (RowSet* set : {&waiting_, &untaken_, &failing_}) set->copy(from, to);
  // What the row was waiting for may not concern both parts.
  for (const RowId row : {from, to}) wake(row);
  // Memory that is never written costs nothing.
  if (deadlines_[to].second != 0 || deadlines_[from].second != 0) deadlines_[to] = deadlines_[from];
}

void Waits::merged(RowId row, RowId into) {
  const Deadline one = deadlines_[row];
  const Deadline other = deadlines_[into];
  if (into != no_row && one.second > second_) {
    deadlines_[into] = other.second <= second_ && !waiting_.has(into)
                           ? one
                           : Deadline{std::min(one.second, other.second),
                                      one.held == other.held ? one.held : OfferId::none};
  }
  for (RowSet* set : {&waiting_, &untaken_, &failing_}) set->remove(row);
}

}  // namespace kestrel
