#include "core/fib/own_links.hpp"

#include <algorithm>
#include <utility>

#include "core/fib/exits.hpp"
#include "core/fib/prefix_extents.hpp"

namespace kestrel {
namespace {

// A range of all addresses says nothing of where its callers are.
std::set<Prefix> parts_behind_ours(const NetworkView& view, const std::vector<Prefix>& ranges) {
  std::set<Prefix> parts;
  for (const Prefix& range : ranges) {
    if (range.length() > 0) parts.merge(view.parts_behind_ours(range, max_neighbors));
  }
  return parts;
}

// They never leave the host or its links, but Linux would follow a longer route of ours.
bool is_the_hosts(const Address& address) {
  return address.is_link_local() || address.is_loopback() || address.is_multicast();
}

bool may_be_a_block(const NetworkView& view, const OtherRoute& route) {
  return !is_like_a_default(route.prefix) && route.prefix != Prefix::host(route.prefix.address()) &&
         (route.is_local || route.forwards) &&
         (view.is_main_or_own(route.table) || route.table == local_table);
}

bool is_ahead_of_ours(const OtherRoute& route, const FibConfig& fib) {
  return route.table == fib.table && route.metric < fib.metric_for(route.prefix.family());
}

Exemption copy_for(const NetworkView& view, const Address& neighbor,
                   const NetworkView::Match& way) {
  Exemption copy = view.copy_of(way);
  if (copy.gateway.address == neighbor) copy.gateway.address = {};
  return copy;
}

template <typename Item>
std::set<Item> difference_of(const auto& one, const auto& other) {
  std::set<Item> changed;
  std::ranges::set_symmetric_difference(one, other, std::inserter(changed, changed.end()));
  return changed;
}

}  // namespace

void OwnLinks::Neighbors::set_known(const std::vector<NeighborConfig>& neighbors) {
  known.clear();
  for (const NeighborConfig& neighbor : neighbors) {
    const SessionConfig& session = neighbor.session;
    known.push_back({session.address, session.relationship, session.interface});
  }
}

void OwnLinks::Neighbors::note_ways(const NetworkView& view) {
  std::map<Address, UsualWay> before = std::exchange(usual_ways, {});
  for (const One& neighbor : known) {
    if (!is_outward(neighbor.relationship)) continue;
    usual_ways.insert(before.extract(neighbor.address));
    note_way(view, neighbor.address);
  }
}

void OwnLinks::Neighbors::note_way(const NetworkView& view, const Address& address) {
  const auto way = view.route_to(address, Defaults::used);
  UsualWay& usual = usual_ways[address];
  if (!way || way->prefix.length() < usual.length) return;
  usual = {way->prefix.length(), way->gateway,
           established.contains(address) || (usual.had_session && usual.gateway == way->gateway)};
}

OwnLinks::OwnLinks(const NetworkView& view, const Neighbors& neighbors, const FibConfig& fib) {
  for (const LinkAddress& address : view.addresses()) {
    if (view.is_connected(address)) subnets_.insert(address.subnet);
  }
  std::set<Prefix> all = subnets_;
  Exits exits{view, neighbors};
  for (const Neighbors::One& neighbor : neighbors.known) {
    const std::optional<NetworkView::Match> link = add_neighbor(view, neighbor, exits);
    if (!link) continue;
    all.insert(link->prefix);
    if (fib.discard_unused == true && !subnets_.contains(link->prefix)) {
      distant_.try_emplace(Prefix::host(neighbor.address), link->prefix.length(),
                           copy_for(view, neighbor.address, *link));
    }
  }
  // If the whole own prefix threw, all packets for its unused space could reach a later default.
  for (const Prefix& prefix : view.prefixes_behind_ours())
    distant_.emplace(prefix, DistantWay{.length = view.longest_cover_in_own_table(prefix)});
  for (const Prefix& part : parts_behind_ours(view, neighbors.ranges)) {
    exemptions_[part] = {};
    if (part != Prefix::host(part.address())) all.insert(part);
  }
  outermost_ = outermost_of(fib.discard_unused == true ? subnets_ : all);
  find_dead_routes(view, fib);
  exits.add_defaults();
  find_inward_routes(view, exits, fib);
}

std::optional<NetworkView::Match> OwnLinks::add_neighbor(const NetworkView& view,
                                                         const Neighbors::One& neighbor,
                                                         const Exits& exits) {
  const Address& address = neighbor.address;
  if (!address.is_routable() || view.has_address(address)) return {};
  neighbors_[address] = {};
  std::optional<NetworkView::Match> way = view.route_to(address, Defaults::ignored);
  if (!way) way = view.route_to(address, Defaults::used);
  if (!way || has_lost_its_link(view, address, way->prefix)) return {};
  const Prefix host = Prefix::host(address);
  const unsigned length = way->prefix.length();
  if (length > 0 && view.turn_of({way->prefix, way->table}, host) == NetworkView::Turn::later)
    exemptions_[host] = {};
  const Exemption copy = copy_for(view, address, *way);
  const bool leads_out = exits.may_include(copy.gateway);
  const bool is_near = is_adjacent(view, address, *way);
  // A provider would only send its packets back.
  const bool may_be_outside =
      is_outward(neighbor.relationship) ||
      (length > 0 && has_trait(neighbor.relationship, trait::only_observes));
  if (!is_near && leads_out && is_like_a_default(way->prefix) && !may_be_outside) return {};
  neighbors_[address] = {length, way->gateway.address, is_near, copy.has_options()};
  if (!is_near) distant_[host] = {length, copy, length > 0};
  const bool is_link = is_near || (way->gateway.address == address && length > 0 && !leads_out);
  return is_link ? way : std::nullopt;
}

void OwnLinks::find_inward_routes(const NetworkView& view, const Exits& exits,
                                  const FibConfig& fib) {
  // More are another daemon's Internet table, which leads outward and is too large to scan.
  constexpr std::size_t most_routes = 50'000;
  if (view.routes().size() > most_routes) return;
  std::set<Prefix> inward;
  std::set<Prefix> leading_out;
  for (const OtherRoute& route : view.routes()) {
    if (!may_be_a_block(view, route)) continue;
    const std::optional<Gateway> gateway = view.live_gateway(route);
    if (!gateway) continue;
    // Any route of ours, even a default, comes before a later table.
    if (!view.parts_in_turn(route, NetworkView::Turn::later).empty()) continue;
    const bool is_subnet = gateway->address.is_unspecified() && subnets_.contains(route.prefix);
    if (route.is_local || (!is_subnet && !exits.may_include(*gateway))) {
      inward.insert(route.prefix);
      Lead& lead = leads_.emplace(route.prefix, Lead::inward).first->second;
      if (is_ahead_of_ours(route, fib) && !shadowing_.contains(route.prefix))
        lead = Lead::inward_first;
    } else if (!is_subnet) {
      leading_out.insert(route.prefix);
    }
  }
  inward_ = outermost_of(inward);
  outward_ = outermost_of(leading_out);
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

bool OwnLinks::may_lead_out(const Prefix& prefix) const {
  return prefix.length() > 0 && is_within(outward_, {prefix.address(), prefix.length() - 1});
}

OwnLinks::Lead OwnLinks::lead_of(const Prefix& prefix) const {
  const auto found = leads_.find(prefix);
  return found == leads_.end() ? Lead::none : found->second;
}

bool OwnLinks::concern(const Prefix& prefix) const {
  const auto neighbor = neighbors_.lower_bound(prefix.address());
  const auto distant = distant_.lower_bound(prefix);
  return (distant != distant_.end() && prefix.contains(distant->first)) ||
         (neighbor != neighbors_.end() && prefix.contains(Prefix::host(neighbor->first))) ||
         contain(prefix) || is_within(inward_, prefix) || is_the_hosts(prefix.address()) ||
         shadowing_.contains(prefix) || is_within(hiding_, prefix);
}

OwnLinks::Overlap OwnLinks::overlap(const Prefix& prefix,
                                    const std::optional<Address>& next_hop) const {
  if (is_the_hosts(prefix.address())) return next_hop ? Overlap::reserved : Overlap::covered;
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
    const bool is_exact = prefix == Prefix::host(neighbor);
    // No exemption could be longer, and the host's route serves at least as well.
    const bool is_no_better = !next_hop || (way.has_options && next_hop == way.gateway);
    if (is_exact && is_no_better) return Overlap::covered;
    // Without a way of the host's, the session may well depend on a learned one.
    if (!next_hop || way.length == 0) continue;
    if (prefix == Prefix::host(*next_hop)) return Overlap::covered;
    if (way.is_adjacent) return Overlap::hijack;
    if (*next_hop == neighbor || *next_hop == way.gateway) continue;
    if (prefix.length() == way.length) {
      found = Overlap::covered;
    } else if (is_exact) {
      return Overlap::hijack;  // no exemption could be longer
    }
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
  for (const auto& [target, way] : distant_) {
    const auto old = before.distant_.find(target);
    if (old != before.distant_.end() && old->second.length == way.length) continue;
    for (unsigned length = way.length; length <= target.length(); ++length)
      changed.emplace(target.address(), length);
  }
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
