#pragma once

#include <fmt/format.h>

#include "core/router/router.hpp"
#include "sim/model/catalog_book.hpp"

namespace kestrel::sim {

// All that one neighbor has offered on a session, in a plain map beside the router's table.
class HeardRoutes {
 public:
  explicit HeardRoutes(const CatalogBook::Terms& terms = {}) : terms_{terms} {}

  // Both throw catalogs::Breach if the message breaks a rule.
  void read_update(Bytes body) {
    const auto decoded = decoder_.decode(body, terms_.dialect);
    catalogs::require(decoded.has_value(), "an UPDATE is malformed");
    apply(**decoded);
  }
  std::vector<catalogs::Record> read_catalogs(Bytes body, catalogs::Library& library) {
    CatalogMeaning meaning = book_.read(body, terms_, library);
    for (const auto& [prefixes, attributes] : meaning.routes) {
      for (const Prefix& prefix : prefixes) set(prefix, attributes.get());
    }
    return std::move(meaning.records);
  }

  catalogs::Turns& turns() { return book_.turns; }
  [[nodiscard]] const std::map<Prefix, Attributes>& routes() const { return routes_; }

  // Says how the table differs, if it does.
  [[nodiscard]] std::optional<std::string> difference(const Router& router,
                                                      const Neighbor& neighbor) const {
    if (neighbor.received() != routes_.size()) {
      return fmt::format("{} routes instead of {}", neighbor.received(), routes_.size());
    }
    Attributes stored;
    for (const auto& [prefix, attributes] : routes_) {
      const auto choice = router.selection().find(prefix);
      const auto route = choice ? choice->offered_by(neighbor.slot()) : std::nullopt;
      if (!route) return "no route to " + to_string(prefix);
      choice->unpack_received(*route, stored);
      if (stored == attributes) continue;
      return fmt::format("other attributes for {}, with {} communities instead of {}",
                         to_string(prefix), stored.communities.size(),
                         attributes.communities.size());
    }
    return std::nullopt;
  }

 private:
  void apply(Update& update) {
    for (const Nlri nlri : update.withdrawn) {
      for_each_prefix(nlri, [&](const Prefix& prefix) { set(prefix, nullptr); });
    }
    for (const Announcement& announcement : update.announced) {
      update.attributes.next_hop = announcement.next_hop;
      update.attributes.link_local_next_hop = announcement.link_local_next_hop;
      for_each_prefix(announcement.nlri, [&](const Prefix& prefix) {
        set(prefix, update.treat_as_withdraw ? nullptr : &update.attributes);
      });
    }
  }

  void set(const Prefix& prefix, const Attributes* attributes) {
    routes_.erase(prefix);
    if (attributes != nullptr) routes_.emplace(prefix, *attributes);
  }

  CatalogBook::Terms terms_;
  CatalogBook book_;
  UpdateDecoder decoder_;
  std::map<Prefix, Attributes> routes_;
};

}  // namespace kestrel::sim
