#include "lab/forwarding/destinations.hpp"

#include <utility>

namespace kestrel::lab {
namespace {

Address first_host(const Prefix& prefix) {
  std::vector bytes(prefix.address().bytes().begin(), prefix.address().bytes().end());
  if (prefix.length() < address_bits(prefix.family())) bytes.back() |= 1U;
  return {prefix.family(), bytes};
}

}  // namespace

Destinations::Destinations(const Scenario& scenario) : scenario_{scenario} {
  for (const Prefix& prefix : scenario.prefixes) indexes_.emplace(prefix, indexes_.size());
  for (const Origination& each : scenario.originations) owned_.emplace(each.member, each.prefix);
  for (const Prefix& prefix : scenario.prefixes) {
    const Address& address = addresses_.emplace_back(first_host(prefix));
    std::vector<PrefixIndex>& matches = matches_.emplace_back();
    for (unsigned length = address_bits(prefix.family()) + 1; length-- > 0;) {
      if (const auto match = find({address, length})) matches.push_back(*match);
    }
  }
}

bool Destinations::can_probe(PrefixIndex prefix) const {
  const Address& address = addresses_[prefix];
  const unsigned first_byte = address.bytes()[0];
  return !address.is_multicast() && !address.is_link_local() && first_byte != 0 &&
         (address.family() == Family::ipv6 || first_byte != 127);
}

RouterIndex Destinations::end_of(const Oracle& oracle, Flow flow) const {
  const auto next_hop = [&](RouterIndex router) {
    for (const PrefixIndex match : matches_[flow.prefix]) {
      const RouterIndex next = oracle.next_hop(oracle.class_of(match), router);
      if (next != Oracle::no_route) return next;
      // A withdrawn prefix is still a local address of its member.
      if (owned_.contains({scenario_.routers[router].member, match})) return router;
    }
    return nowhere;
  };
  RouterIndex router = flow.source;
  for (std::size_t hops = 0; hops < scenario_.routers.size() && router != nowhere; ++hops) {
    if (const RouterIndex next = next_hop(router); std::exchange(router, next) == next)
      return router;
  }
  return nowhere;
}

bool Destinations::is_delivered_by_a_wider(const Oracle& oracle, RouterIndex router,
                                           PrefixIndex prefix) const {
  if (oracle.next_hop(oracle.class_of(prefix), router) != router) return false;
  for (const PrefixIndex match : matches_[prefix]) {
    if (scenario_.prefixes[match].length() >= scenario_.prefixes[prefix].length()) continue;
    const RouterIndex next = oracle.next_hop(oracle.class_of(match), router);
    if (next != Oracle::no_route && next != router) return false;
    if (owned_.contains({scenario_.routers[router].member, match})) return true;
  }
  return false;
}

bool Destinations::is_in_a_customers_route(const Oracle& oracle, RouterIndex router,
                                           PrefixIndex prefix) const {
  if (oracle.next_hop(oracle.class_of(prefix), router) != router) return false;
  for (const PrefixIndex match : matches_[prefix]) {
    if (scenario_.prefixes[match].length() >= scenario_.prefixes[prefix].length()) continue;
    const OriginClass origins = oracle.class_of(match);
    if (oracle.next_hop(origins, router) == Oracle::no_route) continue;
    // A route this wide stands for a default route, and not for the customer's addresses.
    const Prefix& wider = scenario_.prefixes[match];
    if (wider.length() < (wider.family() == Family::ipv4 ? 8 : 16)) return false;
    const Link* link = scenario_.link_between(router, oracle.next_hop(origins, router));
    if (link != nullptr && link->relationship == Relationship::internal) {
      link = scenario_.link_between(link->neighbor, oracle.next_hop(origins, link->neighbor));
    }
    return link != nullptr && link->relationship == Relationship::customer;
  }
  return false;
}

std::optional<PrefixIndex> Destinations::find(const Prefix& prefix) const {
  const auto found = indexes_.find(prefix);
  return found == indexes_.end() ? std::nullopt : std::optional{found->second};
}

}  // namespace kestrel::lab
