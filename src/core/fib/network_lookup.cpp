// The part of NetworkView that picks routes as Linux does: by the rules, then the longest prefix,
// then the metric, then the order of arrival.

#include <algorithm>

#include "core/fib/network_view.hpp"
#include "core/fib/prefix_extents.hpp"

namespace kestrel {
namespace {

// Each is looked at whenever the host changes.
constexpr std::size_t most_single_throws = 256;

}  // namespace

bool NetworkView::heeds(const RoutingRule& rule) const {
  if (!rule.is_selective) return true;
  if (rule.action != RoutingRule::Action::look_up || rule.target == 0) return false;
  if (rule.target == callers_table_for(own_table_)) return false;
  if (rule.target == own_table_) return own_table_ != main_table;
  return std::ranges::any_of(rules_[rule.to.family()], [&](const RoutingRule& other) {
    return other.action == RoutingRule::Action::look_up && other.target == own_table_ &&
           other.priority <= rule.priority;
  });
}

void NetworkView::add_rule(const RoutingRule& rule) {
  if (heeds(rule)) rules_[rule.to.family()].push_back(rule);
}

std::set<std::uint32_t> NetworkView::tables() const {
  std::set<std::uint32_t> tables{main_table, local_table, own_table_};
  for (const Family family : all_families) {
    for (const RoutingRule& rule : rules_[family]) {
      if (rule.action == RoutingRule::Action::look_up) tables.insert(rule.target);
    }
  }
  return tables;
}

bool NetworkView::reads_table(std::uint32_t table) const {
  const auto names_it = [&](const RoutingRule& rule) {
    return rule.action == RoutingRule::Action::look_up && rule.target == table;
  };
  return is_main_or_own(table) || table == local_table ||
         std::ranges::any_of(rules_.ipv4, names_it) || std::ranges::any_of(rules_.ipv6, names_it);
}

bool NetworkView::is_named_by_rule(Family family, std::uint32_t table) const {
  return std::ranges::any_of(rules_[family], [&](const RoutingRule& rule) {
    return rule.action == RoutingRule::Action::look_up && rule.target == table &&
           !rule.is_selective;
  });
}

// Those that Linux would come to, without the jumps. The local table is part of every lookup.
std::vector<RoutingRule> NetworkView::rules_for(const Prefix& prefix) const {
  if (rules_[prefix.family()].empty()) return {{.to = Prefix::default_route(prefix.family())}};
  std::vector<RoutingRule> found;
  std::uint32_t resume_at = 0;
  for (const RoutingRule& rule : rules_[prefix.family()]) {
    if (rule.priority < resume_at || rule.to.contains(prefix) == rule.is_inverted) continue;
    if (rule.is_selective && rule.target != own_table_) continue;
    if (rule.action == RoutingRule::Action::jump) {
      resume_at = rule.target;
    } else if (rule.action == RoutingRule::Action::refuse || rule.target != local_table) {
      found.push_back(rule);
    }
  }
  return found;
}

// In IPv6, a blackhole object beats the other routes of its metric.
const OtherRoute* NetworkView::dead_end_at(const OtherRoute& route) const {
  if (route.prefix.family() == Family::ipv6) {
    for (const OtherRoute& peer : routes_at(route.prefix, route.table, route.metric)) {
      if (peer.discards && peer.nexthop != no_nexthop) return &peer;
    }
  }
  return route.forwards ? nullptr : &route;
}

// The route for exactly this prefix that ends a search of the table, if one does. Where Linux would
// use a route without carrier, a working one is taken first: packets that we send by it do arrive.
const OtherRoute* NetworkView::pick(const Prefix& prefix, std::uint32_t table,
                                    unsigned preferred_link) const {
  const Routes routes = routes_for(prefix);
  if (routes.empty()) return nullptr;
  const auto local = std::ranges::find(routes, local_table, &OtherRoute::table);
  if (local != routes.end()) return &*local;
  // No rule for all packets need name our own table, as when it is a VRF's.
  const bool joins_ours = table == main_table && !is_named_by_rule(prefix.family(), own_table_);
  const auto counts = [&](const OtherRoute& route) {
    return !route.is_dead &&
           (route.table == table || (joins_ours && route.table == own_table_ && !route.throws));
  };
  const OtherRoute* live = nullptr;
  const OtherRoute* unusable = nullptr;
  for (const OtherRoute& route : routes | std::views::filter(counts)) {
    if (const OtherRoute* end = dead_end_at(route)) {
      if (unusable == nullptr) unusable = end;
      break;
    }
    if (const std::optional<Gateway> gateway = live_gateway(route)) {
      if (preferred_link == 0 || gateway->interface == preferred_link) return &route;
      if (live == nullptr) live = &route;
    } else if (unusable == nullptr && is_dead_but_used(route)) {
      unusable = &route;
    }
  }
  return live != nullptr ? live : unusable;
}

const OtherRoute* NetworkView::look_up(const Prefix& target, Defaults defaults,
                                       unsigned preferred_link) const {
  const unsigned shortest = defaults == Defaults::used ? 0 : 1;
  for (const RoutingRule& rule : rules_for(target)) {
    if (rule.is_selective) continue;
    if (rule.action == RoutingRule::Action::refuse) {
      if (rule.to.length() >= shortest) return nullptr;
      continue;
    }
    const OtherRoute* route = nullptr;
    for (unsigned length = target.length() + 1; route == nullptr && length-- > shortest;) {
      route = pick({target.address(), length}, rule.target, preferred_link);
    }
    if (route == nullptr || route->throws) continue;
    const bool can_be_suppressed = route->forwards || route->is_local;
    if (!can_be_suppressed || route->prefix.length() >= rule.shortest) return route;
  }
  return nullptr;
}

std::optional<NetworkView::Match> NetworkView::route_to(const Address& address, Defaults defaults,
                                                        unsigned preferred_link) const {
  if (has_address(address)) return {};
  std::optional<Match> way = route_over(Prefix::host(address), defaults, preferred_link);
  if (way && way->gateway.address.is_unspecified()) way->gateway.address = address;
  return way;
}

std::optional<NetworkView::Match> NetworkView::route_over(const Prefix& target, Defaults defaults,
                                                          unsigned preferred_link) const {
  const bool begins_at_zero =
      target.address().is_unspecified() && target != Prefix::host(target.address());
  if (!target.address().is_routable() && !begins_at_zero) return {};
  const OtherRoute* route = look_up(target, defaults, preferred_link);
  if (route == nullptr || !route->forwards || route->table == local_table) return {};
  std::optional<Gateway> gateway = live_gateway(*route);
  if (!gateway) return {};
  return Match{route->prefix, std::move(*gateway), route->metric,
               route->table,  route->source,       route->path_metrics};
}

Exemption NetworkView::copy_of(const Match& way) const {
  return {way.gateway, can_send_from(way.source) ? std::optional{way.source} : std::nullopt,
          way.path_metrics};
}

std::optional<std::uint32_t> NetworkView::priority_ahead_of_ours(Family family) const {
  const auto first = std::ranges::find_if(rules_[family], [this](const RoutingRule& rule) {
    return rule.action == RoutingRule::Action::look_up && rule.target == own_table_;
  });
  if (first == rules_[family].end() || first->priority == 0) return {};
  return first->priority - 1;
}

std::optional<Gateway> NetworkView::default_gateway(Family family) const {
  const OtherRoute* route = pick(Prefix::default_route(family), main_table, 0);
  return route != nullptr && route->forwards ? live_gateway(*route) : std::nullopt;
}

std::optional<Gateway> NetworkView::resolve(const Address& next_hop,
                                            const std::optional<Address>& link_local,
                                            const Sender& sender, Defaults defaults) const {
  const auto match = route_to(next_hop, defaults, sender.is_tied_to_link ? sender.link : 0);
  std::optional<Gateway> routed = match.transform([](const Match& way) { return way.gateway; });
  // A wide route over another device, as a VPN's, does not say that the address is there.
  if (routed && routed->address == next_hop &&
      (routed->interface == sender.link || match->prefix == Prefix::host(next_hop) ||
       is_in_own_subnet(next_hop)))
    return routed;
  return resolve_link_local(next_hop, link_local, sender, routed ? routed->interface : 0)
      .or_else([&] { return routed; });
}

std::optional<Gateway> NetworkView::resolve_link_local(const Address& next_hop,
                                                       const std::optional<Address>& link_local,
                                                       const Sender& sender,
                                                       unsigned routed_link) const {
  const std::optional<Address> on_link = next_hop.is_link_local() ? next_hop : link_local;
  if (!on_link || !on_link->is_link_local() || !has_carrier(sender.link)) return {};
  // By RFC 2545 §3 it is on the sender's link. But BIRD passes on another router's next hop whole,
  // so beside a global address it counts only if that is likely to be the sender's own.
  const bool is_senders = !next_hop.is_routable() || next_hop == sender.address ||
                          on_link == sender.address ||
                          (!sender.is_internal && routed_link != sender.link);
  return is_senders ? std::optional{Gateway{*on_link, sender.link}} : std::nullopt;
}

bool NetworkView::discards(const Address& address) const {
  const OtherRoute* route = look_up(Prefix::host(address), Defaults::ignored, 0);
  return route != nullptr && route->discards && route->prefix == Prefix::host(address) &&
         !has_address(address);
}

bool NetworkView::is_unknown(const Address& address) const {
  const OtherRoute* route = look_up(Prefix::host(address), Defaults::ignored, 0);
  return (route == nullptr || is_like_a_default(route->prefix)) && !is_in_own_subnet(address);
}

bool NetworkView::is_dead_but_used(const OtherRoute& route) const {
  const Family family = route.prefix.family();
  const unsigned link = route.gateway.interface;
  // IPv6 copies the setting for all links to each.
  const bool is_skipped =
      skipping_dead_routes_.contains({family, link}) ||
      (family == Family::ipv4 && skipping_dead_routes_.contains({family, all_links}));
  return route.forwards && route.nexthop == no_nexthop && !route.is_dead && !has_carrier(link) &&
         !is_skipped;
}

std::vector<OtherRoute> NetworkView::dead_routes_in_use() const {
  std::vector<OtherRoute> found;
  for (const Prefix& prefix : on_dead_links_) {
    const OtherRoute* first = nullptr;  // of the table at hand
    for (const OtherRoute& route : routes_for(prefix)) {
      const bool is_dead = is_dead_but_used(route);
      if (!is_dead && route.forwards && !is_live(route)) continue;
      if (first == nullptr || first->table != route.table) {
        first = &route;
        if (is_dead) found.push_back(route);
      }
    }
  }
  return found;
}

bool NetworkView::suppresses_only_whole(const Prefix& prefix) const {
  return std::ranges::any_of(
      rules_for(Prefix::host(prefix.address())), [&](const RoutingRule& rule) {
        return rule.target == own_table_ && rule.shortest == prefix.length() + 1;
      });
}

NetworkView::Turn NetworkView::turn_of(const OtherRoute& route, const Prefix& part) const {
  if (route.table == own_table_) return Turn::unrelated;
  bool has_met_ours = false;
  bool has_met_it = false;
  for (const RoutingRule& rule : rules_for(part)) {
    if (rule.action == RoutingRule::Action::refuse) break;
    has_met_ours |= rule.target == own_table_;
    if (has_met_ours && has_met_it) return Turn::earlier;
    has_met_it |= rule.target == route.table && route.prefix.length() >= rule.shortest;
    if (has_met_ours && has_met_it) return Turn::later;
  }
  return Turn::unrelated;
}

std::vector<Prefix> NetworkView::parts_in_turn(const OtherRoute& route, Turn turn) const {
  if (turn_of(route, route.prefix) == turn) return {route.prefix};
  std::vector<Prefix> parts;
  for (const RoutingRule& rule : rules_[route.prefix.family()]) {
    if (route.prefix.contains(rule.to) && turn_of(route, rule.to) == turn) parts.push_back(rule.to);
  }
  return parts;
}

bool NetworkView::is_behind_ours(const OtherRoute& route) const {
  const auto selects_it = [&](const RoutingRule& rule) {
    return rule.is_selective && rule.target == route.table && !is_main_or_own(route.table) &&
           route.prefix.length() >= rule.shortest &&
           (rule.to.contains(route.prefix) || route.prefix.contains(rule.to));
  };
  return (route.forwards || route.is_local) &&
         (!parts_in_turn(route, Turn::later).empty() ||
          std::ranges::any_of(rules_[route.prefix.family()], selects_it));
}

std::vector<Prefix> NetworkView::prefixes_behind_ours() const {
  std::vector<Prefix> found;
  if (behind_ours_.size() > most_single_throws) return found;
  for (const Prefix& prefix : behind_ours_) {
    if (prefix.length() > 0 && has_route_behind_ours(prefix)) found.push_back(prefix);
  }
  return found;
}

unsigned NetworkView::longest_cover_in_own_table(const Prefix& prefix) const {
  unsigned length = prefix.length();
  while (length > 0 && std::ranges::count(routes_for({prefix.address(), length}), own_table_,
                                          &OtherRoute::table) == 0)
    --length;
  return length;
}

std::set<Prefix> NetworkView::parts_behind_ours(const Prefix& prefix, std::size_t most) const {
  std::set<Prefix> parts;
  const auto add_parts_of = [&](const Prefix& routed, const Prefix& within) {
    for (const OtherRoute& route : routes_for(routed)) {
      if (!is_live(route)) continue;
      for (const Prefix& part : parts_in_turn(route, Turn::later)) {
        if (within.contains(part)) parts.insert(part);
      }
      if (turn_of(route, within) == Turn::later) parts.insert(within);
    }
  };
  for (unsigned length = 1; length < prefix.length(); ++length)
    add_parts_of({prefix.address(), length}, prefix);
  for (auto inner = behind_ours_.lower_bound(prefix);
       inner != behind_ours_.end() && prefix.contains(*inner) && parts.size() < most; ++inner) {
    if (inner->length() > 0) add_parts_of(*inner, *inner);
  }
  return parts;
}

bool NetworkView::has_route_behind_ours(const Prefix& prefix) const {
  const auto is_behind = [this](const OtherRoute& route) { return is_behind_ours(route); };
  if (prefix.length() > 0 && behind_ours_.size() <= most_single_throws)
    return behind_ours_.contains(prefix) && std::ranges::any_of(routes_for(prefix), is_behind);
  for (auto inner = behind_ours_.lower_bound(prefix);
       inner != behind_ours_.end() && prefix.contains(*inner); ++inner) {
    if (std::ranges::any_of(routes_for(*inner), is_behind)) return true;
  }
  return false;
}

}  // namespace kestrel
