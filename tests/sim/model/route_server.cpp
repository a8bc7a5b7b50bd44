// The reference's route server, from docs/route-server.md.

#include "sim/model/reference.hpp"

namespace kestrel::sim {
namespace {

std::uint32_t high_half(Community one) { return std::to_underlying(one) >> 16; }

bool is_control(Community one, Asn server) {
  const std::uint32_t high = high_half(one);
  return high == 0 || Asn{high} == server || (high > no_prepends && high <= no_prepends + 3);
}

bool has(const Attributes& route, std::uint32_t high, Asn low) {
  return std::to_underlying(low) <= 0xffff && route.has(community(high, std::to_underlying(low)));
}

bool may_have(Side side, const Attributes& route) {
  const Asn server = side.router.self.asn;
  const Asn client = side.neighbor.who.asn;
  if (route.path_contains(client) || has(route, 0, client)) return false;
  return has(route, std::to_underlying(server), client) || !has(route, 0, server);
}

unsigned prepends_for(Asn client, const Attributes& route) {
  for (const Asn named : {client, Asn{0}}) {
    for (unsigned times = 3; times > 0; --times) {
      if (has(route, no_prepends + times, named)) return times;
    }
  }
  return 0;
}

}  // namespace

std::optional<Attributes> served(Side side, const Prefix& prefix, const Route& route) {
  const NeighborPlan& to = side.neighbor;
  Attributes sent = route.attributes;
  if (to.relationship != Relationship::route_server_client || !to.families[prefix.family()] ||
      route.stays_at_server || !may_have(side, sent) ||
      !passes(side.router, to.exports, prefix, {}, sent)) {
    return std::nullopt;
  }
  if (side.is_draining) sent.add(Community::graceful_shutdown);
  std::erase_if(sent.communities, [&](Community one) {
    return is_control(one, side.router.self.asn) && route.attributes.has(one);
  });
  sent.path.insert(sent.path.begin(), prepends_for(to.who.asn, route.attributes),
                   route.attributes.path.front());
  sent.only_to_customer = side.router.self.asn;
  return sent;
}

std::optional<Route> best_for_client(Side side, const Prefix& prefix,
                                     std::optional<Route> installed, std::vector<Route> offers) {
  std::erase_if(offers, [](const Route& offer) { return !offer.is_served(); });
  std::optional<Route> best = std::move(installed);
  while (best && !exported(side, prefix, *best)) {
    std::erase_if(offers, [&](const Route& offer) { return offer.from == best->from; });
    best = best_of(side.router, offers);
  }
  return best;
}

}  // namespace kestrel::sim
