#include "sim/model/reference.hpp"

#include <fmt/format.h>

#include "core/wire/message.hpp"
#include "core/wire/update_encoder.hpp"

namespace kestrel::sim {
namespace {

using enum Relationship;

LargeCommunity tag_of(Asn asn) { return {std::to_underlying(asn), 1, 1}; }
LargeCommunity discard_tag_of(Asn asn) { return {std::to_underlying(asn), 1, 666}; }

void add(Attributes& route, Community community) {
  if (!route.has(community)) route.communities.push_back(community);
}

bool is_internal(const Route& route) {
  return route.from != nullptr && route.from->relationship == internal;
}

bool is_customers(const Route& route, Asn own) {
  if (is_internal(route)) {
    return std::ranges::count(route.attributes.large_communities, tag_of(own)) > 0;
  }
  return route.from != nullptr &&
         (route.from->relationship == customer ||
          (route.from->relationship == sibling && !route.attributes.only_to_customer));
}

bool is_vetted(const Attributes& route, Asn own) {
  return route.large_communities == std::vector{tag_of(own), discard_tag_of(own)};
}

bool asks_to_discard(Side side, const Attributes& route) {
  if (!route.has(Community::blackhole)) return false;
  const NeighborPlan& from = side.neighbor;
  if (from.relationship != internal) return from.relationship == customer && from.blackhole;
  return is_vetted(route, side.router.self.asn) || (route.path.empty() && side.router.blackholes());
}

bool is_allowed(Side side, const Prefix& prefix, const Attributes& route) {
  const auto covers = [&](const Prefix& entry) { return entry.contains(prefix); };
  const std::set<Prefix>& allowed = side.neighbor.allowed;
  return allowed.empty() ||
         (std::ranges::any_of(allowed, covers) &&
          (prefix.length() <= usual_length(prefix.family()) || asks_to_discard(side, route)));
}

// RFC 6811 §2.
Validity validity_of(const Blueprint& router, const Prefix& prefix, const Attributes& route) {
  const Asn origin = route.path.empty() ? router.self.asn : route.path.back();
  Validity validity = Validity::not_found;
  for (const Roa& roa : router.roas) {
    if (!roa.prefix.contains(prefix)) continue;
    if (roa.asn == origin && prefix.length() <= roa.max_length) return Validity::valid;
    validity = Validity::invalid;
  }
  return validity;
}

bool is_request(const Route& route) {
  return route.is_request || (route.from == nullptr && route.attributes.has(Community::blackhole));
}

// On a vetted request, NO_EXPORT is only meant for internal neighbors of other makes.
bool stays_inside(const Blueprint& router, const Route& route) {
  const Attributes& it = route.attributes;
  return it.has(Community::no_export_subconfed) ||
         (it.has(Community::no_export) && !(route.is_request && is_vetted(it, router.self.asn)));
}

// RFC 4271 §5.1.3, unless the neighbor shares that address with us or with the sender.
bool names_the_recipient(Side side, const Route& route, const Attributes& sent) {
  const Address& theirs = side.neighbor.who.address;
  return sent.next_hop == theirs && theirs != side.router.self.address && route.from != nullptr &&
         theirs != route.from->who.address;
}

bool keeps_next_hop(const Policy& policy, const Prefix& prefix) {
  return std::ranges::any_of(policy, [&](const Rule& rule) {
    return rule.keeps_next_hop && (!rule.within || rule.within->contains(prefix));
  });
}

template <typename Key>
void keep_lowest(std::vector<Route>& routes, const Key& key) {
  const auto lowest = key(*std::ranges::min_element(routes, {}, key));
  std::erase_if(routes, [&](const Route& route) { return key(route) != lowest; });
}

void drop_those_beaten_on_med(std::vector<Route>& routes) {
  const auto first_as = [](const Route& route) {
    return route.attributes.path.empty() ? Asn{} : route.attributes.path.front();
  };
  std::map<Asn, std::uint32_t> lowest;
  for (const Route& route : routes) {
    const std::uint32_t med = route.attributes.med.value_or(0);
    std::uint32_t& known = lowest.try_emplace(first_as(route), med).first->second;
    known = std::min(known, med);
  }
  std::erase_if(routes, [&](const Route& route) {
    return route.attributes.med.value_or(0) > lowest[first_as(route)];
  });
}

// Leaves those that only tie-breakers tell apart, the best first.
void keep_equals(const Blueprint& router, std::vector<Route>& routes, bool removes_meds) {
  keep_lowest(routes, [](const Route& route) {
    return std::tuple{route.is_served(), route.is_last_resort, ~route.preference,
                      route.attributes.path.size(), route.attributes.origin};
  });
  // Without its MED, the best eBGP route ties with every iBGP route, and wins the next step.
  if (removes_meds && !routes.front().attributes.path.empty()) keep_lowest(routes, is_internal);
  drop_those_beaten_on_med(routes);
  keep_lowest(routes, [&](const Route& route) {
    const Address& hop = route.attributes.next_hop;
    const bool has_cost = router.host.costs.contains(hop) && !route.discards;
    return std::pair{is_internal(route), has_cost ? router.host.costs.at(hop) : 0};
  });
  std::ranges::sort(routes, {}, [](const Route& route) {
    const Identity& who = route.from->who;
    return std::tuple{route.attributes.originator.value_or(who.id),
                      route.attributes.cluster_list.size(), who.address, who.port()};
  });
}

bool would_not_be_forwarded(Side side, const Prefix& prefix, const Route& route) {
  const bool is_reflected = side.neighbor.relationship == internal && is_internal(route);
  return !side.router.host.forwards[prefix.family()] && route.from != nullptr &&
         !is_request(route) && !is_reflected && !keeps_next_hop(side.neighbor.exports, prefix);
}

bool is_hidden(Side side, const Prefix& prefix, const Route& route) {
  return side.hides != nullptr && !route.attributes.has(Community::blackhole) &&
         (*side.hides)(prefix);
}

bool may_go(Side side, const Prefix& prefix, const Route& route) {
  const NeighborPlan& to = side.neighbor;
  const Attributes& attributes = route.attributes;
  if (route.from == &to || !to.families[prefix.family()]) return false;
  if (attributes.has(Community::no_advertise) || is_hidden(side, prefix, route)) return false;
  if (would_not_be_forwarded(side, prefix, route)) return false;
  if (to.relationship == internal) {
    return !is_internal(route) || route.from->reflector_client || to.reflector_client;
  }
  if (stays_inside(side.router, route) || attributes.path_contains(to.who.asn)) return false;
  if (is_request(route)) return to.blackhole && to.relationship != customer && prefix.length() != 0;
  if (route.from != nullptr && attributes.has(Community::blackhole)) return false;
  if (to.relationship == customer || to.relationship == sibling) return true;
  if (attributes.path.empty()) return prefix.length() != 0;
  return is_customers(route, side.router.self.asn);
}

void mark_request(Side side, const Route& route, Attributes& sent) {
  add(sent, Community::blackhole);
  if (side.neighbor.relationship != internal) return;
  add(sent, Community::no_export);
  if (stays_inside(side.router, route)) add(sent, Community::no_export_subconfed);
}

void rewrite_for_internal_neighbor(Side side, const Prefix& prefix, const Route& route,
                                   Attributes& sent) {
  if (is_internal(route)) {
    sent.next_hop = route.attributes.next_hop;
    sent.originator = sent.originator.value_or(route.from->who.id);
    sent.cluster_list.insert(sent.cluster_list.begin(), side.router.self.id);
  }
  if (side.removes_meds && route.from != nullptr && !is_internal(route)) sent.med.reset();
  sent.local_pref = route.from == nullptr ? 400 : route.preference;
  if (route.from == nullptr && prefix.length() == 0) sent.local_pref = 0;
  if (sent.has(Community::graceful_shutdown)) sent.local_pref = 0;
  // The tag says that a route may go up, so a reflector drops it from one that may not go out.
  sent.large_communities.clear();
  if (route.from != nullptr && !is_internal(route) && sent.has(Community::blackhole)) {
    add(sent, Community::no_export);
  }
  if (route.from == nullptr || is_customers(route, side.router.self.asn)) {
    sent.large_communities = {tag_of(side.router.self.asn)};
  }
  if (!is_request(route)) return;
  mark_request(side, route, sent);
  sent.large_communities = {tag_of(side.router.self.asn), discard_tag_of(side.router.self.asn)};
}

// Catalogs must make no difference to this.
bool fits_in_an_update(Side side, const Prefix& prefix, const Attributes& sent) {
  if (!is_bulky(sent)) return true;
  UpdateTemplate update;
  update.set(sent, prefix.family(), !side.is_antique);
  return update.size() + encoded_size(prefix.length()) <=
         (side.is_antique ? classic_message_limit : extended_message_limit);
}

template <typename Enums>
std::string numbers(const Enums& values) {
  std::string text;
  for (const auto value : values) {
    const auto number = std::to_underlying(value);
    const bool is_community = std::is_same_v<Enums, Communities>;
    text += is_community ? fmt::format(" {}:{}", number >> 16, number & 0xffff)
                         : fmt::format(" {}", number);
  }
  return text;
}

}  // namespace

bool passes(const Blueprint& router, const Policy& policy, const Prefix& prefix, Asn prepended,
            Attributes& route) {
  for (const Rule& rule : policy) {
    if (rule.within && !rule.within->contains(prefix)) continue;
    if (rule.path_contains && !route.path_contains(*rule.path_contains)) continue;
    const auto is_asked_for = [&](Community one) { return rule.has_community->contains(one); };
    if (rule.has_community && std::ranges::none_of(route.communities, is_asked_for)) continue;
    if (rule.has_member_tag && route.large_communities.empty()) continue;
    if (rule.rpki && rule.rpki != validity_of(router, prefix, route)) continue;
    if (rule.reject) return false;
    if (rule.preference) route.local_pref = rule.preference;
    if (rule.med) route.med = rule.med;
    route.path.insert(route.path.begin(), rule.prepend, prepended);
    std::erase_if(route.communities, [&](Community one) {
      return rule.remove_communities && rule.remove_communities->contains(one);
    });
    if (rule.add_community) add(route, *rule.add_community);
  }
  return true;
}

std::optional<Route> imported(Side side, const Prefix& prefix, const Attributes& received) {
  if (received.path_contains(side.router.self.asn) || received.originator == side.router.self.id ||
      std::ranges::count(received.cluster_list, side.router.self.id) > 0) {
    return std::nullopt;
  }
  if (const auto second = side.router.second_number; second && received.path_contains(*second)) {
    return std::nullopt;
  }
  if (!is_allowed(side, prefix, received)) return std::nullopt;
  constexpr std::array<std::uint32_t, 7> usual_preference{100, 300, 200, 100, 200, 200, 300};
  Route route{.from = &side.neighbor, .attributes = received};
  Attributes& attributes = route.attributes;
  if (!passes(side.router, side.neighbor.imports, prefix, side.neighbor.who.asn, attributes))
    return {};
  route.is_request = route.discards = asks_to_discard(side, received);
  if (route.is_request) add(attributes, Community::blackhole);
  const auto& dead_ends = side.router.host.dead_ends;
  if (const auto end = dead_ends.find(received.next_hop); end != dead_ends.end()) {
    route.discards |= end->second == DeadEnd::blackhole;
    if (!route.discards) return std::nullopt;
  }
  if (side.is_draining) add(attributes, Community::graceful_shutdown);
  route.preference = attributes.local_pref.value_or(
      usual_preference.at(std::to_underlying(side.neighbor.relationship)));
  const bool was_tagged_in_our_as =
      is_internal(route) && received.has(Community::graceful_shutdown) && !side.is_draining;
  if (attributes.has(Community::graceful_shutdown) && !was_tagged_in_our_as) route.preference = 0;
  if (side.is_poor && !route.is_request && is_customers(route, side.router.self.asn)) {
    attributes.path.insert(attributes.path.begin(), 5, Asn{attributes.path.front()});
  } else if (side.is_poor && !route.is_request && route.preference > 0) {
    route.preference = (route.preference / 50) + 1;
  }
  attributes.local_pref = received.local_pref;
  route.stays_at_server =
      route.is_served() &&
      (attributes.has(Community::no_advertise) || attributes.has(Community::blackhole) ||
       (attributes.has(Community::no_export) && !side.router.passes_no_export));
  return route;
}

std::optional<Route> best_of(const Blueprint& router, std::vector<Route> routes,
                             bool removes_meds) {
  if (routes.size() > 1) keep_equals(router, routes, removes_meds);
  if (routes.empty()) return std::nullopt;
  return std::move(routes.front());
}

std::vector<Address> ecmp_set_of(const Blueprint& router, std::vector<Route> routes,
                                 bool removes_meds) {
  const auto audience = [&](const Route& route) {
    const Attributes& it = route.attributes;
    if (it.has(Community::no_advertise)) return "nobody";
    if (it.has(Community::no_export) || it.has(Community::blackhole)) return "internal neighbors";
    return is_customers(route, router.self.asn) && !(is_internal(route) && it.only_to_customer)
               ? "everyone"
               : "customers";
  };
  if (routes.size() > 1) keep_equals(router, routes, removes_meds);
  const auto originator = [](const Route& route) {
    return route.attributes.originator.value_or(route.from->who.id);
  };
  const auto is_detour = [&](const Route& route) {
    return route.attributes.cluster_list.size() > routes.front().attributes.cluster_list.size() &&
           originator(route) == originator(routes.front());
  };
  std::vector<Address> hops;
  for (const Route& route : routes) {
    const bool is_new = std::ranges::count(hops, route.attributes.next_hop) == 0;
    if (is_new && !route.discards && !is_detour(route) && hops.size() < router.multipath &&
        std::string_view{audience(route)} == audience(routes.front())) {
      hops.push_back(route.attributes.next_hop);
    }
  }
  return hops;
}

std::optional<Attributes> exported(Side side, const Prefix& prefix, const Route& route) {
  if (route.is_served()) {
    const std::optional<Attributes> sent = served(side, prefix, route);
    return sent && fits_in_an_update(side, prefix, *sent) ? sent : std::nullopt;
  }
  if (!may_go(side, prefix, route)) return std::nullopt;
  const Relationship to = side.neighbor.relationship;
  const Asn shown = side.neighbor.local_as.value_or(side.router.self.asn);
  Attributes sent = route.attributes;
  sent.next_hop = side.router.self.next_hop(prefix.family());
  if (route.from != nullptr && !is_internal(route) && route.from->relationship != customer &&
      route.from->relationship != sibling) {
    sent.only_to_customer = sent.only_to_customer.value_or(route.from->who.asn);
  }
  if (to == internal) {
    rewrite_for_internal_neighbor(side, prefix, route, sent);
  } else {
    sent = {.origin = sent.origin,
            .path = std::move(sent.path),
            .next_hop = sent.next_hop,
            .only_to_customer = sent.only_to_customer,
            .communities = std::move(sent.communities),
            .large_communities = std::move(sent.large_communities)};
    if (to != provider && to != route_server && to != sibling)
      sent.only_to_customer = sent.only_to_customer.value_or(shown);
    if (route.is_request) std::erase(sent.communities, Community::no_export);
  }
  if (!passes(side.router, side.neighbor.exports, prefix, shown, sent)) return std::nullopt;
  if (side.is_draining) add(sent, Community::graceful_shutdown);
  if (is_request(route)) mark_request(side, route, sent);
  if (route.from != nullptr && keeps_next_hop(side.neighbor.exports, prefix)) {
    sent.next_hop = route.attributes.next_hop;
  }
  if (to != internal) {
    sent.path.insert(sent.path.begin(), shown);
    sent.large_communities.clear();
  }
  if ((side.is_draining || route.is_last_resort) && to == internal) sent.local_pref = 0;
  if (!fits_in_an_update(side, prefix, sent)) return std::nullopt;
  if (names_the_recipient(side, route, sent)) return std::nullopt;
  return sent;
}

std::string describe(const Attributes* attributes) {
  if (attributes == nullptr) return "nothing";
  return fmt::format(
      "[path{}; via {}; med {}; local_pref {}; otc {}; communities{}; {} large; clusters{}]",
      numbers(attributes->path), to_string(attributes->next_hop), attributes->med.value_or(0),
      attributes->local_pref.value_or(0),
      std::to_underlying(attributes->only_to_customer.value_or(Asn{})),
      numbers(attributes->communities), attributes->large_communities.size(),
      numbers(attributes->cluster_list));
}

std::string describe(const std::optional<Route>& route) {
  if (!route) return "nothing";
  if (route->from == nullptr) return "its own " + describe(&route->attributes);
  return fmt::format("{} from r{} at preference {}{}", describe(&route->attributes),
                     route->from->who.index, route->preference,
                     route->discards ? ", discarding" : "");
}

}  // namespace kestrel::sim
