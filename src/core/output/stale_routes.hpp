#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "core/base/time.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The network by which a route from an internal neighbor leaves ours. Zero for any other route.
Asn colleagues_exit(const Table& table, Offer route);

// Whose route a recipient still holds, and when promise 2 requires it to be gone.
struct StaleRoute {
  Slot source = local_slot;
  bool is_gone = false;      // for good, whereas a suspect link may return
  Instant deadline = never;  // none while the source still offers it
  bool is_cut_off = false;   // by a fault of our own link to the source, or to its exit
  Asn exit{};                // of a colleague's route

  // `is_offered`: the source has not taken the route back, whatever the state of its link.
  // `head_start` is the time that its withdrawal may take beyond the usual.
  static StaleRoute of(const Table& table, Slot source, bool is_offered, Instant now,
                       Duration head_start);

  bool operator==(const StaleRoute&) const = default;
};

// The stale route of each row and recipient, from the change until the recipient has been told.
//
// A row has only the number of an immutable list, which says who holds what. Equal lists have one
// number, so all the rows of a repair share a few, and copying a row copies its deadlines. Lists
// are not brought up to date as messages leave: they count only for the row's stale holders.
class StaleRoutes {
 public:
  // These stale holders have `route`, unless they are known to have an earlier one.
  void note(RoutePage& page, RowIndex row, Bank bank, SlotMask holders, StaleRoute route);
  // These were up to date until now, so what they held before that no longer counts.
  void forget(RoutePage& page, RowIndex row, Bank bank, SlotMask recipients);
  // This is what has become of the routes of one source. No deadline moves later.
  void revise(RoutePage& page, RowIndex row, StaleRoute news);
  // Our own links to those networks have failed. Returns whether that is news for the row.
  bool cut_exits(RoutePage& page, RowIndex row, std::span<const Asn> networks);

  // The stale holders whose deadline is at or before `time`.
  [[nodiscard]] SlotMask due_by(const RoutePage& page, RowIndex row, Bank bank, Instant time) const;
  // Those that the last search found due.
  [[nodiscard]] SlotMask overdue(const RoutePage& page, RowIndex row, Bank bank) const {
    return due_by(page, row, bank, searched_at_);
  }
  // Those whose route came by a link of ours that has failed.
  [[nodiscard]] SlotMask cut_off(const RoutePage& page, RowIndex row, Bank bank) const;
  // Whose stale route it has. Ours, if it has none.
  [[nodiscard]] Slot source_held_by(const RoutePage& page, RowIndex row, Slot recipient) const;
  // Someone holds a route that will not return.
  [[nodiscard]] bool is_any_gone(const Table& table, RowRef row) const;
  // Some stale holder whose link is sound has a route from another source than this.
  [[nodiscard]] bool is_any_from_other_than(Slot source, const Table& table, RowRef row) const;
  // Some stale holder whose link is sound has a deadline that is yet to come.
  [[nodiscard]] bool is_counting_down(const Table& table, RowRef row, Instant now) const;

  // The table is searched only if output is still pending at the earliest deadline, and then each
  // second for as long as someone is overdue.
  [[nodiscard]] Instant next_search() const {
    return is_searching() ? searched_at_ : std::min(next_deadline_, next_retry_);
  }
  [[nodiscard]] bool is_searching() const { return walk_.has_started(); }
  // Does a slice of it, and calls `found(page, row)` for each row with someone overdue.
  void search(Table& table, Instant now, std::size_t rows_in_a_slice,
              const std::function<void(PageId, RowIndex)>& found);
  // A row has come from another page, perhaps to one that the search has passed.
  void note_moved() {
    if (is_searching()) next_retry_ = std::min(next_retry_, searched_at_ + Seconds{1});
  }
  // Call when no row has a stale holder.
  void cancel_search();
  // Drops the lists that no row has, if there are enough to pay for a pass over the table.
  void collect_garbage(Table& table);

 private:
  using List = std::uint32_t;  // 0 is the empty one

  struct Entry {
    StaleRoute route;
    SlotMask holders = 0;
    Bank bank = 0;
    List rest = 0;

    bool operator==(const Entry&) const = default;
  };
  struct Hash {
    std::size_t operator()(const Entry& entry) const;
  };

  // Returns the list that begins with `entry`.
  List intern(const Entry& entry);
  // Returns `list` with `change` applied to each entry, and without those that nobody holds.
  template <typename Change>
  List rebuild(const std::vector<Entry>& entries, List list, const Change& change);
  // Replaces each of the row's routes with `revised(route)`. Returns whether any that is held
  // differs.
  template <typename Revised>
  bool revise_each(RoutePage& page, RowIndex row, const Revised& revised);
  // Calls `visit(entry)` for those of the row's entries that someone still holds.
  template <typename Visit>
  void for_each(const RoutePage& page, RowIndex row, const Visit& visit) const;

  std::vector<Entry> entries_{Entry{}};  // the first of each list
  boost::unordered_flat_map<Entry, List, Hash> lists_;
  List last_interned_ = 0;
  std::size_t kept_ = 0;  // by the last collection
  Instant next_deadline_ = never;
  Instant next_retry_ = never;
  Instant searched_at_;
  PageWalk walk_;
};

}  // namespace kestrel
