#pragma once

#include <map>

#include "core/import/catalog_cutter.hpp"

namespace kestrel {

// Lists in catalogs the routes that come in UPDATEs from customers of other makes, before any
// neighbor that takes catalogs hears of them. While there is no such neighbor it does nothing.
//
// A customer's routes go everywhere, and enter in few places. A full table from a provider or a
// peer enters at every border router, with other paths at each, so it is better left loose.
class CustomerCutter : private TableObserver {
 public:
  CustomerCutter(Table& table, Installer& installer)
      : table_{table}, installer_{installer}, cutter_{table, installer} {}

  // Call when a session has begun or ended.
  void sources_changed();
  // It has yet to see some of the routes that were there when the first taker came.
  [[nodiscard]] bool is_walking() const { return walk_.has_value(); }
  // Cuts all that came since the last call, and a slice of the others.
  void run();

 private:
  void route_changed(const RouteChange& change) override;
  // `listed` is by slot.
  void pile_up(PrefixGroup group, std::span<const std::size_t> listed);

  Table& table_;
  Installer& installer_;
  CatalogCutter cutter_;
  bool has_takers_ = false;
  bool is_observing_ = false;
  std::optional<PageWalk> walk_;
  std::map<PageId, PrefixMask> newcomers_;
  std::vector<Prefix> prefixes_;
  std::vector<std::uint32_t> whole_;
};

}  // namespace kestrel
