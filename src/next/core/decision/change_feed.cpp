#include "core/decision/change_feed.hpp"

namespace kestrel {

// Neighboring rows with the same change are one call, as a catalog's twins mostly are.
void ChangeFeed::publish(std::span<const Decision> decisions) {
  changed_.clear();
  for (const auto [row, before, after] : decisions) {
    if (before == after) continue;
    const unsigned count = table_.rows.size_of(row);
    changes_ += count;
    if (before == OfferId::none) installed_ += count;
    if (after == OfferId::none) installed_ -= count;
    const OfferId successor =
        before == OfferId::none ? before : table_.offer_of(table_.offers.source_of(before), row);
    changed_.push_back({before, after, successor, row});
  }
  for (auto next = changed_.begin(); next != changed_.end();) {
    const auto [before, after, successor, row] = *next;
    groups_.clear();
    for (; next != changed_.end() && next->before == before && next->after == after &&
           next->successor == successor;
         ++next) {
      for (PrefixGroup room; const PrefixGroup ids : table_.rows.members(next->row, room))
        groups_.push_back(ids);
    }
    const bool is_accepted = table_.offers.rank(successor).is_eligible();
    const bool is_lost =
        before != OfferId::none && !(is_accepted && table_.source_of(before).is_usable());
    const RouteChange change{groups_.front(), before, after, is_lost,
                             successor != OfferId::none && !is_accepted};
    for (TableObserver* observer : observers_) observer->routes_changed(change, groups_);
  }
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
