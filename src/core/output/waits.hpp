#pragma once

#include "core/output/cohorts.hpp"
#include "core/output/crowding.hpp"
#include "core/output/holdings.hpp"
#include "core/output/holds.hpp"
#include "core/output/staleness.hpp"

namespace kestrel {

// All the reasons for which a row's installed route cannot be announced yet, and the one deadline
// that bounds them: promise 2's, for the route that neighbors hold meanwhile.
class Waits : private RowFollower {
 public:
  enum class Verdict : std::uint8_t {
    go,
    wait,
    wait_for_decision,
    wait_outside,     // a reflector's clients get their backup at once
    wait_after_loss,  // internal neighbors lose the old route, so that they turn to their own
    withdraw,         // the kernel has refused it
    hunted,           // it is withdrawn, and announced if it outlasts its hold
    last_resort,      // its deadline has come: it is withdrawn, and announced later
  };

  Waits(Table& table, Installer& installer, const Holds& holds);

  // In the order of the banks.
  void add_bank(const Holdings& holdings) { banks_.push_back(&holdings); }
  // Only a kernel makes a wait last until its deadline, so only then is each holder's own kept.
  void expect_a_kernel();
  [[nodiscard]] bool has_kernel() const { return has_kernel_; }
  void set_time(Instant now) { second_ = second_of(now_ = now); }
  [[nodiscard]] Instant now() const { return now_; }
  Crowding& crowding() { return crowding_; }
  [[nodiscard]] bool is_crowded() const { return crowding_.is_crowded(now_); }
  [[nodiscard]] bool gives_way() const { return crowding_.gives_way(now_); }

  // For a row that has a route, and that somebody is owed. One that must wait is noted.
  Verdict verdict_on(RowId row) {
    const OfferId route = table_.rows[row].installed;
    const bool is_free =
        !table_.outdated.has(row) && !untaken_.has(row) && !withholds_own_routes_ && !defers_all_ &&
        holds_.cause(row) == Holds::Cause::none && table_.source_of(route).is_eligible();
    return is_free ? Verdict::go : judge(row, route);
  }
  // For a reason of the caller's own.
  void note_waiting(RowId row) { waiting_.add(row); }
  // Returns whether it was waiting. It must then be scheduled again.
  bool end_waiting(RowId row) { return waiting_.remove(row); }
  // The same, but that happens later.
  void wake(RowId row) {
    if (waiting_.remove(row)) woken_.add(row);
  }
  // Those that are left after `most_steps` count as waiting, and the next turn is due at once.
  template <typename Visit>
  void take_woken(const Visit& visit, effort::Steps most_steps = UINT64_MAX) {
    std::vector<RowId> rows;
    for (const effort::Meter meter; !woken_.empty() && meter.steps() < most_steps;) {
      woken_.take(64, rows);
      std::ranges::for_each(rows, visit);
    }
    is_behind_ = !woken_.empty();
  }
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  [[nodiscard]] bool is_any_waiting() const { return !waiting_.empty() || is_behind_; }
  void wake_all() {
    waiting_.for_each([this](RowId row) { wake(row); });
  }

  void prefetch(RowId row) const { prefetch_line(&deadlines_[row]); }
  using Deadline = kestrel::Deadline;
  using Second = Deadline::Second;
  [[nodiscard]] Second deadline_for(OfferId route) const {
    return deadline_for(table_.source_of(route));
  }
  // Call before those who are up to date with this route come to be owed the row. A deadline
  // counts only while someone holds a stale route.
  void start_deadline(RowId row, OfferId route);
  // The route that neighbors hold meanwhile. None if they hold several, or if it has been freed.
  [[nodiscard]] OfferId held(RowId row) const { return deadlines_[row].held; }
  // Whether rows may be waiting for a wave.
  void set_gated(bool is_gated) { is_gated_ = is_gated; }
  // A wait has none while the route that was installed before it works. But a recipient that is set
  // aside may hold another.
  [[nodiscard]] bool has_deadline(RowId row) const { return !works(row, deadlines_[row].held); }
  // For a recipient that holds a dead route of this source's.
  void impose_deadline(RowId row, Slot source);
  // The holders whom a last resort must spare, since the routes that they hold have time left.
  SlotMask with_time_left(RowId row, Bank bank);
  [[nodiscard]] bool has_cohorts() const { return !cohorts_.empty(); }
  // Call when nobody is owed anything.
  void forget_cohorts() { cohorts_ = {}; }
  // Call before the offers that no row has are freed. The route that neighbors hold is kept while
  // they wait, so that it is known if it returns. No other route may pass for it by its number.
  void keep_held_routes(OfferStore::Census& census);
  // These three are for a handover. `held` is set only if it still works.
  [[nodiscard]] Deadline deadline_of(RowId row) const { return as_of_now(row, deadlines_[row]); }
  [[nodiscard]] std::vector<Cohort> cohorts_of(RowId row) const;
  void take_over(RowId row, Deadline deadline, std::vector<Cohort> cohorts);
  // The waits that we are free to end must end: for a hold, and for the reply to a name.
  [[nodiscard]] bool is_pressing(RowId row) const {
    return is_overdue(row) || deadline_of_doubt(row) <= second_;
  }
  // What has become of the route that neighbors hold. If they hold several, it is the last that
  // died.
  [[nodiscard]] Staleness staleness_of(RowId row) const;
  // The row is woken when one of those dies, even if it is no longer installed.
  void watch(RowId row) { installer_.watch(row); }
  // Wakes the rows whose deadlines have come. It looks twice in each second.
  void wake_overdue();
  [[nodiscard]] Instant next_deadline() const {
    if (is_behind_) return now_;
    return std::min(waiting_.empty() ? never : next_look_, crowding_.next_run(now_));
  }

  [[nodiscard]] Standing standing(RowId row) const {
    if (!untaken_.has(row)) return Standing::taken;
    return failing_.has(row) ? Standing::failing : Standing::behind;
  }
  // What it has refused is withdrawn, and not waited for.
  [[nodiscard]] bool has_kernel_answered(const RowSet& rows) const {
    return !untaken_.meets(rows, failing_);
  }
  void set_standing(RowId row, Standing standing);
  [[nodiscard]] bool withholds_own_routes() const { return withholds_own_routes_; }
  // After a graceful restart of our own.
  [[nodiscard]] bool defers_all() const { return defers_all_; }
  void defer_all(bool defers) {
    defers_all_ = defers;
    wake_all();
  }
  // Returns whether that ends a wait.
  bool withhold_own_routes(bool withholds) {
    return std::exchange(withholds_own_routes_, withholds) && !withholds;
  }

 private:
  static Second second_of(Instant time) {
    return static_cast<Second>(time.time_since_epoch() / Seconds{1});
  }
  [[nodiscard]] Second deadline_for(const Source& source) const;
  [[nodiscard]] bool works(RowId row, OfferId held) const;
  [[nodiscard]] bool is_overdue(RowId row, Deadline deadline) const {
    return deadline.second <= second_ && !works(row, deadline.held);
  }
  [[nodiscard]] bool is_overdue(RowId row) const { return is_overdue(row, deadlines_[row]); }
  [[nodiscard]] Second deadline_of_doubt(RowId row) const {
    return doubted_.has(row) ? deadlines_of_doubts_[row] : UINT32_MAX;
  }
  [[nodiscard]] Deadline as_of_now(RowId row, Deadline deadline) const;
  void remember(RowId row, Staleness staleness);
  bool note_death(RowId row, OfferId route);
  void limit_by_doubt(RowId row, Second second);
  [[nodiscard]] std::vector<const Source*> recent_failures() const;
  void limit_by_failures(RowId row, std::span<const Source* const> failures);
  [[nodiscard]] bool has_stale_holders(RowId row) const;
  void renew(RowId row, Deadline& deadline) const;
  void add_cohorts(RowId row, OfferId route);
  Verdict judge(RowId row, OfferId route);

  void fit(RowId end) override {
    deadlines_.grow_to(end);
    // A session's end must need no new memory.
    dead_sources_.reserve(end);
    deadlines_of_doubts_.reserve(end);
  }
  void release_ids(RowId first, RowId end) override { deadlines_.release(first, end); }
  void expect_splits(std::span<const RowId> rows) const override {
    for (const RowId row : rows) prefetch(row);
  }
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override;
  void merged(RowId row, RowId into) override;

  Table& table_;
  Installer& installer_;
  const Holds& holds_;
  RowSet waiting_;
  RowSet woken_;
  RowSet untaken_;  // by the kernel
  RowSet failing_;
  ZeroedArray<Deadline> deadlines_;
  // Where a deadline names no route: one more than such a source, or 0.
  ZeroedArray<Slot> dead_sources_;
  RowSet with_held_routes_;  // at least the rows whose deadlines name an offer
  RowSet doubted_;           // the route that neighbors hold ended while its link was in doubt
  ZeroedArray<Second> deadlines_of_doubts_;
  Cohorts cohorts_;
  Crowding crowding_;
  std::vector<const Holdings*> banks_;
  bool has_kernel_ = false;
  bool is_gated_ = false;
  bool is_behind_ = false;  // with the woken rows
  Second searched_at_ = 0;
  Instant next_look_;
  bool withholds_own_routes_ = false;
  bool defers_all_ = false;
  Instant now_;
  Second second_ = 0;
};

}  // namespace kestrel
