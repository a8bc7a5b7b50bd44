#include "core/router/stale_routes.hpp"

namespace kestrel {

void StaleRoutes::mark(Slot source) {
  if (!std::exchange(follows_table_, true)) {
    table_.rows.add_follower(*this);
    installer_.call_before_news(std::bind_front(&StaleRoutes::unmark, this));
  }
  Marks& marks = sources_[source];
  marks.older = marks.stale;
  table_.rows.add_all_to(marks.stale);
  for (const Family family : all_families)
    marks.prefixes[family] = table_.sources[source].received_of[family];
}

void StaleRoutes::expire(Slot source, Family family) {
  if (count(source, family) == 0) return;
  Marks& marks = sources_.at(source);
  marks.prefixes[family] = 0;  // counted anew, since a full store of offers may have lost some
  marks.stale.for_each([&](RowId row) {
    const OfferId offer = table_.offer_of(source, row);
    if (offer == OfferId::none || family_of(offer) != family) return;
    marks.expired.add(row);
    marks.prefixes[family] += table_.rows.size_of(row);
  });
}

void StaleRoutes::expire_older(Slot source) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return;
  Marks& marks = found->second;
  std::exchange(marks.older, {}).for_each([&](RowId row) {
    if (table_.offer_of(source, row) != OfferId::none) marks.expired.add(row);
  });
}

bool StaleRoutes::has_expired() const {
  return std::ranges::any_of(sources_, [](const auto& one) { return !one.second.expired.empty(); });
}

void StaleRoutes::remove_expired(std::size_t rows) {
  std::vector<RowId> taken;
  for (auto& [source, marks] : sources_) {
    marks.expired.take(rows, taken);
    if (taken.empty()) continue;
    std::vector<Edit> withdrawals;
    for (const RowId row : taken) {
      for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(row, room))
        withdrawals.push_back({ids.prefixes, ids.page});
    }
    installer_.store_news(source, withdrawals);
    return;
  }
}

std::size_t StaleRoutes::count(Slot source, Family family) const {
  const auto found = sources_.find(source);
  return found == sources_.end() ? 0 : found->second.prefixes[family];
}

bool StaleRoutes::is_stale(Slot source, PrefixId id) const {
  const auto found = sources_.find(source);
  return found != sources_.end() && found->second.stale.has(table_.rows.row_of(id));
}

void StaleRoutes::unmark(Slot source, std::span<const Edit> edits) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return;
  Marks& marks = found->second;
  const auto wants = [&](RowId row) { return marks.stale.has(row); };
  const auto change = [&](RowId row) {
    marks.stale.remove(row);
    marks.older.remove(row);
    marks.expired.remove(row);
    if (const OfferId offer = table_.offer_of(source, row); offer != OfferId::none)
      marks.prefixes[family_of(offer)] -= table_.rows.size_of(row);
    installer_.stirred().add(row);
  };
  for (const Edit& edit : edits) {
    table_.for_each_id({edit.page, edit.places},
                       [&](PrefixGroup ids) { table_.rows.change(ids, wants, change); });
  }
  table_.rows.finish_changing(wants, change);
}

void StaleRoutes::split(RowId from, RowId to) {
  for (auto& [source, marks] : sources_) {
    marks.stale.copy(from, to);
    marks.older.copy(from, to);
    marks.expired.copy(from, to);
  }
}

bool StaleRoutes::may_merge(RowId row, RowId into) const {
  return std::ranges::all_of(sources_, [&](const auto& one) {
    const auto agree = [=](const RowSet& set) { return set.has(row) == set.has(into); };
    return (agree(one.second.stale) && agree(one.second.older) && agree(one.second.expired)) ||
           table_.offer_of(one.first, row) == OfferId::none;
  });
}

void StaleRoutes::merged(RowId row, RowId /*into*/) {
  for (auto& [source, marks] : sources_) {
    marks.stale.remove(row);
    marks.older.remove(row);
    marks.expired.remove(row);
  }
}

}  // namespace kestrel
