#pragma once

#include <vector>

#include "core/decision/table_observer.hpp"
#include "core/table/table.hpp"

namespace kestrel {

// The only writer of offers. It decides again at once, so the installed route is never behind.
class Installer {
 public:
  explicit Installer(Table& table) : table_{table} {}

  // Makes `offer` what the source offers for these prefixes; `none` withdraws them.
  void set_offer(Slot source, PrefixGroup group, OfferId offer);
  // Removes, from one page, all the offers of sources for which `is_gone[slot]` holds.
  void remove_offers(PageId id, const std::vector<bool>& is_gone);

  void add_observer(TableObserver& observer) { observers_.push_back(&observer); }
  void remove_observer(TableObserver& observer) { std::erase(observers_, &observer); }
  [[nodiscard]] PrefixMask ids_in_use(PageId page) const;

  [[nodiscard]] std::size_t installed_count() const { return installed_; }
  [[nodiscard]] std::uint64_t change_count() const { return changes_; }

 private:
  void install(RouteChange&& change, Column best, unsigned prefix_count);
  void count_in(OfferId offer, unsigned prefix_count);
  void count_out(OfferId offer, unsigned prefix_count);

  Table& table_;
  std::vector<TableObserver*> observers_;
  Column last_column_ = no_column;  // only a guess at the next one
  std::size_t installed_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace kestrel
