#pragma once

#include <vector>

#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// A row's installed route, before a decision and after it. They may be the same.
struct Decision {
  RowId row = no_row;
  OfferId before = OfferId::none;
  OfferId after = OfferId::none;
};

// Tells the observers of each batch of decisions, and keeps the totals. They hear of prefixes, each
// by its one id, and know nothing of rows or catalogs.
class ChangeFeed {
 public:
  explicit ChangeFeed(const Table& table) : table_{table} {}

  void add_observer(TableObserver& observer) {
    observers_.push_back(&observer);
    are_offers_followed_.reset();  // it may be under construction, and cannot say yet
  }
  void remove_observer(TableObserver& observer) {
    std::erase(observers_, &observer);
    are_offers_followed_.reset();
  }

  void publish(std::span<const Decision> decisions);
  void publish(std::span<const OfferChange> changes);
  bool are_offers_followed() {
    if (!are_offers_followed_)
      are_offers_followed_ = std::ranges::any_of(observers_, &TableObserver::follows_offers);
    return *are_offers_followed_;
  }
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const;

  [[nodiscard]] std::size_t installed_count() const { return installed_.ipv4 + installed_.ipv6; }
  [[nodiscard]] std::size_t installed_count(Family family) const { return installed_[family]; }
  [[nodiscard]] std::uint64_t change_count() const { return changes_; }
  void set_change_count(std::uint64_t count) { changes_ = count; }

 private:
  const Table& table_;
  std::vector<TableObserver*> observers_;
  std::optional<bool> are_offers_followed_;
  std::vector<PrefixGroup> groups_;
  PerFamily<std::size_t> installed_{};
  std::uint64_t changes_ = 0;
};

}  // namespace kestrel
