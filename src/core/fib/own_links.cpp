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

template <typename Item>
std::set<Item> difference_of(const auto& one, const auto& other) {
  std::set<Item> changed;
  std::ranges::set_symmetric_difference(one, other, std::inserter(changed, changed.end()));
  return changed;
}

}  // namespace

OwnLinks::OwnLinks(const NetworkView& view, const std::vector<Address>& neighbors,
                   const std::vector<Prefix>& ranges, const FibConfig& fib) {
  for (const LinkAddress& address : view.addresses()) {
    if (view.is_connected(address)) subnets_.insert(address.subnet);
  }
  std::set<Prefix> all = subnets_;
  for (const Address& neighbor : neighbors) {
    if (!neighbor.is_routable() || view.has_address(neighbor)) continue;
    const std::optional<NetworkView::Match> match = view.route_to(neighbor, Defaults::ignored);
    neighbors_[neighbor] = match ? Way{match->prefix.length(), match->gateway.address} : Way{};
    if (match && match->gateway.address == neighbor) all.insert(match->prefix);
    const Prefix host = Prefix::host(neighbor);
    if (match && view.turn_of({match->prefix, match->table}, host) == NetworkView::Turn::later)
      behind_.insert(host);
  }
  // A range of all addresses says nothing of where its callers are.
  for (const Prefix& range : ranges) {
    if (range.length() > 0) behind_.merge(view.parts_behind_ours(range, max_neighbors));
  }
  outermost_ = outermost_of(all);
  find_dead_routes(view, fib);
}

void OwnLinks::find_dead_routes(const NetworkView& view, const FibConfig& fib) {
  std::set<Prefix> hiding;
  for (const OtherRoute& route : view.dead_routes_in_use()) {
    const Prefix& prefix = route.prefix;
    if (route.table == fib.table && route.metric < fib.metric_for(prefix.family())) {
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

bool OwnLinks::concern(const Prefix& prefix) const {
  const auto neighbor = neighbors_.lower_bound(prefix.address());
  return (neighbor != neighbors_.end() && prefix.contains(Prefix::host(neighbor->first))) ||
         contain(prefix) || prefix.address().is_link_local() || shadowing_.contains(prefix) ||
         is_within(hiding_, prefix);
}

OwnLinks::Overlap OwnLinks::overlap(const Prefix& prefix,
                                    const std::optional<Address>& next_hop) const {
  // Every link has these addresses, and sessions and gateways use them.
  if (prefix.address().is_link_local()) return next_hop ? Overlap::hijack : Overlap::covered;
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
  return std::ranges::any_of(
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
