// Which of its offers a router may send to a neighbor, and in what form.
#include <algorithm>

#include "check/replay.hpp"
#include "check/route_server.hpp"

namespace history {

// A route server also works out here, once, what each client would get of the route.
RouteId RouterReplay::admit(const Link& from, const Update& update) {
  std::vector<Community> communities = parse_communities(from.added_on_import);
  communities.insert(communities.end(), update.communities.begin(), update.communities.end());
  if (!self_.is_route_server) return route_of(update.path, std::move(communities), {});
  const RouteId route = route_of(update.path, communities, update.next_hop);
  const std::size_t first = route * self_.links.size();
  served_.resize(std::max(served_.size(), first + self_.links.size()));
  if (served_[first].route != 0) return route;
  for (std::size_t link = 0; link < self_.links.size(); ++link) {
    ServedRoute made = serve(self_.links[link], update.path, communities);
    served_[first + link] = {route_of(made.path, std::move(made.communities), update.next_hop),
                             made.is_allowed};
  }
  return route;
}

bool RouterReplay::backs(const Offer& offer, const Advertisement& sent, std::size_t link) const {
  if (self_.is_route_server) return served(offer, link).route == sent.route;
  const auto [entry, sessions] = offer.rank.trail;
  if (self_.links[link].relation == Relation::internal &&
      (sent.trail.sessions != sessions + 1 ||
       sent.trail.entry != (sessions == 0 ? id_ + 1 : entry)))
    return false;
  if (offer.rank.is_doubted && sent.trail.sessions != 0 && !sent.is_doubted) return false;
  if (offer.rank.is_demoted && sent.trail.sessions != 0 && !sent.is_demoted && !sent.is_doubted)
    return false;
  // A client may hear one route directly and through its server, and must tell internal neighbors
  // which.
  const bool source_is_claimed =
      is_client_ && self_.links[link].relation == Relation::internal && !sent.is_doubted;
  const bool is_prepended = sent.route != 0 && offer.route_when_poor == sent.route;
  return (offer.route == sent.route || is_prepended) &&
         (!source_is_claimed || offer.rank.source == sent.source);
}

bool RouterReplay::is_request(const Offer& offer) const {
  return routes_.has_blackhole(offer.route) && may_request(scenario_, self_, offer.rank.source);
}

bool RouterReplay::may_send(const Offer& offer, std::size_t link) const {
  const Link& to = self_.links[link];
  if (!may_export(self_, offer.rank, to)) return false;
  if (self_.is_route_server && !served(offer, link).is_allowed) return false;
  if (!routes_.has_blackhole(offer.route) || to.relation == Relation::internal) return true;
  return is_request(offer) &&
         (to.relation == Relation::client || (to.is_upstream() && to.blackhole));
}

bool RouterReplay::is_for(const Offer& offer, std::size_t link) const {
  return may_send(offer, link) &&
         std::ranges::count(routes_.path_of(offer.route), self_.links[link].neighbor_asn) == 0;
}

const Offer* RouterReplay::owed_to(PrefixId prefix, std::size_t link) const {
  const Offer* best =
      best_standing(offers_[prefix], [&](const Offer& offer) { return competes(offer, link); });
  return best != nullptr && is_for(*best, link) ? best : nullptr;
}

}  // namespace history
