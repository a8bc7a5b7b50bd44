#include "core/fib/resolver.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr std::size_t most_sought = 32;  // or a neighbor could fill its link with ARP requests

// As 0.0.0.0/1 and 2000::/3 are.
bool is_by_part_of_a_default(const NetworkView& view, const Address& address,
                             const Gateway& gateway) {
  constexpr unsigned longest = 3;
  const auto route = view.route_to(address, Defaults::ignored);
  return route && route->prefix.length() <= longest && route->gateway == gateway;
}

bool has_another_source_at(const auto& sources, const Address& address, Slot source) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    return other.first != source && other.second.sender.address == address;
  });
}

bool is_ipv4_over_ipv6(const Sender& sender, const Address& hop) {
  return sender.address.family() == Family::ipv6 && hop.family() == Family::ipv4 &&
         hop.is_routable();
}

bool may_stand_for(const Sender& sender, const Address& hop) {
  return sender.forwards && is_ipv4_over_ipv6(sender, hop);
}

}  // namespace

std::shared_ptr<const NextHopCosts> Resolver::add_source(Slot source, const Sender& sender) {
  // A further source of one session, for its further paths, shows nothing new.
  if (has_fallen(sender.address) && !has_another_source_at(sources_, sender.address, source))
    revive(sender.address);
  return (sources_[source] = {sender}).costs;
}

void Resolver::revive(const Address& address) {
  once_routed_.erase(address);
  fallen_.erase(address);
}

bool Resolver::move_source(Slot source, unsigned link) {
  Neighbor& neighbor = sources_.at(source);
  if (std::exchange(neighbor.sender.link, link) != link && neighbor.known_hops > 0) return true;
  // Its session may have revived its address for other sources.
  return std::ranges::any_of(known_, [&](const auto& entry) {
    return entry.first.address == neighbor.sender.address && !entry.second.gateway;
  });
}

void Resolver::remove_source(Slot source) {
  remember_routed_hops(source);
  sources_.erase(source);
  changed_costs_.erase(source);
  forget_hops(source);
  std::set<Address> still_fallen;
  std::map<Address, unsigned> still_answering;
  for (const auto& [hop, resolution] : known_) {
    still_fallen.insert(fallen_.extract(hop.address));
    still_answering.insert(answering_.extract(hop.address));
  }
  answering_ = std::move(still_answering);
  fallen_ = std::move(still_fallen);
}

// The subnet of the sender's own link comes and goes with its session, and so says nothing.
void Resolver::remember_routed_hops(Slot source) {
  constexpr std::size_t most = 4096;  // or a neighbor could fill the memory
  for (const auto& [hop, resolution] : known_) {
    if (hop.source == source && hop.address.is_routable() && !resolution.was_on_senders_link &&
        (resolution.is_specific || fallen_.contains(hop.address)) && once_routed_.size() < most &&
        !has_another_source_at(sources_, hop.address, source))
      once_routed_.insert(hop.address);
  }
}

std::set<Gateway> Resolver::sought_gateways() const {
  std::set<Gateway> gateways;
  for (const auto& [address, link] : answering_) gateways.insert({address, link});
  for (const auto& [hop, resolution] : known_) {
    if (!has_sought_any_ || gateways.size() >= most_sought) break;
    if (resolution.is_sought) gateways.insert({hop.address, sources_.at(hop.source).sender.link});
  }
  return gateways;
}

bool Resolver::note_arp_answer(const Gateway& gateway, bool answers) {
  if (answers) return answering_.emplace(gateway.address, gateway.interface).second;
  return answers_arp(gateway.address, gateway.interface) && answering_.erase(gateway.address) > 0;
}

bool Resolver::answers_arp(const Address& hop, unsigned link) const {
  const auto found = answering_.find(hop);
  return found != answering_.end() && found->second == link;
}

bool Resolver::set_rules(const std::vector<NeighborConfig>& neighbors) {
  const auto before = std::exchange(rules_, {});
  for (const NeighborConfig& neighbor : neighbors) {
    if (neighbor.import_filter && neighbor.import_filter->sets_next_hops())
      rules_.insert(neighbor.import_filter);
  }
  return rules_ != before;
}

Resolver Resolver::copy_for_trial() const {
  Resolver copy = *this;
  for (auto& [slot, source] : copy.sources_)
    source.costs = std::make_shared<NextHopCosts>(*source.costs);
  return copy;
}

bool Resolver::forget_surplus(Slot source, std::size_t routes) {
  constexpr std::size_t spare_hops = 4096;
  const auto found = sources_.find(source);
  if (found == sources_.end() || found->second.known_hops <= 2 * routes + spare_hops) return false;
  found->second.known_hops = 0;
  // The decision needs the costs meanwhile, so they go a round later.
  std::erase_if(*found->second.costs, [&](const auto& entry) {
    return !known_.contains({source, entry.first.address, entry.first.link_local});
  });
  forget_hops(source);
  return true;
}

void Resolver::forget_hops(Slot source) {
  std::erase_if(known_, [&](const auto& entry) { return entry.first.source == source; });
  ++revision_;
}

std::optional<Gateway> Resolver::gateway(const OfferedHop& hop) {
  if (!has_source(hop.source)) return {};
  const auto [entry, is_new] = known_.try_emplace(hop);
  if (is_new) {
    resolve(hop, entry->second);
    ++sources_.at(hop.source).known_hops;
  }
  return entry->second.is_usable ? entry->second.gateway : std::nullopt;
}

std::set<Gateway> Resolver::gateways_of_only(Slot source) const {
  std::set<Gateway> gateways;
  for (const auto& [hop, resolution] : known_) {
    if (hop.source == source && resolution.gateway) gateways.insert(*resolution.gateway);
  }
  for (const auto& [hop, resolution] : known_) {
    if (hop.source != source && resolution.gateway) gateways.erase(*resolution.gateway);
  }
  return gateways;
}

std::vector<Slot> Resolver::refresh() {
  std::vector<Slot> affected;
  std::set<Gateway> still_refused;
  for (auto& [hop, resolution] : known_) {
    const std::pair before{resolution.is_usable, resolution.discards};
    resolve(hop, resolution);
    if (resolution.gateway && !resolution.is_usable) still_refused.insert(*resolution.gateway);
    const bool is_listed = !affected.empty() && affected.back() == hop.source;
    if (std::pair{resolution.is_usable, resolution.discards} != before && !is_listed)
      affected.push_back(hop.source);
  }
  refused_ = std::move(still_refused);
  std::erase_if(answering_, [&](const auto& found) { return !view_.has_carrier(found.second); });
  return affected;
}

void Resolver::resolve(const OfferedHop& hop, Resolution& resolution) {
  const Sender& sender = sources_.at(hop.source).sender;
  auto& [gateway, is_specific, is_usable, discards, was_on_senders_link, is_sought] = resolution;
  ++revision_;
  // Losing the subnet of the sender's own link is no fall.
  if (gateway == Gateway{hop.address, sender.link} && stands_for_the_sender(hop))
    is_specific = false;
  gateway = view_.resolve(hop.address, hop.link_local, sender, Defaults::ignored);
  const bool is_by_default = gateway && is_by_part_of_a_default(view_, hop.address, *gateway);
  if (std::exchange(is_specific, gateway && !is_by_default) && !is_specific)
    fallen_.insert(hop.address);
  if (is_specific) {
    // A subnet's address goes a moment before its route.
    const bool is_in_subnet = gateway->address == hop.address &&
                              (was_on_senders_link || view_.is_in_own_subnet(hop.address));
    was_on_senders_link =
        gateway->interface == sender.link && (is_in_subnet || gateway->address == hop.link_local);
    if (once_routed_.erase(hop.address) > 0) fallen_.insert(hop.address);
    // Whatever it lost before, or might have lost in a handover, it is on the sender's link now.
    if (was_on_senders_link && may_stand_for(sender, hop.address)) fallen_.erase(hop.address);
  }
  // It is left with what it would have without any route.
  if (is_by_default && has_fallen(hop.address))
    gateway = view_.resolve_link_local(hop.address, hop.link_local, sender, 0);
  if (!gateway && !has_fallen(hop.address))
    gateway = view_.resolve(hop.address, hop.link_local, sender, Defaults::used);
  if (stands_for_the_sender(hop)) gateway = Gateway{sender.address, sender.link};
  is_sought = must_ask_for(hop);
  has_sought_any_ |= is_sought;
  if (is_found_by_arp(hop)) gateway = Gateway{hop.address, sender.link};
  is_usable = gateway && !refused_.contains(*gateway);
  discards = !gateway && view_.discards(hop.address);
  if (gateway) note_cost(hop, *gateway);
}

// By RFC 4271 §6.3, an adjacent eBGP neighbor's next hop is on its link. If the session runs over
// IPv6, the neighbor cannot tell that our end lacks its IPv4 subnet.
bool Resolver::stands_for_the_sender(const OfferedHop& hop) const {
  return sources_.at(hop.source).sender.forwards && is_stray(hop) && !has_fallen(hop.address);
}

// An internal neighbor may name any router of our AS, so it cannot stand in.
bool Resolver::must_ask_for(const OfferedHop& hop) const {
  const Sender& sender = sources_.at(hop.source).sender;
  return sender.is_internal && is_stray(hop) && view_.resolves_addresses(sender.link);
}

bool Resolver::is_found_by_arp(const OfferedHop& hop) const {
  return answers_arp(hop.address, sources_.at(hop.source).sender.link) && must_ask_for(hop);
}

bool Resolver::is_stray(const OfferedHop& hop) const {
  const Sender& sender = sources_.at(hop.source).sender;
  const Address& address = hop.address;
  if (!is_ipv4_over_ipv6(sender, address) || !view_.has_carrier(sender.link) ||
      !view_.is_unknown(address))
    return false;
  const auto way = view_.route_to(address, Defaults::used);
  return !(way && way->gateway.interface == sender.link) &&
         std::ranges::none_of(rules_,
                              [&](const auto& rules) { return rules->gives_next_hop(address); });
}

// A next hop on one of our links costs nothing, whatever the metric of the link's subnet. An
// adjacent router's loopback has a route of its own, and that has a cost.
void Resolver::note_cost(const OfferedHop& hop, const Gateway& gateway) {
  const bool needs_no_route =
      gateway.address == hop.link_local || stands_for_the_sender(hop) || is_found_by_arp(hop);
  const bool is_on_link = gateway.address == hop.address || needs_no_route;
  const auto route = needs_no_route ? std::nullopt : view_.route_to(hop.address, Defaults::used);
  const bool has_cost = route && (!is_on_link || (route->prefix == Prefix::host(hop.address) &&
                                                  !view_.is_in_own_subnet(hop.address)));
  const std::uint32_t metric = has_cost ? route->metric : 0;
  const NextHopCost cost =
      is_on_link ? NextHopCost{metric, gateway.address, gateway.interface} : NextHopCost{metric};
  NextHopCosts& costs = *sources_.at(hop.source).costs;
  NextHopCost& known = costs.try_emplace({hop.address, hop.link_local}, cost).first->second;
  if (std::exchange(known, cost) != cost) changed_costs_.insert(hop.source);
}

}  // namespace kestrel
