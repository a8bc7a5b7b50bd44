#include "core/router/stale_routes.hpp"

namespace kestrel {

void StaleRoutes::mark(Slot source, Instant older_until) {
  if (!std::exchange(follows_table_, true)) {
    table_.rows.add_follower(*this);
    installer_.call_before_news(std::bind_front(&StaleRoutes::unmark, this));
  }
  Marks& marks = sources_[source];
  if (older_until != never) make_older(source, marks, older_until);
  table_.rows.add_all_to(marks.stale);
  for (const Family family : all_families)
    marks.prefixes[family] = table_.sources[source].received_of[family];
}

// Deadlines less than a second apart share an index, so that no flapping can use many.
void StaleRoutes::make_older(Slot source, Marks& marks, Instant until) const {
  std::vector<Instant>& deadlines = marks.deadlines;
  for (Instant& deadline : deadlines) {
    if (deadline != never) deadline = std::min(deadline, until);
  }
  auto found = std::ranges::find_if(
      deadlines, [=](Instant other) { return other <= until && other + Seconds{1} > until; });
  if (found == deadlines.end()) found = std::ranges::find(deadlines, never);
  if (found == deadlines.end()) found = deadlines.insert(found, never);
  marks.stale.for_each([&](RowId row) {
    if (marks.older.of(row) != 0 || table_.offer_of(source, row) == OfferId::none) return;
    marks.older.set(row, static_cast<unsigned>(found - deadlines.begin()) + 1);
    *found = std::min(*found, until);
  });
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

void StaleRoutes::expire_if(Slot source, const std::function<bool(Offer)>& is_dead) {
  if (!has(source)) return;
  Marks& marks = sources_.at(source);
  marks.stale.for_each([&](RowId row) {
    const OfferId offer = table_.offer_of(source, row);
    if (offer != OfferId::none && is_dead(table_.offers[offer])) marks.expired.add(row);
  });
}

Instant StaleRoutes::expire_older(Slot source, Instant now) {
  const auto found = sources_.find(source);
  if (found == sources_.end() || found->second.deadlines.empty()) return never;
  Marks& marks = found->second;
  if (std::ranges::min(marks.deadlines) <= now) {
    marks.stale.for_each([&](RowId row) {
      const unsigned number = marks.older.of(row);
      if (number == 0 || marks.deadlines[number - 1] > now) return;
      marks.older.set(row, 0);
      if (table_.offer_of(source, row) != OfferId::none) marks.expired.add(row);
    });
    std::ranges::replace_if(marks.deadlines, [=](Instant one) { return one <= now; }, never);
  }
  return std::ranges::min(marks.deadlines);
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
    marks.older.set(row, 0);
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
    marks.older.set(to, marks.older.of(from));
    marks.expired.copy(from, to);
  }
}

bool StaleRoutes::may_merge(RowId row, RowId into) const {
  return std::ranges::all_of(sources_, [&](const auto& one) {
    const auto agree = [=](const RowSet& set) { return set.has(row) == set.has(into); };
    const Marks& marks = one.second;
    return (agree(marks.stale) && agree(marks.expired) &&
            marks.older.of(row) == marks.older.of(into)) ||
           table_.offer_of(one.first, row) == OfferId::none;
  });
}

void StaleRoutes::merged(RowId row, RowId /*into*/) {
  for (auto& [source, marks] : sources_) {
    marks.stale.remove(row);
    marks.older.set(row, 0);
    marks.expired.remove(row);
  }
}

}  // namespace kestrel
