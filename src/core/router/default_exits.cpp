#include "core/router/default_exits.hpp"

#include "core/fib/network_view.hpp"
#include "core/policy/rule_filter.hpp"
#include "core/selection/selection.hpp"

namespace kestrel {
namespace {

Rule rule_for_own_default(Family family, const Address& next_hop) {
  PrefixList::Builder only_default;
  only_default.add({Prefix::default_route(family), 0, 0});
  match::From own;
  own.any_of[match::From::own] = true;
  Rule rule{
      .conditions = {{match::PrefixIn{std::make_shared<const PrefixList>(std::move(only_default))}},
                     {own},
                     asks_to_discard(false)},
      .changes = {.next_hop = NextHopChoice::given},
      .description = "this neighbor is on our way to the default route's exit"};
  rule.changes.given_next_hop[next_hop.family()] = next_hop;
  return rule;
}

}  // namespace

DefaultExits::DefaultExits(const Selection& selection, const NetworkView& host, unsigned multipath)
    : host_{&host} {
  for (const Family family : all_families) {
    const std::optional<UniformChoice> choice = selection.find(Prefix::default_route(family));
    const std::optional<Route> own = choice ? choice->installed() : std::nullopt;
    if (!own || !own->is_own() || own->is_made_up()) continue;
    for (const Route route : choice->without_own_routes().ecmp_set(multipath)) {
      const Address next_hop = route.next_hop().address;
      if (route.source().relationship == Relationship::internal && next_hop.is_routable())
        exits_.push_back({family, next_hop, route.source().address});
    }
  }
}

// Any other client keeps our next hop, since it may have no route to the exit's.
bool DefaultExits::is_on_the_way(const Address& client, const Exit& exit) const {
  if (client == exit.sender || client == exit.next_hop) return false;
  const Address& goal = client.family() == exit.next_hop.family() ? exit.next_hop : exit.sender;
  const auto to_goal = host_->route_to(goal, Defaults::used);
  const auto to_client = host_->route_to(client, Defaults::used);
  return to_goal && to_client && to_goal->gateway.address != goal &&
         to_goal->gateway == to_client->gateway;
}

std::shared_ptr<const Filter> DefaultExits::rules_for(const Address& client,
                                                      std::shared_ptr<const Filter> rules) const {
  for (const Family family : all_families) {
    const auto exit = std::ranges::find_if(exits_, [&](const Exit& one) {
      return one.family == family && is_on_the_way(client, one);
    });
    if (exit == exits_.end()) continue;
    rules =
        with_first_rule(rule_for_own_default(family, exit->next_hop), rules.get()).value_or(rules);
  }
  return rules;
}

}  // namespace kestrel
