#include "check/offers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "check/attributes.hpp"

namespace history {
namespace {

Source source_of(Relation relation) {
  if (relation == Relation::customer) return Source::customer;
  return relation == Relation::provider ? Source::provider : Source::peer;
}

bool is_client(const Router& server, Asn asn) {
  return std::ranges::count(server.links, asn, &Link::neighbor_asn) > 0;
}

}  // namespace

Trail trail_of(const Scenario& scenario, RouterId sender, const Update& update) {
  const RouterId entry = update.originator ? *update.originator - bgp_identifier(0) : sender;
  if (std::ranges::count(scenario.members[scenario.routers[sender].member].routers, entry) == 0)
    throw std::runtime_error("an ORIGINATOR_ID names no router of the member");
  return {static_cast<std::uint16_t>(entry + 1),
          static_cast<std::uint8_t>(update.clusters.size() + 1)};
}

Source source_at_internal_neighbor(const Scenario& scenario, RouterId sender,
                                   const Update& update) {
  if (update.path.empty()) return Source::own_member;
  std::optional<Source> direct;
  bool by_server = false;
  for (const Link& link : scenario.routers[trail_of(scenario, sender, update).entry - 1].links) {
    if (!direct && link.neighbor_asn == update.path[0]) direct = source_of(link.relation);
    by_server |= link.relation == Relation::route_server &&
                 is_client(scenario.routers[link.neighbor], update.path[0]);
  }
  const bool is_tagged = carries(update.communities, member_tag(scenario.routers[sender].asn));
  const bool seems_a_peers =
      update.preference == 0 ? !is_tagged : update.preference == preference_of(Source::peer);
  if (by_server && (!direct || seems_a_peers)) return Source::peer;
  return direct.value_or(Source::provider);
}

bool may_request(const Scenario& scenario, const Router& router, Source source) {
  const bool is_downstream = source == Source::customer || router.is_route_server;
  return source == Source::own_member ||
         (is_downstream && scenario.members[router.member].takes_requests);
}

PathId Routes::path_id(const Path& path) {
  const auto [entry, is_new] = path_ids_.try_emplace(path, paths_.size());
  if (is_new) paths_.push_back(path);
  return entry->second;
}

RouteId Routes::route_id(const Path& path, std::vector<Community> communities,
                         std::uint32_t next_hop) {
  std::ranges::sort(communities);
  communities.erase(std::ranges::unique(communities).begin(), communities.end());
  const PathId id = path_id(path);
  const bool has_blackhole = carries(communities, blackhole_community);
  const auto [entry, is_new] =
      route_ids_.try_emplace(std::tuple{id, next_hop, std::move(communities)}, route_paths_.size());
  if (is_new) {
    route_paths_.push_back(id);
    blackholes_.push_back(has_blackhole);
  }
  return entry->second;
}

std::string Routes::describe(RouteId route) const {
  return route == 0 ? "nothing" : fmt::format("[{}]", fmt::join(path_of(route), " "));
}

Rank rank_of(const Scenario& scenario, const Router& router, std::size_t link,
             const Update& update) {
  const Link& from = router.links[link];
  const Source source = from.relation == Relation::internal
                            ? source_at_internal_neighbor(scenario, from.neighbor, update)
                            : source_of(from.relation);
  return {source,
          static_cast<std::uint8_t>(std::min<std::size_t>(update.path.size(), 255)),
          static_cast<std::uint16_t>(link + 1),
          from.relation == Relation::internal && update.preference == 0,
          from.relation == Relation::internal ? trail_of(scenario, from.neighbor, update) : Trail{},
          from.relation == Relation::internal && is_demoted(source, update)};
}

bool may_export(const Router& router, Rank rank, const Link& to) {
  if (to.relation == Relation::internal) {
    if (rank.trail.sessions == 0) return true;
    const Link& from = router.links[rank.link - 1];
    return from.session != to.session && (from.reflector_client || to.reflector_client);
  }
  return to.is_downstream() || rank.source <= Source::customer;
}

}  // namespace history
