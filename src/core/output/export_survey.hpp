#pragma once

#include "core/output/export_policy.hpp"
#include "core/policy/roa_table.hpp"
#include "core/table/route_labels.hpp"

namespace kestrel {

// Calls `visit(part, label)` for each part of the group. The label is empty where it cannot matter.
template <typename Visit>
void for_each_exported_label(const Table& table, OfferId id, PrefixGroup group, bool is_read,
                             const Visit& visit) {
  const Offer offer = table.offers[id];
  if (!offer.is_labelled() || !(is_read || offer.is_tailed())) {
    visit(group, Label{});
    return;
  }
  for_each_label(table, offer.catalog(), group, [&](PrefixMask part, Label label) {
    visit(PrefixGroup{group.page, part}, label);
  });
}

// Finds the prefixes that new RPKI records or an edit of rules may affect. It asks nothing of the
// rules that have stayed, so neighbors with different rules share one, and their revisions look
// only at what it has found.
class ExportSurvey {
 public:
  // Null if the change may affect any route.
  static std::shared_ptr<ExportSurvey> of(const ExportProfile& before, const ExportProfile& after);

  // Takes on another revision, if that needs the same survey and the walk has not begun.
  bool try_share(const ExportSurvey& needed);
  void advance(const Table& table, std::size_t rows_in_a_slice);
  [[nodiscard]] bool has_started() const { return is_done_ || walk_.has_started(); }
  [[nodiscard]] bool is_done() const { return is_done_; }
  // For a row that has come from another page.
  void note_moved(const Table& table, RowRef row);

  [[nodiscard]] PrefixMask found_in(PageId id) const { return id < found_.size() ? found_[id] : 0; }
  // The first page from `id` on that has such prefixes, or bundles of them.
  [[nodiscard]] PageId next_page(const Table& table, PageId id) const;

 private:
  void survey_page(const Table& table, PageId id);
  void add(RowRef row, PrefixGroup group);
  [[nodiscard]] PrefixMask candidates(const Table& table, PrefixGroup group) const;
  PrefixMask affected(const Table& table, PrefixGroup group, OfferId id);
  PrefixMask affected(const Table& table, PrefixGroup group, OfferId id, Label label);

  // Both null unless the rules validate before and after, by other records. Then one may be.
  std::shared_ptr<const RoaTable> old_roas_;
  std::shared_ptr<const RoaTable> new_roas_;
  std::shared_ptr<const PrefixList> changed_records_;  // if known
  bool tells_valid_ = false;                           // from not found
  ExportProfile telltale_;  // its filter, if any, refuses the routes that the edit may affect
  std::size_t revisions_ = 1;
  PageWalk walk_;
  bool is_done_ = false;
  std::vector<PrefixMask> found_;  // by page. For one with bundles, not 0 if they have any
  Attributes unfiltered_;
  ExportedRoute route_;
};

}  // namespace kestrel
