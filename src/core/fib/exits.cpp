#include "core/fib/exits.hpp"

#include <algorithm>

namespace kestrel {

bool is_adjacent(const NetworkView& view, const Address& address, const NetworkView::Match& way) {
  return way.gateway.address == address &&
         (way.prefix == Prefix::host(address) || view.is_in_own_subnet(address));
}

Exits::Exits(const NetworkView& view, const OwnLinks::Neighbors& neighbors) : view_{view} {
  for (const auto& [address, relationship, interface] : neighbors.known) {
    if (!is_outward(relationship)) continue;
    const auto way = view.route_to(address, Defaults::used);
    // With its link down, a neighbor's address falls under any wider route.
    if (way && !is_adjacent(view, address, *way) && !neighbors.established.contains(address))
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
