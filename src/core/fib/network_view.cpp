#include "core/fib/network_view.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

namespace kestrel {
namespace {

OtherRoute lowest_at(const Prefix& prefix, std::uint32_t table, std::uint32_t metric) {
  return {.prefix = prefix,
          .table = table,
          .metric = metric,
          .rank = std::numeric_limits<std::int64_t>::min()};
}

// A route on a nexthop object is reported with the type that the object has at that moment.
bool is_same_path(const OtherRoute& one, const OtherRoute& other) {
  const auto type_of = [](const OtherRoute& route) {
    return std::tie(route.forwards, route.discards, route.is_local, route.throws);
  };
  // An IPv6 route outlives its source.
  return std::tie(one.nexthop, one.gateway, one.protocol) ==
             std::tie(other.nexthop, other.gateway, other.protocol) &&
         (one.source == other.source || one.prefix.family() == Family::ipv6) &&
         (one.nexthop != no_nexthop || type_of(one) == type_of(other));
}

bool is_among(const auto& paths, const OtherRoute& path) {
  return std::ranges::any_of(paths,
                             [&](const OtherRoute& each) { return is_same_path(each, path); });
}

// Linux joins such routes of one metric into a multipath route.
bool merges(const OtherRoute& route) {
  constexpr std::uint8_t router_advertisement = 9;
  return route.prefix.family() == Family::ipv6 && route.nexthop == no_nexthop &&
         !route.gateway.address.is_unspecified() && route.protocol != router_advertisement;
}

auto entries_for(const Address& local, const std::set<LinkAddress>& addresses) {
  const auto first = addresses.lower_bound({.local = local});
  const auto is_other = [&](const LinkAddress& each) { return each.local != local; };
  return std::ranges::subrange{first, std::find_if(first, addresses.end(), is_other)};
}

bool is_one_route(const auto& paths) {
  return paths.empty() || paths.front().rank == paths.back().rank;
}

bool is_local_block(const OtherRoute& route) {
  const Address& first = route.prefix.address();
  return route.table == local_table && first.family() == Family::ipv4 && !first.is_loopback() &&
         route.prefix != Prefix::host(first);
}

}  // namespace

// The kernel drops nexthops with the carrier, and IPv4 routes with the link, without a word.
void NetworkView::set_link(const Interface& link) {
  const bool had_carrier = has_carrier(link.index);
  links_[link.index] = link;
  if (link.carrier) return;
  if (had_carrier) find_routes_on_dead_links();
  std::vector<NexthopId> dropped;
  for (const auto& [id, nexthop] : nexthops_) {
    if (nexthop.gateway.interface == link.index) dropped.push_back(id);
  }
  for (const NexthopId id : dropped) remove_nexthop(id);
  if (link.up) return;
  std::erase_if(routes_, [&](const OtherRoute& route) {
    return route.gateway.interface == link.index && !route.outlives_shutdown;
  });
}

void NetworkView::remove_link(unsigned index) {
  set_link({.index = index});
  links_.erase(index);
  rp_filters_.erase(index);
  forwarding_.remove_link(index);
  std::erase_if(routes_, [&](const OtherRoute& route) { return route.gateway.interface == index; });
  for (const Family family : all_families) set_skips_dead_routes(family, index, false);
  const auto is_on_it = [&](const LinkAddress& address) { return address.interface == index; };
  std::erase_if(addresses_, is_on_it);
  std::erase_if(host_addresses_, is_on_it);
}

void NetworkView::add_address(const LinkAddress& address) {
  erase_address(address);
  (address.has_host_scope ? host_addresses_ : addresses_).insert(address);
}

// With a link's last IPv4 address, its IPv4 routes go without a word too.
void NetworkView::remove_address(const LinkAddress& address) {
  erase_address(address);
  if (address.local.family() != Family::ipv4 || has_address_of(Family::ipv4, address.interface))
    return;
  std::erase_if(routes_, [&](const OtherRoute& route) {
    return route.prefix.family() == Family::ipv4 && route.gateway.interface == address.interface;
  });
}

// A link has an IPv6 address once, and Linux changes its far end in place.
void NetworkView::erase_address(const LinkAddress& address) {
  std::set<LinkAddress>& known = address.has_host_scope ? host_addresses_ : addresses_;
  const auto held = entries_for(address.local, known);
  const auto found = std::ranges::find_if(held, [&](const LinkAddress& each) {
    return each.interface == address.interface &&
           (each.subnet == address.subnet || address.local.family() == Family::ipv6);
  });
  if (found != held.end()) known.erase(found);
}

// As fib_table_insert() and fib6_add_rt2node() do.
bool NetworkView::add_route(std::span<const OtherRoute> paths, Place place) {
  const OtherRoute& route = paths.front();
  const auto peers = [&] { return routes_at(route.prefix, route.table, route.metric); };
  if (place == Place::alone) routes_.erase(peers().begin(), peers().end());
  const Routes before = peers();
  const bool was_clear = is_one_route(before);
  const bool is_ipv6 = route.prefix.family() == Family::ipv6;
  auto kin = std::ranges::find_if(
      before, [&](const OtherRoute& each) { return is_same_path(each, route); });
  // A changed nexthop object has each of its routes reported as a replacement.
  if (place == Place::instead && route.nexthop == no_nexthop) kin = before.end();
  if (kin == before.end() && (place == Place::instead || merges(route)))
    kin = std::ranges::find(before, merges(route), merges);
  if (kin == before.end() && place == Place::instead) kin = before.begin();

  std::int64_t rank = 0;
  if (kin != before.end() && (place == Place::instead || is_ipv6)) {
    rank = kin->rank;
  } else if (!before.empty()) {
    rank = place == Place::first ? before.front().rank - 1 : before.back().rank + 1;
  }
  if (kin != before.end() && place == Place::instead) erase_route(OtherRoute{*kin});
  for (OtherRoute path : paths) {
    if (paths.size() > 1) links_in_multipath_.insert(path.gateway.interface);
    if (is_ipv6 && has_path(path)) continue;
    path.rank = rank;
    index_route(path);
    routes_.insert(std::move(path));
  }
  return was_clear && is_one_route(peers());
}

// An IPv4 route goes whole, and an IPv6 route may lose single paths.
bool NetworkView::remove_route(std::span<const OtherRoute> paths) {
  const OtherRoute& route = paths.front();
  const Routes peers = routes_at(route.prefix, route.table, route.metric);
  const bool is_clear = is_one_route(peers);
  std::vector<OtherRoute> named;
  std::set<std::int64_t> with_other_paths;
  for (const OtherRoute& each : peers) {
    is_among(paths, each) ? named.push_back(each) : void(with_other_paths.insert(each.rank));
  }
  for (const OtherRoute& each : named) {
    if (route.prefix.family() == Family::ipv6) {
      routes_.erase(each);
    } else if (!with_other_paths.contains(each.rank)) {
      erase_route(each);
      break;
    }
  }
  if (routes_for(route.prefix).empty()) {
    behind_ours_.erase(route.prefix);
    local_blocks_.erase(route.prefix);
    with_several_paths_.erase(route.prefix);
  }
  return is_clear;
}

void NetworkView::put_first(std::span<const OtherRoute> paths) {
  const OtherRoute& route = paths.front();
  const Routes peers = routes_at(route.prefix, route.table, route.metric);
  if (peers.empty()) return;
  const auto known =
      std::ranges::find_if(peers, [&](const OtherRoute& each) { return is_among(paths, each); });
  if (known != peers.end() && known->rank == peers.front().rank) return;
  const std::int64_t rank = peers.front().rank - 1;
  if (known != peers.end()) erase_route(OtherRoute{*known});
  for (OtherRoute path : paths) {
    path.rank = rank;
    index_route(path);
    routes_.insert(std::move(path));
  }
}

void NetworkView::erase_route(const OtherRoute& path) {
  const Routes peers = routes_at(path.prefix, path.table, path.metric);
  const auto paths = std::ranges::equal_range(peers, path.rank, {}, &OtherRoute::rank);
  routes_.erase(paths.begin(), paths.end());
}

bool NetworkView::set_skips_dead_routes(Family family, unsigned interface, bool skips) {
  return skips ? skipping_dead_routes_.emplace(family, interface).second
               : skipping_dead_routes_.erase({family, interface}) > 0;
}

void NetworkView::index_route(const OtherRoute& route) {
  if (is_behind_ours(route)) behind_ours_.insert(route.prefix);
  if (is_local_block(route)) local_blocks_.insert(route.prefix);
  // Each may cost a question at every link event, and another daemon's table may all be multipath.
  // So there is a bound, with room left for the rare metric that has several routes.
  constexpr std::size_t most_multipath = 1024;
  if (route.prefix.family() == Family::ipv6 && route.table != local_table) {
    const Routes peers = routes_at(route.prefix, route.table, route.metric);
    const bool has_rival =
        !peers.empty() && (peers.front().rank != route.rank || !is_one_route(peers));
    if (!peers.empty() && with_several_paths_.size() < (has_rival ? 2 : 1) * most_multipath)
      with_several_paths_.insert(route.prefix);
  }
  note_if_on_dead_link(route);
}

void NetworkView::note_if_on_dead_link(const OtherRoute& route) {
  if (route.forwards && route.nexthop == no_nexthop && !has_carrier(route.gateway.interface))
    on_dead_links_.insert(route.prefix);
}

void NetworkView::find_routes_on_dead_links() {
  on_dead_links_.clear();
  for (const OtherRoute& route : routes_) note_if_on_dead_link(route);
}

void NetworkView::remove_nexthop(NexthopId id) {
  std::set<NexthopId> gone{id};
  for (auto& [group, nexthop] : nexthops_) {
    if (std::erase(nexthop.members, id) > 0 && nexthop.members.empty()) gone.insert(group);
  }
  for (const NexthopId each : gone) nexthops_.erase(each);
  std::erase_if(routes_, [&](const OtherRoute& route) { return gone.contains(route.nexthop); });
}

void NetworkView::take_links_from(NetworkView other) {
  links_ = std::move(other.links_);
  addresses_ = std::move(other.addresses_);
  host_addresses_ = std::move(other.host_addresses_);
  find_routes_on_dead_links();
}

void NetworkView::take_routes_from(NetworkView other) {
  routes_ = std::move(other.routes_);
  nexthops_ = std::move(other.nexthops_);
  rules_ = std::move(other.rules_);
  next_expiry_ = other.next_expiry_;
  expiring_protocols_ = std::move(other.expiring_protocols_);
  behind_ours_ = std::move(other.behind_ours_);
  local_blocks_ = std::move(other.local_blocks_);
  with_several_paths_ = std::move(other.with_several_paths_);
  links_in_multipath_ = std::move(other.links_in_multipath_);
  skipping_dead_routes_ = std::move(other.skipping_dead_routes_);
  rp_filters_ = std::move(other.rp_filters_);
  forwarding_ = std::move(other.forwarding_);
  find_routes_on_dead_links();
}

void NetworkView::copy_routes_from(const NetworkView& other, const Prefix& prefix) {
  const Routes own = routes_for(prefix);
  routes_.erase(own.begin(), own.end());
  for (const OtherRoute& route : other.routes_for(prefix)) {
    index_route(route);
    routes_.insert(route);
  }
}

bool NetworkView::has_path(const OtherRoute& path) const {
  return is_among(routes_at(path.prefix, path.table, path.metric), path);
}

bool NetworkView::would_a_rule_move_packets(Family family) const {
  constexpr std::size_t rules_at_boot = 3;
  return family == Family::ipv4 && rules_.ipv4.size() <= rules_at_boot &&
         std::ranges::any_of(local_blocks_, [this](const Prefix& block) {
           return std::ranges::any_of(routes_for(block), is_local_block);
         });
}

bool NetworkView::has_discarding_nexthop() const {
  return std::ranges::any_of(nexthops_ | std::views::values, &OtherNexthop::discards);
}

bool NetworkView::forwards(const Prefix& prefix) const {
  for (const OtherRoute& route : routes_for(prefix)) {
    if (!is_main_or_own(route.table) || route.throws) continue;
    if (!route.forwards) return false;
    if (is_live(route)) return true;
  }
  return false;
}

bool NetworkView::answers_for(const Prefix& prefix) const {
  for (unsigned length = prefix.length(); length > 0; --length) {
    for (const OtherRoute& route : routes_for({prefix.address(), length})) {
      const bool counts = is_main_or_own(route.table) || route.table == local_table;
      if (counts && route.is_local && live_gateway(route)) return true;
    }
  }
  return false;
}

bool NetworkView::has_address(const Address& address) const {
  return !entries_for(address, addresses_).empty();
}

bool NetworkView::is_in_own_subnet(const Address& address) const {
  return std::ranges::any_of(addresses_, [&](const LinkAddress& own) {
    return own.subnet.contains(Prefix::host(address));
  });
}

bool NetworkView::can_send_from(const Address& address) const {
  const auto is_among = [&](const std::set<LinkAddress>& addresses) {
    return std::ranges::any_of(entries_for(address, addresses), [](const LinkAddress& each) {
      return each.fitness != LinkAddress::Fitness::tentative;
    });
  };
  return is_among(addresses_) || is_among(host_addresses_);
}

bool NetworkView::has_address_of(Family family, unsigned interface) const {
  const auto is_one = [&](const LinkAddress& address) {
    return address.interface == interface && address.local.family() == family;
  };
  return std::ranges::any_of(addresses_, is_one) || std::ranges::any_of(host_addresses_, is_one);
}

bool NetworkView::is_connected(const LinkAddress& address) const {
  return std::ranges::any_of(routes_for(address.subnet), [&](const OtherRoute& route) {
    const std::optional<Gateway> gateway = live_gateway(route);
    return route.forwards && gateway && gateway->address.is_unspecified();
  });
}

std::string NetworkView::name_of(unsigned interface) const {
  const auto link = links_.find(interface);
  return link == links_.end() ? "" : link->second.name;
}

std::vector<std::string> NetworkView::other_names_of(unsigned interface) const {
  const auto link = links_.find(interface);
  return link == links_.end() ? std::vector<std::string>{} : link->second.other_names;
}

unsigned NetworkView::index_of(const std::string& name) const {
  for (const auto& [index, link] : links_) {
    if (link.name == name || std::ranges::count(link.other_names, name) > 0) return index;
  }
  return 0;
}

bool NetworkView::is_up(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.up;
}

bool NetworkView::has_carrier(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.carrier;
}

bool NetworkView::is_dormant(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.is_dormant;
}

RpFilter NetworkView::rp_filter(unsigned interface) const {
  const auto setting_of = [this](unsigned link) {
    const auto found = rp_filters_.find(link);
    return found == rp_filters_.end() ? RpFilter::off : found->second;
  };
  return std::max(setting_of(interface), setting_of(all_links));
}

bool NetworkView::resolves_addresses(unsigned interface) const {
  const auto link = links_.find(interface);
  return link != links_.end() && link->second.resolves_addresses;
}

std::vector<unsigned> NetworkView::links_with_carrier() const {
  std::vector<unsigned> indexes;
  for (const auto& [index, link] : links_) {
    if (link.carrier) indexes.push_back(index);
  }
  return indexes;
}

bool NetworkView::has_route(const Prefix& prefix, std::uint32_t table, std::uint32_t metric) const {
  return !routes_at(prefix, table, metric).empty();
}

NetworkView::Routes NetworkView::routes_for(const Prefix& prefix) const {
  const auto first = routes_.lower_bound(lowest_at(prefix, 0, 0));
  const auto is_other = [&](const OtherRoute& route) { return route.prefix != prefix; };
  return {first, std::find_if(first, routes_.end(), is_other)};
}

NetworkView::Routes NetworkView::routes_at(const Prefix& prefix, std::uint32_t table,
                                           std::uint32_t metric) const {
  const auto first = routes_.lower_bound(lowest_at(prefix, table, metric));
  const auto is_other = [&](const OtherRoute& route) {
    return std::tie(route.prefix, route.table, route.metric) != std::tie(prefix, table, metric);
  };
  return {first, std::find_if(first, routes_.end(), is_other)};
}

std::optional<Gateway> NetworkView::live_gateway(const OtherRoute& route) const {
  if (route.is_dead) return {};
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
