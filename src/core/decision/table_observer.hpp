#pragma once

#include "core/table/route_page.hpp"

namespace kestrel {

// A row's installed route has changed. Both offers can still be read.
struct RouteChange {
  PrefixGroup group;
  RowIndex row = no_row;
  OfferId before = OfferId::none;
  OfferId after = OfferId::none;
  bool lost = false;  // `before` disappeared or became ineligible, and was not replaced or beaten

  [[nodiscard]] bool had_route() const { return before != OfferId::none; }
  [[nodiscard]] bool has_route() const { return after != OfferId::none; }
};

// A source's offer in a row has changed, or the source has changed its state.
struct OfferChange {
  Slot source = local_slot;
  PrefixGroup group;
  RowIndex row = no_row;
  OfferId before = OfferId::none;  // it can still be read
};

// Hears of each change to the table as it is made. It must not split rows or change offers.
class TableObserver {
 public:
  TableObserver() = default;
  TableObserver(const TableObserver&) = delete;
  TableObserver& operator=(const TableObserver&) = delete;
  TableObserver(TableObserver&&) = delete;
  TableObserver& operator=(TableObserver&&) = delete;
  virtual ~TableObserver() = default;

  virtual void route_changed(const RouteChange& /*change*/) {}
  // After route_changed(), if that is called too.
  virtual void offer_changed(const OfferChange& /*change*/) {}
  virtual void label_added(PrefixGroup /*group*/) {}
  // The prefixes whose ids this observer still holds, so that they are not given to others.
  [[nodiscard]] virtual PrefixMask ids_in_use(PageId /*page*/) const { return 0; }
};

}  // namespace kestrel
