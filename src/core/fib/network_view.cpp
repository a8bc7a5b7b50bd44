#include "core/fib/network_view.hpp"

#include <algorithm>
#include <tuple>

namespace kestrel {
namespace {

auto rank_of(const OtherRoute& route) { return std::tie(route.prefix, route.table, route.metric); }

OtherRoute lowest_at(const Prefix& prefix, std::uint32_t table, std::uint32_t metric) {
  return {.prefix = prefix, .table = table, .metric = metric, .forwards = false};
}

bool can_be_a_router(const Address& address) {
  return !address.is_unspecified() && !address.is_multicast() && !address.is_loopback() &&
         address.unmapped() == address;
}

}  // namespace

// The kernel drops nexthops with the carrier, and IPv4 routes with the link, without a word.
void NetworkView::set_link(const Interface& link) {
  links_[link.index] = link;
  if (link.carrier) return;
  std::vector<NexthopId> dropped;
  for (const auto& [id, nexthop] : nexthops_) {
    if (nexthop.gateway.interface == link.index) dropped.push_back(id);
  }
  for (const NexthopId id : dropped) remove_nexthop(id);
  if (link.up) return;
  std::erase_if(routes_,
                [&](const OtherRoute& route) { return route.gateway.interface == link.index; });
}

void NetworkView::remove_link(unsigned index) {
  set_link({.index = index});
  links_.erase(index);
  std::erase_if(addresses_, [&](const LinkAddress& address) { return address.interface == index; });
}

void NetworkView::remove_routes(const Prefix& prefix, std::uint32_t table, std::uint32_t metric) {
  const OtherRoute lowest = lowest_at(prefix, table, metric);
  auto route = routes_.lower_bound(lowest);
  while (route != routes_.end() && rank_of(*route) == rank_of(lowest)) route = routes_.erase(route);
}

void NetworkView::remove_nexthop(NexthopId id) {
  std::set<NexthopId> gone{id};
  for (auto& [group, nexthop] : nexthops_) {
    if (std::erase(nexthop.members, id) > 0 && nexthop.members.empty()) gone.insert(group);
  }
  for (const NexthopId each : gone) nexthops_.erase(each);
  std::erase_if(routes_, [&](const OtherRoute& route) { return gone.contains(route.nexthop); });
}

bool NetworkView::has_address(const Address& address) const {
  return std::ranges::find(addresses_, address, &LinkAddress::local) != addresses_.end();
}

std::string NetworkView::name_of(unsigned interface) const {
  const auto link = links_.find(interface);
  return link == links_.end() ? "" : link->second.name;
}

bool NetworkView::is_up(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.up;
}

bool NetworkView::has_carrier(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.carrier;
}

std::vector<unsigned> NetworkView::links_with_carrier() const {
  std::vector<unsigned> indexes;
  for (const auto& [index, link] : links_) {
    if (link.carrier) indexes.push_back(index);
  }
  return indexes;
}

bool NetworkView::has_route(const Prefix& prefix, std::uint32_t table, std::uint32_t metric) const {
  const OtherRoute lowest = lowest_at(prefix, table, metric);
  const auto route = routes_.lower_bound(lowest);
  return route != routes_.end() && rank_of(*route) == rank_of(lowest);
}

unsigned NetworkView::link_of(const Address& neighbor, const std::string& name) const {
  for (const auto& [index, link] : links_) {
    if (!name.empty() && link.name == name) return index;
  }
  std::tuple<bool, unsigned, unsigned> best{};
  for (const LinkAddress& address : addresses_) {
    if (address.local == neighbor) return 0;
    if (!address.subnet.contains(Prefix::host(neighbor))) continue;
    best = std::max(best,
                    {has_carrier(address.interface), address.subnet.length(), address.interface});
  }
  return std::get<2>(best);
}

std::optional<Gateway> NetworkView::resolve(const Address& next_hop,
                                            const std::optional<Address>& link_local,
                                            unsigned link) const {
  const std::optional<Gateway> routed =
      next_hop.is_link_local() ? std::nullopt : route_to(next_hop);
  if (routed && routed->address == next_hop) return routed;
  // RFC 2545 §3: a link-local next hop is on the neighbor's own link.
  const std::optional<Address> on_link = next_hop.is_link_local() ? next_hop : link_local;
  if (on_link && on_link->is_link_local() && has_carrier(link)) return Gateway{*on_link, link};
  return routed;
}

std::optional<Gateway> NetworkView::route_to(const Address& address) const {
  if (!can_be_a_router(address) || has_address(address)) return {};
  for (unsigned length = address_bits(address.family()) + 1; length-- > 0;) {
    const Prefix prefix{address, length};
    auto route = routes_.lower_bound(lowest_at(prefix, 0, 0));
    if (route == routes_.end() || route->prefix != prefix) continue;
    for (; route != routes_.end() && route->prefix == prefix && route->forwards; ++route) {
      std::optional<Gateway> gateway = live_gateway(*route);
      if (!gateway) continue;
      if (gateway->address.is_unspecified()) gateway->address = address;
      return gateway;
    }
    return {};  // like the kernel, never go past the longest match
  }
  return {};
}

std::optional<Gateway> NetworkView::live_gateway(const OtherRoute& route) const {
  if (route.nexthop == no_nexthop) {
    return has_carrier(route.gateway.interface) ? std::optional{route.gateway} : std::nullopt;
  }
  const auto nexthop = nexthops_.find(route.nexthop);
  if (nexthop == nexthops_.end()) return {};
  for (const NexthopId member : nexthop->second.members) {
    if (const std::optional<Gateway> gateway = live_gateway(member)) return gateway;
  }
  return live_gateway(route.nexthop);
}

std::optional<Gateway> NetworkView::live_gateway(NexthopId id) const {
  const auto nexthop = nexthops_.find(id);
  if (nexthop == nexthops_.end() || !has_carrier(nexthop->second.gateway.interface)) return {};
  return nexthop->second.gateway;
}

}  // namespace kestrel
