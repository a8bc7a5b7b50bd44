#pragma once

#include <algorithm>
#include <utility>

#include "core/base/attributes.hpp"

// The facts of the customer, peer and provider rules that import and export share.

namespace kestrel {

inline constexpr std::uint32_t own_route_preference = 400;

constexpr std::uint32_t default_preference(Relationship from) {
  if (from == Relationship::customer) return 300;
  return from == Relationship::peer || from == Relationship::route_server ? 200 : 100;
}

// Marks our own and customers' routes on internal sessions. Exports fail closed: a colleague's
// route without it goes to customers only, or, if its path is empty, to no other AS.
constexpr LargeCommunity customer_tag(Asn own) { return {std::to_underlying(own), 1, 1}; }

inline bool has_customer_tag(const Attributes& attributes, Asn own) {
  return std::ranges::binary_search(attributes.large_communities, customer_tag(own));
}

inline void set_customer_tag(Attributes& attributes, Asn own, bool tagged) {
  std::vector<LargeCommunity>& communities = attributes.large_communities;
  const auto place = std::ranges::lower_bound(communities, customer_tag(own));
  const bool present = place != communities.end() && *place == customer_tag(own);
  if (tagged && !present) communities.insert(place, customer_tag(own));
  if (!tagged && present) communities.erase(place);
}

}  // namespace kestrel
