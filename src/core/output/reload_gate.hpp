#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/table/table.hpp"

namespace kestrel {

// A reload switches the export rules at once, and the table follows in slices. New export rules on
// an old route can let out what both files forbid, so output announces only what has passed this
// gate. Import judges the pages that were turned away ahead of its walk.
class ReloadGate {
 public:
  explicit ReloadGate(const Table& table) : table_{table} {}

  [[nodiscard]] bool is_closed() const { return is_closed_; }
  void set_closed(bool is_closed) { is_closed_ = is_closed; }

  // Whether the page's routes follow the import rules in force. If not, it is wanted from now on.
  bool admits(PageId id) { return !is_closed_ || admits_while_closed(id); }
  // The latest first, so that a lone change does not wait for a table that is being sent.
  std::optional<PageId> take_wanted();
  // Those that have the offers behind a page's routes, and that import has yet to judge.
  [[nodiscard]] std::vector<PageId> unjudged_behind(PageId id) const;

  [[nodiscard]] bool is_judged(PageId id) const { return id < judged_.size() && judged_[id]; }
  void set_judged(PageId id, bool is_judged);
  void forget_judgements() { judged_.clear(); }

  // Our own list is not walked by page, so its routes can only wait for the end.
  void await_own_list(PageId id) { awaiting_own_list_.insert(id); }
  std::set<PageId> take_awaiting_own_list() { return std::exchange(awaiting_own_list_, {}); }

 private:
  bool admits_while_closed(PageId id);

  const Table& table_;
  bool is_closed_ = false;
  std::vector<bool> judged_;     // by page
  std::vector<bool> is_wanted_;  // by page
  std::vector<PageId> wanted_;
  std::set<PageId> awaiting_own_list_;
};

}  // namespace kestrel
