#include "core/decision/change_feed.hpp"

namespace kestrel {
namespace {

void prefetch_members(const Rows& rows, std::span<const Decision> decisions) {
  for (const auto [row, before, after] : decisions) {
    if (before != after && !rows[row].is_class()) rows.prefetch_members(rows[row]);
  }
}

}  // namespace

// Neighboring rows with the same change are one call, as a catalog's twins mostly are.
void ChangeFeed::publish(std::span<const Decision> decisions) {
  RouteChange change;
  OfferId successor = OfferId::none;  // from the source of the route before
  const auto tell = [&] {
    if (groups_.empty()) return;
    const bool is_accepted = table_.offers.rank(successor).is_eligible();
    change.lost =
        change.had_route() && !(is_accepted && table_.source_of(change.before).is_usable());
    change.is_rejected = successor != OfferId::none && !is_accepted;
    for (TableObserver* observer : observers_) observer->routes_changed(change, groups_);
    groups_.clear();
  };
  prefetch_members(table_.rows, decisions);
  for (const auto [row, before, after] : decisions) {
    if (before == after) continue;
    const unsigned count = table_.rows.size_of(row);
    changes_ += count;
    if (before == OfferId::none) installed_[family_of(after)] += count;
    if (after == OfferId::none) installed_[family_of(before)] -= count;
    const OfferId its =
        before == OfferId::none ? before : table_.offer_of(table_.offers.source_of(before), row);
    if (before != change.before || after != change.after || its != successor) tell();
    change.before = before;
    change.after = after;
    successor = its;
    for (PrefixGroup room; const PrefixGroup& ids : table_.rows.members(row, room)) {
      if (groups_.empty()) change.group = {ids.page, ids.prefixes};
      groups_.emplace_back(ids.page, ids.prefixes);
    }
  }
  tell();
}

void ChangeFeed::publish(std::span<const OfferChange> changes) {
  for (TableObserver* observer : observers_) {
    if (changes.empty() || !observer->follows_offers()) continue;
    for (const OfferChange& change : changes) observer->offer_changed(change);
  }
}

PrefixMask ChangeFeed::ids_in_use(PageId page) const {
  PrefixMask in_use = 0;
  for (const TableObserver* observer : observers_) in_use |= observer->ids_in_use(page);
  return in_use;
}

}  // namespace kestrel
