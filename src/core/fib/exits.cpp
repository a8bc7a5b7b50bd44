#include "core/fib/exits.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// An internal neighbor on the gateway's link may be known by another kind of address.
bool may_be(const NetworkView& view, const OwnLinks::Neighbors::One& neighbor,
            const Gateway& gateway) {
  if (neighbor.address == gateway.address) return true;
  if (neighbor.relationship != Relationship::internal || gateway.address.is_unspecified() ||
      (gateway.address.is_routable() && gateway.address.family() == neighbor.address.family()))
    return false;
  return neighbor.address.is_routable() &&
         std::ranges::any_of(view.addresses(), [&](const LinkAddress& own) {
           return own.interface == gateway.interface &&
                  own.subnet.contains(Prefix::host(neighbor.address));
         });
}

// For a distant neighbor without a session. Its router still learns our prefixes from others, but
// once its own link or route is gone, its address falls under any wider route.
bool is_meant_for(const NetworkView& view, const OwnLinks::Neighbors& neighbors,
                  const OwnLinks::Neighbors::One& neighbor, const NetworkView::Match& way) {
  const Address& address = neighbor.address;
  if (has_lost_its_link(view, address, way.prefix)) return false;
  if (const auto usual = neighbors.usual_ways.find(address); usual != neighbors.usual_ways.end()) {
    if (usual->second.gateway != way.gateway) return false;
    if (usual->second.had_session) return true;
  }
  // A provider's address is from its own block, as our prefix may be. Another's may be from ours.
  if (neighbor.relationship != Relationship::provider) return false;
  return way.prefix.length() > 0 && std::ranges::none_of(neighbors.known, [&](const auto& other) {
           return !is_outward(other.relationship) && may_be(view, other, way.gateway);
         });
}

}  // namespace

bool has_lost_its_link(const NetworkView& view, const Address& neighbor, const Prefix& way) {
  return std::ranges::any_of(view.addresses(), [&](const LinkAddress& own) {
    return own.subnet.length() > way.length() && own.subnet.contains(Prefix::host(neighbor)) &&
           (way.length() == 0 || !view.has_carrier(own.interface));
  });
}

bool is_adjacent(const NetworkView& view, const Address& address, const NetworkView::Match& way) {
  return way.gateway.address == address &&
         (way.prefix == Prefix::host(address) || view.is_in_own_subnet(address));
}

Exits::Exits(const NetworkView& view, const OwnLinks::Neighbors& neighbors) : view_{view} {
  for (const OwnLinks::Neighbors::One& neighbor : neighbors.known) {
    const auto& [address, relationship, interface] = neighbor;
    if (!is_outward(relationship)) continue;
    const auto way = view.route_to(address, Defaults::used);
    if (way && !is_adjacent(view, address, *way) && !neighbors.established.contains(address) &&
        !is_meant_for(view, neighbors, neighbor, *way))
      continue;
    add(address, view.index_of(interface));
    if (way) add(way->gateway.address, way->gateway.interface);
  }
}

void Exits::add_defaults() {
  for (const Family family : all_families) {
    const std::optional<Gateway> gateway = view_.default_gateway(family);
    if (!gateway) continue;
    add(gateway->address, gateway->interface);
    if (gateway->address.is_unspecified()) devices_.insert(gateway->interface);
  }
}

// The far end of a tunnel takes every packet. On an Ethernet only the address's owner does: a
// provider stands in by proxy ARP for what lies beyond it, and not for what it routes to us.
void Exits::add(const Address& gateway, unsigned link) {
  gateways_.insert(gateway);
  if (const auto way = view_.route_to(gateway, Defaults::ignored))
    links_.emplace(way->gateway.interface, gateway.family());
  if (!view_.resolves_addresses(link)) devices_.insert(link);
}

bool Exits::may_include(const Gateway& gateway) const {
  const Address& address = gateway.address;
  if (address.is_unspecified()) return devices_.contains(gateway.interface);
  return gateways_.contains(address) || std::ranges::any_of(all_families, [&](Family family) {
           return links_.contains({gateway.interface, family}) &&
                  (family != address.family() || !address.is_routable());
         });
}

}  // namespace kestrel
