#pragma once

#include <vector>

#include "core/router/router.hpp"

namespace kestrel {

// Which neighbors an operator has disabled or drained, and their penalties. A reload forgets that
// of a neighbor which it removes or disables, so its rollback has to bring it back.
class NeighborOrders {
 public:
  NeighborOrders() = default;
  explicit NeighborOrders(const Router& router);

  // Call before the rollback. A neighbor that has stayed in service has its own, later, state.
  void drop_superseded(const Router& router);
  void restore(Router& router) const;
  void carry(auto& archive) { archive("neighbor", entries_); }

 private:
  enum class Order : std::uint8_t { none, drain, disable };
  struct Entry {
    NeighborConfig config;
    Order order = Order::none;
    std::optional<Penalty> penalty;
    bool is_penalty_new = false;     // since the reload
    bool stays_quarantined = false;  // as it was before the reload, whatever it has done since

    // Of its settings, those by which it is recognized.
    void carry(auto& archive) {
      archive("order", order);
      archive("penalty", penalty);
      archive("name", config.name);
      archive("unnumbered", config.is_unnumbered);
      archive("address", config.session.address);
      archive("port", config.session.port);
      archive("local address", config.session.local_address);
      archive("interface", config.session.interface);
      archive("as", config.session.asn);
    }
  };

  // Those of the router's neighbors that have an entry, each with its place.
  [[nodiscard]] std::vector<std::pair<Neighbor*, std::size_t>> match(const Router& router) const;

  std::vector<Entry> entries_;
};

}  // namespace kestrel
