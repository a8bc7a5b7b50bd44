#pragma once

#include "sim/campaign/layout.hpp"

namespace kestrel::sim {

// What the routers originate, and how that changes. Many prefixes share a path and differ only in
// their communities, which is where labels can go wrong.
class Origins {
 public:
  Origins(SimulatedExchange& net, const Layout& layout);

  // A random range of the prefixes in use, which others may have too.
  void announce(RouterIndex router);
  void announce_all(RouterIndex router) { originate(router, first_prefix_, layout_.prefixes); }
  // Gives other communities to one prefix in `odds`.
  void retag(RouterIndex router, unsigned odds);
  // Gives the router other aggregates.
  void aggregate(RouterIndex router);
  // Announces, withdraws, or gives other communities.
  void churn(RouterIndex router);
  // Gives up all its prefixes for ones that nobody has seen.
  // Both may then cut the same catalogs.
  void copy_to_an_internal_neighbor(RouterIndex router);
  void renumber(RouterIndex router);
  // Of those in use.
  [[nodiscard]] Prefix prefix_at(std::uint32_t place) const {
    return prefix_in(layout_, first_prefix_ + place % layout_.prefixes);
  }

 private:
  enum class Style : std::uint8_t {
    one,
    none,
    after_a_common_one,
    up_to_four,
    around_a_labels_limit,
    some_well_known,
    some_near_the_message_limit,
  };

  Style any_style();
  void originate(RouterIndex router, std::uint32_t first, std::uint32_t count);
  void withdraw(RouterIndex router);
  [[nodiscard]] Communities communities_of(std::uint32_t set, Style style) const;

  void steer(std::uint32_t set, Communities& communities) const;

  SimulatedExchange& net_;
  Dice& dice_;
  const Layout& layout_;
  Style usual_style_;
  std::uint32_t first_prefix_ = 0;
};

}  // namespace kestrel::sim
