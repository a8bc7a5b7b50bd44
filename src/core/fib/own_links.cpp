#include "core/fib/own_links.hpp"

#include <algorithm>

namespace kestrel {
namespace {

std::vector<Prefix> outermost_of(const std::set<Prefix>& prefixes) {
  std::vector<Prefix> outermost;
  for (const Prefix& prefix : prefixes) {
    if (outermost.empty() || !outermost.back().contains(prefix)) outermost.push_back(prefix);
  }
  return outermost;
}

bool is_within(const std::vector<Prefix>& outermost, const Prefix& prefix) {
  const auto after = std::ranges::upper_bound(outermost, prefix);
  return after != outermost.begin() && std::prev(after)->contains(prefix);
}

// The neighbors that are sent our prefixes and do not deliver them, and the gateways to those.
std::set<Address> outward_gateways(const NetworkView& view, const OwnLinks::Neighbors& neighbors) {
  std::set<Address> gateways;
  for (const auto& [address, relationship] : neighbors.known) {
    if (relationship == Relationship::internal || relationship == Relationship::customer) continue;
    gateways.insert(address);
    if (const auto match = view.route_to(address, Defaults::used))
      gateways.insert(match->gateway.address);
  }
  return gateways;
}

// Beside those gateways, any on their links that may be another address of theirs.
class Exits {
 public:
  Exits(const NetworkView& view, std::set<Address> gateways) : gateways_{std::move(gateways)} {
    for (const Address& gateway : gateways_) {
      if (const auto match = view.route_to(gateway, Defaults::ignored))
        links_.emplace(match->gateway.interface, gateway.family());
    }
  }

  [[nodiscard]] bool may_include(const Gateway& gateway) const {
    const Address& address = gateway.address;
    return gateways_.contains(address) || std::ranges::any_of(all_families, [&](Family family) {
             return links_.contains({gateway.interface, family}) &&
                    (family != address.family() || !address.is_routable());
           });
  }

 private:
  std::set<Address> gateways_;
  std::set<std::pair<unsigned, Family>> links_;
};

// A range of all addresses says nothing of where its callers are.
std::set<Prefix> parts_behind_ours(const NetworkView& view, const std::vector<Prefix>& ranges) {
  std::set<Prefix> parts;
  for (const Prefix& range : ranges) {
    if (range.length() > 0) parts.merge(view.parts_behind_ours(range, max_neighbors));
  }
  return parts;
}

// Not one that has lost its own way: an interior protocol's route, or a link.
bool may_need_default(const NetworkView& view, const OwnLinks::Neighbors::One& neighbor) {
  return neighbor.relationship != Relationship::internal &&
         !view.is_in_own_subnet(neighbor.address);
}

// They never leave the host or its links, but Linux would follow a longer route of ours.
bool is_the_hosts(const Address& address) {
  return address.is_link_local() || address.is_loopback() || address.is_multicast();
}

bool may_be_a_block(const NetworkView& view, const OtherRoute& route) {
  constexpr PerFamily<unsigned> shortest{8, 16};  // as 0.0.0.0/1 and 2000::/3, others are defaults
  return route.prefix.length() >= shortest[route.prefix.family()] &&
         route.prefix != Prefix::host(route.prefix.address()) &&
         (route.is_local || route.forwards) &&
         (view.is_main_or_own(route.table) || route.table == local_table);
}

bool is_ahead_of_ours(const OtherRoute& route, const FibConfig& fib) {
  return route.table == fib.table && route.metric < fib.metric_for(route.prefix.family());
}

template <typename Item>
std::set<Item> difference_of(const auto& one, const auto& other) {
  std::set<Item> changed;
  std::ranges::set_symmetric_difference(one, other, std::inserter(changed, changed.end()));
  return changed;
}

}  // namespace

OwnLinks::OwnLinks(const NetworkView& view, const Neighbors& neighbors, const FibConfig& fib) {
  for (const LinkAddress& address : view.addresses()) {
    if (view.is_connected(address)) subnets_.insert(address.subnet);
  }
  std::set<Prefix> all = subnets_;
  const std::set<Address> outward = outward_gateways(view, neighbors);
  const Exits exits{view, outward};
  for (const Neighbors::One& one : neighbors.known) {
    const Address& neighbor = one.address;
    if (!neighbor.is_routable() || view.has_address(neighbor)) continue;
    const std::optional<NetworkView::Match> match = view.route_to(neighbor, Defaults::ignored);
    neighbors_[neighbor] = match ? Way{match->prefix.length(), match->gateway.address} : Way{};
    if (!match && may_need_default(view, one)) {
      const auto by_default = view.route_to(neighbor, Defaults::used);
      neighbors_[neighbor].needs_default = by_default && !exits.may_include(by_default->gateway);
    }
    if (match && match->gateway.address == neighbor) all.insert(match->prefix);
    const Prefix host = Prefix::host(neighbor);
    if (match && view.turn_of({match->prefix, match->table}, host) == NetworkView::Turn::later)
      behind_.insert(host);
  }
  for (const Prefix& part : parts_behind_ours(view, neighbors.ranges)) {
    behind_.insert(part);
    if (part != Prefix::host(part.address())) all.insert(part);
  }
  outermost_ = outermost_of(all);
  find_dead_routes(view, fib);
  find_inward_routes(view, outward, fib);
}

void OwnLinks::find_inward_routes(const NetworkView& view, std::set<Address> outward,
                                  const FibConfig& fib) {
  // More are another daemon's Internet table, which leads outward and is too large to scan.
  constexpr std::size_t most_routes = 50'000;
  if (view.routes().size() > most_routes) return;
  for (const Family family : all_families) {
    if (const auto gateway = view.default_gateway(family)) outward.insert(gateway->address);
  }
  const Exits exits{view, std::move(outward)};
  std::set<Prefix> inward;
  std::set<Prefix> leading_out;
  for (const OtherRoute& route : view.routes()) {
    if (!may_be_a_block(view, route)) continue;
    const std::optional<Gateway> gateway = view.live_gateway(route);
    if (!gateway) continue;
    // Any route of ours, even a default, comes before a later table.
    if (!view.parts_in_turn(route, NetworkView::Turn::later).empty()) continue;
    const bool has_gateway = !gateway->address.is_unspecified();
    if (route.is_local || (has_gateway && !exits.may_include(*gateway))) {
      inward.insert(route.prefix);
      Lead& lead = leads_.emplace(route.prefix, Lead::inward).first->second;
      if (is_ahead_of_ours(route, fib) && !shadowing_.contains(route.prefix))
        lead = Lead::inward_first;
    } else if (has_gateway || !subnets_.contains(route.prefix)) {
      leading_out.insert(route.prefix);
    }
  }
  inward_ = outermost_of(inward);
  for (const Prefix& prefix : leading_out) {
    if (is_within(inward_, prefix)) leads_[prefix] = Lead::outward;
  }
}

void OwnLinks::find_dead_routes(const NetworkView& view, const FibConfig& fib) {
  std::set<Prefix> hiding;
  for (const OtherRoute& route : view.dead_routes_in_use()) {
    const Prefix& prefix = route.prefix;
    if (is_ahead_of_ours(route, fib)) {
      const bool can_halve =
          prefix.length() < address_bits(prefix.family()) && !view.suppresses_only_whole(prefix);
      shadowing_.emplace(prefix, can_halve ? Overlap::shadowed : Overlap::hidden);
    } else {
      for (const Prefix& part : view.parts_in_turn(route, NetworkView::Turn::earlier))
        hiding.insert(part);
    }
  }
  hiding_ = outermost_of(hiding);
}

bool OwnLinks::contain(const Prefix& prefix) const { return is_within(outermost_, prefix); }

bool OwnLinks::lead_inward(const Prefix& prefix) const {
  return prefix.length() > 0 && is_within(inward_, {prefix.address(), prefix.length() - 1});
}

OwnLinks::Lead OwnLinks::lead_of(const Prefix& prefix) const {
  const auto found = leads_.find(prefix);
  return found == leads_.end() ? Lead::none : found->second;
}

bool OwnLinks::concern(const Prefix& prefix) const {
  const auto neighbor = neighbors_.lower_bound(prefix.address());
  return (neighbor != neighbors_.end() && prefix.contains(Prefix::host(neighbor->first))) ||
         contain(prefix) || is_within(inward_, prefix) || is_the_hosts(prefix.address()) ||
         shadowing_.contains(prefix) || is_within(hiding_, prefix);
}

OwnLinks::Overlap OwnLinks::overlap(const Prefix& prefix,
                                    const std::optional<Address>& next_hop) const {
  if (is_the_hosts(prefix.address())) return next_hop ? Overlap::hijack : Overlap::covered;
  if (next_hop ? subnets_.contains(prefix) : contain(prefix)) return Overlap::covered;
  const Overlap with_neighbors = overlap_with_neighbors(prefix, next_hop);
  if (with_neighbors != Overlap::none || !next_hop || next_hop->is_unspecified())
    return with_neighbors;
  if (is_within(hiding_, prefix)) return Overlap::hidden;
  const auto shadow = shadowing_.find(prefix);
  return shadow == shadowing_.end() ? Overlap::none : shadow->second;
}

OwnLinks::Overlap OwnLinks::overlap_with_neighbors(const Prefix& prefix,
                                                   const std::optional<Address>& next_hop) const {
  Overlap found = Overlap::none;
  for (auto entry = neighbors_.lower_bound(prefix.address());
       entry != neighbors_.end() && prefix.contains(Prefix::host(entry->first)); ++entry) {
    const auto& [neighbor, way] = *entry;
    if (prefix.length() < way.length) continue;
    if (next_hop && next_hop->is_unspecified()) return Overlap::hijack;
    if (!next_hop && (way.needs_default || prefix == Prefix::host(neighbor)))
      return Overlap::covered;
    // The host has no way of its own, so the session may well depend on a learned one.
    if (way.length == 0) continue;
    if (!next_hop || prefix == Prefix::host(*next_hop)) return Overlap::covered;
    if (way.gateway == neighbor) return Overlap::hijack;
    if (*next_hop == neighbor || *next_hop == way.gateway) continue;
    if (prefix.length() > way.length) return Overlap::hijack;
    found = Overlap::covered;
  }
  return found;
}

bool OwnLinks::differ_in_extent(const OwnLinks& before) const {
  return leads_ != before.leads_ ||
         std::ranges::any_of(
             difference_of<Prefix>(outermost_, before.outermost_),
             [](const Prefix& prefix) { return prefix != Prefix::host(prefix.address()); });
}

std::set<Prefix> OwnLinks::changes_since(const OwnLinks& before) const {
  std::set<Prefix> changed = difference_of<Prefix>(subnets_, before.subnets_);
  changed.merge(rewrites_since(before));
  for (const auto& [neighbor, way] :
       difference_of<std::pair<Address, Way>>(neighbors_, before.neighbors_)) {
    for (unsigned length = way.length; length <= address_bits(neighbor.family()); ++length)
      changed.emplace(neighbor, length);
  }
  return changed;
}

std::set<Prefix> OwnLinks::rewrites_since(const OwnLinks& before) const {
  std::set<Prefix> changed;
  for (const auto& entry : difference_of<std::pair<Prefix, Overlap>>(shadowing_, before.shadowing_))
    changed.insert(entry.first);
  return changed;
}

}  // namespace kestrel
