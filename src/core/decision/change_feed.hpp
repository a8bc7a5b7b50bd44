#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// Tells the observers of each change to the table, and keeps the totals. Output hears of rows,
// since its state is in them. The others hear of prefixes, each by its one id, and know nothing of
// catalogs.
class ChangeFeed {
 public:
  explicit ChangeFeed(Table& table) : table_{table} {}

  void set_output(TableObserver& output) { output_ = &output; }
  void add_observer(TableObserver& observer) {
    observers_.push_back(&observer);
    are_offers_followed_.reset();  // it may be under construction, and cannot say yet
  }
  void remove_observer(TableObserver& observer) {
    std::erase(observers_, &observer);
    are_offers_followed_.reset();
  }

  // For a row of prefixes.
  void route_changed(const RouteChange& change, unsigned count) {
    route_changed(change, count, ids_at(change.group));
  }
  // For a bundle of `count` prefixes, which have these ids.
  void route_changed(const RouteChange& change, unsigned count, std::span<const PrefixGroup> ids) {
    if (!change.had_route()) installed_ += count;
    if (!change.has_route()) installed_ -= count;
    changes_ += count;
    output_->route_changed(change);
    for (TableObserver* observer : observers_) observer->routes_changed(change, ids);
  }
  void offer_changed(const OfferChange& change) {
    offer_changed_for_output(change);
    if (!are_offers_followed()) return;
    for (const PrefixGroup ids : ids_at(change.group))
      offer_changed_for_others({change.source, ids});
  }
  void offer_changed_for_output(const OfferChange& change) { output_->offer_changed(change); }
  void offer_changed_for_others(const OfferChange& change) {
    for (TableObserver* observer : observers_) observer->offer_changed(change);
  }
  [[nodiscard]] bool are_offers_followed() {
    if (!are_offers_followed_)
      are_offers_followed_ = std::ranges::any_of(observers_, &TableObserver::follows_offers);
    return *are_offers_followed_;
  }
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const {
    PrefixMask in_use = 0;
    for (const TableObserver* observer : observers_) in_use |= observer->ids_in_use(page);
    return in_use;
  }

  // The source has so many more prefixes on offer, or fewer.
  void count_offered(Slot slot, bool are_eligible, Family family, std::ptrdiff_t count) {
    Source& source = table_.sources[slot];
    source.received += count;
    source.received_of[family] += count;
    if (are_eligible) source.accepted += count;
  }
  // The same for loose prefixes. Each has a reference to its offer, so splitting and merging rows
  // never touches that.
  void count_in(OfferId offer, Family family, unsigned count) {
    count_offered(table_.offers[offer].source(), table_.offers[offer].is_eligible(), family, count);
    table_.offers.retain(offer, count);
  }
  void count_out(OfferId offer, Family family, unsigned count) {
    count_offered(table_.offers[offer].source(), table_.offers[offer].is_eligible(), family,
                  -std::ptrdiff_t{count});
    table_.offers.release(offer, count);
  }

  [[nodiscard]] std::size_t installed_count() const { return installed_; }
  [[nodiscard]] std::uint64_t change_count() const { return changes_; }

 private:
  std::span<const PrefixGroup> ids_at(const PrefixGroup& places) {
    if (table_.page(places.page).use() != PageUse::annex) return {&places, 1};
    std::size_t count = 0;
    for (const unsigned place : SetBits{places.prefixes}) {
      ids_[count++] = group_of(table_.twins.id_at(prefix_id(places.page, place)));
    }
    return std::span{ids_}.first(count);
  }

  Table& table_;
  TableObserver nobody_;
  TableObserver* output_ = &nobody_;
  std::vector<TableObserver*> observers_;
  std::array<PrefixGroup, page_size> ids_;
  std::optional<bool> are_offers_followed_;
  std::size_t installed_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace kestrel
