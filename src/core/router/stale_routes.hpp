#pragma once

#include <functional>
#include <map>

#include "core/decision/installer.hpp"
#include "core/table/row_numbers.hpp"

namespace kestrel {

// Which offers of restarting neighbors are from an earlier session (RFC 4724 §4.2).
//
// The mark is a bit for each row, and no part of the offer. So a route that returns equal is the
// same offer as before, and neither output nor the kernel hears of it.
class StaleRoutes : private RowFollower {
 public:
  StaleRoutes(Table& table, Installer& installer) : table_{table}, installer_{installer} {}

  // All that the source offers now. What was stale already becomes *older*, and stays until
  // `older_until`, or until the earlier deadline that it had.
  void mark(Slot source, Instant older_until);
  // remove_expired() will take them, unless they are announced again first.
  void expire(Slot source, Family family);
  void expire_if(Slot source, const std::function<bool(Offer)>& is_dead);
  // Those whose deadlines have come. Returns the next deadline.
  Instant expire_older(Slot source, Instant now);
  void forget(Slot source) { sources_.erase(source); }

  [[nodiscard]] bool empty() const { return sources_.empty(); }
  [[nodiscard]] bool has(Slot source) const { return sources_.contains(source); }
  [[nodiscard]] bool has_expired() const;
  void remove_expired(std::size_t rows);

  [[nodiscard]] std::size_t count(Slot source, Family family) const;
  [[nodiscard]] bool is_stale(Slot source, PrefixId id) const;

 private:
  // A bit means nothing in a row without an offer of the source.
  struct Marks {
    RowSet stale;
    RowNumbers older;                // one more than the index of the row's deadline, or 0
    std::vector<Instant> deadlines;  // `never` where the index is free
    RowSet expired;
    PerFamily<std::size_t> prefixes;
  };

  void make_older(Slot source, Marks& marks, Instant until) const;
  void unmark(Slot source, std::span<const Edit> edits);

  void split(RowId from, RowId to) override;
  [[nodiscard]] bool may_merge(RowId row, RowId into) const override;
  void merged(RowId row, RowId into) override;

  Table& table_;
  Installer& installer_;
  std::map<Slot, Marks> sources_;
  bool follows_table_ = false;  // only from the first restart on, so that it costs others nothing
};

}  // namespace kestrel
