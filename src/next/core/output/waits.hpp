#pragma once

#include "core/output/holds.hpp"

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
    last_resort,      // its deadline has come: it is withdrawn, and announced later
  };

  Waits(Table& table, Installer& installer, const Holds& holds)
      : table_{table}, installer_{installer}, holds_{holds} {
    table.rows.add_follower(*this);
  }

  void set_time(Instant now) { second_ = second_of(now_ = now); }
  [[nodiscard]] Instant now() const { return now_; }

  // For a row that has a route, and that somebody is owed. One that must wait is noted.
  Verdict verdict_on(RowId row) {
    const OfferId route = table_.rows[row].installed;
    const bool is_free = !table_.outdated.has(row) && !untaken_.has(row) &&
                         !withholds_own_routes_ && holds_.cause(row) == Holds::Cause::none &&
                         table_.source_of(route).is_eligible();
    return is_free ? Verdict::go : judge(row, route);
  }
  // For a reason of the caller's own.
  void note_waiting(RowId row) { waiting_.add(row); }
  // Returns whether it was waiting. It must then be scheduled again.
  bool end_waiting(RowId row) { return waiting_.remove(row); }
  // The same, but that happens later.
  void wake(RowId row) {
    if (waiting_.remove(row)) woken_.push_back(row);
  }
  std::vector<RowId> take_woken() { return std::exchange(woken_, {}); }
  [[nodiscard]] bool is_any_waiting() const { return !waiting_.empty(); }
  void wake_all() {
    waiting_.for_each([this](RowId row) { wake(row); });
  }

  // Whether there are any, when a row's route ceases to be what neighbors should have.
  struct Holders {
    bool of_this_route = false;
    bool of_earlier_routes = false;
  };
  void start_deadline(RowId row, OfferId route, Holders holders);
  [[nodiscard]] bool is_overdue(RowId row) const {
    return deadlines_[row].second <= second_ && !holds_a_working_route(row);
  }
  // Wakes the rows whose deadlines have come. It looks once in each second.
  void wake_overdue();
  [[nodiscard]] Instant next_deadline() const {
    return waiting_.empty() ? never : Instant{Seconds{searched_at_ + 1}};
  }

  [[nodiscard]] Standing standing(RowId row) const {
    if (!untaken_.has(row)) return Standing::taken;
    return failing_.has(row) ? Standing::failing : Standing::behind;
  }
  void set_standing(RowId row, Standing standing);
  [[nodiscard]] bool withholds_own_routes() const { return withholds_own_routes_; }
  // Returns whether that ends a wait.
  bool withhold_own_routes(bool withholds) {
    return std::exchange(withholds_own_routes_, withholds) && !withholds;
  }

 private:
  using Second = std::uint32_t;
  // It counts only while someone holds a stale route.
  struct Deadline {
    Second second = 0;
    OfferId held = OfferId::none;  // if all of them hold this one, and it was still on offer
  };

  static Second second_of(Instant time) {
    return static_cast<Second>(time.time_since_epoch() / Seconds{1});
  }
  [[nodiscard]] bool holds_a_working_route(RowId row) const;
  [[nodiscard]] Second deadline_for(OfferId route) const;
  Verdict judge(RowId row, OfferId route);

  void fit(RowId end) override { deadlines_.grow_to(end); }
  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override {
    return waiting_.has(row) == waiting_.has(into) &&
           (into == no_row || standing(row) == standing(into));
  }
  void merged(RowId row, RowId into) override;

  Table& table_;
  Installer& installer_;
  const Holds& holds_;
  RowSet waiting_;
  std::vector<RowId> woken_;
  RowSet untaken_;  // by the kernel
  RowSet failing_;
  ZeroedArray<Deadline> deadlines_;
  Second searched_at_ = 0;
  bool withholds_own_routes_ = false;
  Instant now_;
  Second second_ = 0;
};

}  // namespace kestrel
