#pragma once

#include <algorithm>
#include <utility>

#include "core/base/attributes.hpp"

// The facts of the customer, peer and provider rules that import and export share.

namespace kestrel {

inline constexpr std::uint32_t own_route_preference = 400;
// An originated default route wins at its own router, by this. It goes to our other routers with
// LOCAL_PREF 0, or it would displace the providers' default routes by which we forward it.
// So does a route that stands by for a learned one.
inline constexpr std::uint32_t own_default_preference = 0xffff'fffe;
// The same, and its LOCAL_PREF, while we have a provider's default route (import/own_default.hpp).
inline constexpr std::uint32_t own_exit_preference = 0xffff'fffd;
inline constexpr std::uint32_t exit_local_pref = 3;

// Beside GRACEFUL_SHUTDOWN on an internal session, in place of 0: let the route linger.
inline constexpr std::uint32_t lingering_local_pref = 1;
// The same if only one way to the route's border is drained, so that another copy of it is good.
inline constexpr std::uint32_t rerouting_local_pref = 2;

constexpr std::uint32_t default_preference(Relationship from) { return kind_of(from).preference; }

// Marks our own and customers' routes on internal sessions. Exports fail closed: an internal
// neighbor's route without it goes to customers only, or, if its path is empty, to no other AS.
constexpr LargeCommunity customer_tag(Asn own) { return {std::to_underlying(own), 1, 1}; }

// Beside the customer tag, marks a request to discard that one of our routers has vetted.
constexpr LargeCommunity discard_tag(Asn own) { return {std::to_underlying(own), 1, 666}; }

// Beside those two preferences, which an operator may use too. Operators' own communities often
// end in a neighbor's AS, and none has this number (RFC 7300).
constexpr LargeCommunity linger_tag(Asn own) { return {std::to_underlying(own), 1, 4294967295}; }

// Marks a generated default route on internal sessions. On any other route it is the operator's.
constexpr LargeCommunity generated_tag(Asn own) { return {std::to_underlying(own), 1, 65535}; }

// A looking glass takes OUR_ASN:1101:N for our reason to reject a route.
constexpr bool is_reason(LargeCommunity community, Asn own) {
  return Asn{community.global} == own && community.first == 1101;
}

inline bool has_tag(const Attributes& attributes, LargeCommunity tag) {
  return std::ranges::binary_search(attributes.large_communities, tag);
}

inline bool has_customer_tag(const Attributes& attributes, Asn own) {
  return has_tag(attributes, customer_tag(own));
}

// No tag crosses the border of the AS.
inline void remove_tags(Attributes& attributes, Asn own) {
  std::erase_if(attributes.large_communities, [&](LargeCommunity community) {
    return community == customer_tag(own) || community == discard_tag(own) ||
           community == linger_tag(own);
  });
}

}  // namespace kestrel
