#pragma once

#include "core/table/table.hpp"

namespace kestrel {

// Export reads routes from a table. This one holds any sources, and the routes of one prefix: the
// installed one, and then those that a route server's clients fall back on.
class RankedRoutes {
 public:
  [[nodiscard]] std::vector<Source>& sources() { return table_.sources; }
  void clear() {
    constexpr std::size_t most_offers = 4096;
    ids_.clear();
    if (table_.offers.size() < most_offers) return;
    const OfferStore::Census none = table_.offers.begin_census();
    for (std::size_t slot = 0; slot < table_.sources.size(); ++slot)
      table_.offers.keep_only(static_cast<Slot>(slot), none);
  }
  // Whoever reads them gives the family.
  void add(Offer::Words words) { ids_.push_back(table_.offers.intern(words, Family{})); }
  [[nodiscard]] const Table& table() const { return table_; }
  [[nodiscard]] std::span<const OfferId> ids() const { return ids_; }

 private:
  Table table_{0};
  std::vector<OfferId> ids_;
};

}  // namespace kestrel
