#pragma once

#include <bitset>
#include <set>

#include "core/selection/selection.hpp"

namespace kestrel {

// Whether it leads to a customer, here or at another of our routers, and so into our network.
bool leads_to_a_customer(Route route);

// Finds the own prefixes inside a learned route, and the customer's route around an own prefix.
// A router without customers pays for neither.
class OwnPrefixes {
 public:
  explicit OwnPrefixes(Selection selection) : selection_{selection} {}

  // Call when the prefixes that we originate in a page change.
  void note_own(PageId page, PrefixMask before, PrefixMask after);
  // Call for each installed route that leads to a customer.
  void note_customers(PrefixGroup group);

  [[nodiscard]] bool may_have_covers() const { return has_customers_ && !blocks_.empty(); }
  [[nodiscard]] bool may_have_cover(const Prefix& own) const;
  // Those that may have an own prefix inside it.
  [[nodiscard]] std::set<PageId> pages_within(const Prefix& wider) const;

 private:
  [[nodiscard]] std::set<Prefix> blocks_of(PrefixGroup group) const;

  Selection selection_;
  std::set<std::pair<Prefix, PageId>> blocks_;  // a large list has far fewer than it has prefixes
  PerFamily<std::bitset<address_bits(Family::ipv6) + 1>> customers_lengths_;
  bool has_customers_ = false;
};

}  // namespace kestrel
