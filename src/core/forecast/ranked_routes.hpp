#pragma once

#include "core/table/table.hpp"

namespace kestrel {

// Export reads routes from a table. This one holds any sources, and the routes of one prefix: the
// installed one, and then those that a route server's clients fall back on.
class RankedRoutes {
 public:
  [[nodiscard]] std::vector<Source>& sources() { return table_.sources; }
  void clear() {
    for (const OfferId id : ids_) table_.offers.release(id);
    ids_.clear();
  }
  void add(Offer::Words words) { ids_.push_back(table_.offers.intern(words)); }
  [[nodiscard]] const Table& table() const { return table_; }
  [[nodiscard]] std::span<const OfferId> ids() const { return ids_; }

 private:
  Table table_{0};
  std::vector<OfferId> ids_;
};

}  // namespace kestrel
