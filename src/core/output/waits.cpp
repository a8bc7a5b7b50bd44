#include "core/output/waits.hpp"

#include "core/table/same_route.hpp"

namespace kestrel {
namespace {

constexpr Duration time_to_withdraw = Milliseconds{1500};
// Deadlines are whole seconds, and so a new one begins to apply in the middle of each.
using HalfSeconds = std::chrono::duration<std::int64_t, std::ratio<1, 2>>;
// A router that was paused wakes up past every deadline, and would withdraw all that it had lost.
constexpr Duration least_wait = Seconds{3};
// On a crowded host, sending and reading the backups for a failed link takes the rest of the time.
constexpr Duration longest_hold_of_a_failover = Seconds{4};
constexpr Duration longest_wave_after_a_failure = Seconds{5};  // from its last sign of life

bool has_failed(const Source& source) {
  return !source.is_usable() && source.state != SourceState::stale;
}

// It has the same source, but is none of a row's offers, since those are all of one family.
OfferId in_other_family(OfferId id, Family family) {
  return offer_id(number_of(id), family == Family::ipv4 ? Family::ipv6 : Family::ipv4);
}

}  // namespace

Waits::Waits(Table& table, Installer& installer, const Holds& holds)
    : table_{table}, installer_{installer}, holds_{holds} {
  table.rows.add_follower(*this);
  installer.call_on_death(std::bind_front(&Waits::note_death, this));
}

void Waits::expect_a_kernel() {
  has_kernel_ = true;
  installer_.call_on_rename([this](RowId row, OfferId before, OfferId after) {
    if (deadlines_[row].held == before) deadlines_[row].held = after;
    for (Cohort& cohort : cohorts_.of(row)) {
      if (cohort.deadline.held == before) cohort.deadline.held = after;
    }
  });
}

Waits::Verdict Waits::judge(RowId row, OfferId route) {
  using enum Verdict;
  if (failing_.has(row)) return withdraw;
  const Source& source = table_.source_of(route);
  const bool is_own = table_.offers.source_of(route) == local_slot;
  Verdict verdict = wait;
  if (table_.outdated.has(row) || !source.is_eligible()) {
    installer_.mark(row);
    verdict = wait_for_decision;
  } else if (untaken_.has(row) || (is_own && withholds_own_routes_) || defers_all_) {
    if (is_own && withholds_own_routes_) verdict = wait_for_decision;  // no filter may see it
    if (table_.source_of(deadlines_[row].held).state == SourceState::lost)
      renew(row, deadlines_[row]);
    if (is_overdue(row)) verdict = last_resort;
  } else if (holds_.cause(row) == Holds::Cause::hunt) {
    verdict = hunted;
  } else if (holds_.cause(row) == Holds::Cause::none || is_pressing(row)) {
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
Waits::Second Waits::deadline_for(const Source& source) const {
  const Instant since = source.is_usable() ? now_ : source.last_heard;
  return second_of(std::max(since + source.grace - time_to_withdraw, now_ + least_wait));
}

void Waits::impose_deadline(RowId row, Slot source) {
  const Second second = deadline_for(table_.sources[source]);
  if (!has_deadline(row)) deadlines_[row] = {second};
  deadlines_[row].second = std::min(deadlines_[row].second, second);
}

void Waits::limit_by_doubt(RowId row, Second second) {
  if (second >= deadline_of_doubt(row)) return;
  deadlines_of_doubts_.grow_to(table_.rows.end());
  deadlines_of_doubts_[row] = second;
  doubted_.add(row);
}

bool Waits::works(RowId row, OfferId held) const {
  return held != OfferId::none && table_.source_of(held).is_usable() &&
         std::ranges::count(table_.rows[row].offers(), held) != 0;
}

Staleness Waits::staleness_of(RowId row) const {
  const OfferId held = deadlines_[row].held;
  if (works(row, held)) return {Fate::working, table_.offers.source_of(held)};
  if (held == OfferId::none && (row >= dead_sources_.size() || dead_sources_[row] == 0))
    return {Fate::working, table_.offers.source_of(table_.rows[row].installed)};
  const Slot source =
      held != OfferId::none ? table_.offers.source_of(held) : dead_sources_[row] - 1;
  const bool is_replaced =
      table_.sources[source].is_usable() && table_.is_eligible(table_.offer_of(source, row));
  return {is_replaced ? Fate::replaced : Fate::lost, source};
}

// For a row whose deadline names no route. Whether it is lost or replaced, the row itself tells.
void Waits::remember(RowId row, Staleness staleness) {
  const Slot value = staleness.fate == Fate::working ? 0 : staleness.source + 1;
  if (value == (row < dead_sources_.size() ? dead_sources_[row] : 0)) return;
  dead_sources_.grow_to(table_.rows.end());
  dead_sources_[row] = value;
}

// Returns whether the row is still worth watching.
bool Waits::note_death(RowId row, OfferId route) {
  if (!has_stale_holders(row)) return false;
  const Slot source = table_.offers.source_of(route);
  const OfferId held = deadlines_[row].held;
  // Its time starts now. A failed link's has started with the silence, which renew() allows for.
  if (held == route && table_.sources[source].is_usable())
    deadlines_[row].second = deadline_for(route);
  if (held == OfferId::none) remember(row, {Fate::lost, source});
  if (held == OfferId::none || table_.offers.source_of(held) == source) woken_.add(row);
  return true;
}

bool Waits::has_stale_holders(RowId row) const {
  return std::ranges::any_of(banks_,
                             [=](const Holdings* bank) { return (*bank)[row].stale() != 0; });
}

void Waits::start_deadline(RowId row, OfferId route) {
  bool is_held = false;
  bool are_others_held = false;
  for (const Holdings* bank : banks_) {
    is_held |= (*bank)[row].up_to_date() != 0;
    are_others_held |= (*bank)[row].stale() != 0;
  }
  if (has_kernel_) {
    if (!are_others_held) cohorts_.remove(row);
    if (are_others_held && is_held) add_cohorts(row, route);
  }
  Deadline& deadline = deadlines_[row];
  with_held_routes_.add(row);
  // A wait that goes on keeps its end, though all who held the route have had a withdrawal.
  if (!is_held && !are_others_held && waiting_.has(row) && deadline.second >= second_) return;
  // One that has passed while the route was free to go was missed by a slow reader alone.
  if (!are_others_held || (is_overdue(row) && !waiting_.has(row) && is_held)) {
    deadline = {deadline_for(route), route};
    doubted_.remove(row);
  } else {
    if (works(row, deadline.held)) deadline.second = deadline_for(deadline.held);
    if (is_held && route != deadline.held) {
      remember(row, works(row, route) ? staleness_of(row)
                                      : Staleness{Fate::lost, table_.offers.source_of(route)});
      deadline = {std::min(deadline.second, deadline_for(route))};
    }
  }
  if (is_held && has_failed(table_.source_of(route)) && holds_.cause(row) != Holds::Cause::none)
    limit_by_doubt(row, second_of(now_ + longest_hold_of_a_failover));
  // What a link in doubt delivers may have been under way since it first fell silent.
  if (const Source& source = table_.source_of(route);
      is_held && !source.is_usable() && source.last_heard > source.heard_before_doubt)
    limit_by_doubt(row, second_of(source.heard_before_doubt + source.grace - time_to_withdraw));
}

// The links whose deadlines have yet to pass.
std::vector<const Source*> Waits::recent_failures() const {
  std::vector<const Source*> found;
  for (const Source& source : table_.sources) {
    if (has_failed(source) && now_ < source.last_heard + source.grace) found.push_back(&source);
  }
  return found;
}

// A colleague's route through the same network looks to our neighbors just like the one that has
// failed. So the time counts from the failure, or each colleague in turn would add its own.
void Waits::limit_by_failures(RowId row, std::span<const Source* const> failures) {
  const OfferId held = deadlines_[row].held;
  const Source& source =
      held != OfferId::none ? table_.source_of(held) : table_.sources[staleness_of(row).source];
  const bool is_colleagues = source.relationship == Relationship::internal;
  const bool was_pressing = deadline_of_doubt(row) <= second_;
  for (const Source* failed : failures) {
    if (failed == &source ||
        (is_colleagues && (held == OfferId::none || leaves_by(table_.offers[held], failed->asn))))
      limit_by_doubt(row,
                     second_of(std::max(failed->last_heard + longest_wave_after_a_failure, now_)));
  }
  if (!was_pressing && deadline_of_doubt(row) <= second_) wake(row);
}

void Waits::add_cohorts(RowId row, OfferId route) {
  const bool is_first = !cohorts_.has(row);
  if (is_first && (route == deadlines_[row].held || !cohorts_.has_room(table_.budget))) return;
  std::vector<Cohort>& cohorts = cohorts_.edit(row);
  for (Bank bank = 0; is_first && bank < banks_.size(); ++bank)
    cohorts.push_back({~SlotMask{0}, deadlines_[row], bank});
  for (Cohort& cohort : cohorts) {
    cohort.members &= (*banks_[cohort.bank])[row].stale();
    renew(row, cohort.deadline);
  }
  for (Bank bank = 0; bank < banks_.size(); ++bank)
    cohorts.push_back({(*banks_[bank])[row].up_to_date(), {deadline_for(route), route}, bank});
  std::erase_if(cohorts, [](const Cohort& cohort) { return cohort.members == 0; });
}

SlotMask Waits::with_time_left(RowId row, Bank bank) {
  SlotMask found = 0;
  for (const Cohort& cohort : cohorts_.of(row)) {
    if (cohort.bank == bank && !is_overdue(row, cohort.deadline)) found |= cohort.members;
  }
  return found;
}

Waits::Deadline Waits::as_of_now(RowId row, Deadline deadline) const {
  if (works(row, deadline.held)) return {deadline_for(deadline.held), deadline.held};
  return {std::max(deadline.second, second_)};
}

std::vector<Cohort> Waits::cohorts_of(RowId row) const {
  std::vector<Cohort> found;
  for (const auto [members, deadline, bank] : cohorts_.of(row)) {
    if (const SlotMask left = members & (*banks_[bank])[row].stale(); left != 0)
      found.push_back({left, as_of_now(row, deadline), bank});
  }
  return found;
}

void Waits::take_over(RowId row, Deadline deadline, std::vector<Cohort> cohorts) {
  if (deadline.second != 0 || deadlines_[row].second != 0) deadlines_[row] = deadline;
  with_held_routes_.add(row);
  cohorts_.remove(row);
  if (!cohorts.empty() && cohorts_.has_room(table_.budget)) cohorts_.edit(row) = std::move(cohorts);
}

// A route that still works has no deadline yet, so its time starts anew at each look. No decision
// tells when its link fails, as it is no longer installed.
void Waits::renew(RowId row, Deadline& deadline) const {
  const OfferId successor = table_.offer_of(table_.offers.source_of(deadline.held), row);
  if (is_same_route(table_, row, deadline.held, successor)) deadline.held = successor;
  if (works(row, deadline.held)) deadline.second = deadline_for(deadline.held);
  if (!table_.source_of(deadline.held).is_usable())
    deadline.second = std::min(deadline.second, deadline_for(deadline.held));
  // What a later session offers under the same id does not bring this route back.
  if (table_.source_of(deadline.held).state == SourceState::lost)
    deadline.held = in_other_family(deadline.held, family_of(table_.rows[row].installed));
}

void Waits::keep_held_routes(OfferStore::Census& census) {
  const bool has_room = !table_.budget.is_short();
  with_held_routes_.for_each([&](RowId row) {
    const bool waits = waiting_.has(row) || woken_.has(row);
    if (!waits && !has_stale_holders(row)) {
      deadlines_[row].held = OfferId::none;
      cohorts_.remove(row);
      with_held_routes_.remove(row);
      return;
    }
    const auto keep_or_forget = [&](Deadline& deadline) {
      if (deadline.held == OfferId::none || census.has(number_of(deadline.held)) ||
          std::ranges::count(table_.rows[row].offers(), deadline.held) != 0)
        return;
      if (table_.source_of(deadline.held).state == SourceState::lost) {
        deadline = {std::min(deadline.second, deadline_for(deadline.held))};
      } else if (waits && has_room) {
        census.keep(deadline.held);
        ++installer_.dropped_of(table_.offers.source_of(deadline.held));  // for a later pass
      } else {
        deadline.held = OfferId::none;
      }
    };
    const Staleness staleness = staleness_of(row);
    keep_or_forget(deadlines_[row]);
    if (deadlines_[row].held == OfferId::none) remember(row, staleness);
    for (Cohort& cohort : cohorts_.of(row)) keep_or_forget(cohort.deadline);
  });
}

void Waits::wake_overdue() {
  if (now_ < next_look_) return;
  next_look_ = std::chrono::floor<HalfSeconds>(now_) + HalfSeconds{1};
  const Second searched = std::exchange(searched_at_, second_);
  const Second soon = second_of(now_ + least_wait);
  const auto failures = is_gated_ ? recent_failures() : std::vector<const Source*>{};
  waiting_.for_each([&](RowId row) {
    const Deadline deadline = deadlines_[row];
    if (!failures.empty() && has_stale_holders(row)) limit_by_failures(row, failures);
    if (has_failed(table_.source_of(deadline.held))) {
      limit_by_doubt(row, second_of(now_ + longest_hold_of_a_failover));
    } else if (!has_kernel_ && !doubted_.has(row)) {
      // In a cold start most rows wait for the replies to names, and reading all their offers would
      // take a fifth of the time. Only before a kernel can an early deadline cost a route.
      const bool has_passed = deadline.second <= searched;
      if (deadline.second > soon ||
          (has_passed && (deadline.held == OfferId::none || !has_stale_holders(row))))
        return;
    }
    effort::spend(1);
    const auto wake_at = [&](Second second) {
      if (second > searched && second <= second_) wake(row);
    };
    renew(row, deadlines_[row]);
    // Only on an overloaded host does a wave last so long, and there the news is seconds under way.
    if (is_gated_ && deadlines_[row].second <= soon && holds_.cause(row) == Holds::Cause::none &&
        !is_pressing(row) && has_stale_holders(row) && !works(row, deadlines_[row].held)) {
      limit_by_doubt(row, second_);
      wake(row);
    }
    wake_at(deadlines_[row].second);
    wake_at(deadline_of_doubt(row));
    for (Cohort& cohort : cohorts_.of(row)) {
      renew(row, cohort.deadline);
      wake_at(cohort.deadline.second);
    }
  });
}

void Waits::set_standing(RowId row, Standing standing) {
  standing == Standing::taken ? static_cast<void>(untaken_.remove(row)) : untaken_.add(row);
  standing == Standing::failing ? failing_.add(row) : static_cast<void>(failing_.remove(row));
}

void Waits::split(RowId from, RowId to) {
  for (RowSet* set : {&waiting_, &woken_, &untaken_, &failing_, &with_held_routes_})
    set->copy(from, to);
  // What the row was waiting for may not concern both parts.
  for (const RowId row : {from, to}) wake(row);
  // Memory that is never written costs nothing.
  if (deadlines_[to].second != 0 || deadlines_[from].second != 0) deadlines_[to] = deadlines_[from];
  if (from < dead_sources_.size() && deadlines_[from].held == OfferId::none)
    remember(to, staleness_of(from));
  cohorts_.copy(from, to);
  if (doubted_.has(from)) limit_by_doubt(to, deadline_of_doubt(from));
}

// A row has one deadline, and must not bring another's forward.
bool Waits::may_merge(RowId row, RowId into) const {
  if (waiting_.has(row) != waiting_.has(into) ||
      (into != no_row && standing(row) != standing(into)))
    return false;
  if (has_kernel_ && has_stale_holders(row)) {
    return !cohorts_.has(row) && !cohorts_.has(into) &&
           (deadlines_[row] == deadlines_[into] || (is_overdue(row) && is_overdue(into)));
  }
  return !waiting_.has(row) || deadlines_[row] == deadlines_[into] ||
         std::max(deadlines_[row].second, deadlines_[into].second) <= second_;
}

void Waits::merged(RowId row, RowId into) {
  const Deadline one = deadlines_[row];
  const Deadline other = deadlines_[into];
  if (into != no_row && one.second > second_) {
    if (one.held != other.held && has_stale_holders(into))
      remember(into, std::ranges::min(staleness_of(row), staleness_of(into), {}, &Staleness::fate));
    deadlines_[into] = other.second <= second_ && !waiting_.has(into)
                           ? one
                           : Deadline{std::min(one.second, other.second),
                                      one.held == other.held ? one.held : OfferId::none};
  }
  if (into != no_row) {
    woken_.copy(row, into);
    with_held_routes_.copy(row, into);
  }
  if (with_held_routes_.remove(row)) deadlines_[row].held = OfferId::none;
  if (doubted_.has(row) && has_stale_holders(into)) limit_by_doubt(into, deadline_of_doubt(row));
  cohorts_.remove(row);
  for (RowSet* set : {&waiting_, &untaken_, &failing_, &doubted_}) set->remove(row);
}

}  // namespace kestrel
