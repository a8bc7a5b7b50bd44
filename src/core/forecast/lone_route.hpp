#pragma once

#include "core/selection/route.hpp"

namespace kestrel {

// Export reads routes from a table. This one holds a single route, or none, and any sources.
class LoneRoute {
 public:
  [[nodiscard]] std::vector<Source>& sources() { return table_.sources; }
  // Empty words for none.
  void set(Offer::Words words) {
    if (id_ != OfferId::none) table_.offers.release(id_);
    id_ = words.empty() ? OfferId::none : table_.offers.intern(words);
  }

  [[nodiscard]] const Table& table() const { return table_; }
  [[nodiscard]] OfferId id() const { return id_; }

 private:
  Table table_{0};
  OfferId id_ = OfferId::none;
};

}  // namespace kestrel
