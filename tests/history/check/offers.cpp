#include "check/offers.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace history {
namespace {

Source source_of(Relation relation) {
  if (relation == Relation::customer) return Source::customer;
  return relation == Relation::peer ? Source::peer : Source::provider;
}

}  // namespace

Source source_at_colleague(const Scenario& scenario, RouterId colleague, const Path& path) {
  if (path.empty()) return Source::own_member;
  for (const Link& link : scenario.routers[colleague].links) {
    if (scenario.routers[link.neighbor].asn == path.front()) return source_of(link.relation);
  }
  return Source::provider;
}

PathId Routes::path_id(const Path& path) {
  const auto [entry, is_new] = path_ids_.try_emplace(path, paths_.size());
  if (is_new) paths_.push_back(path);
  return entry->second;
}

RouteId Routes::route_id(const Path& path, std::vector<Community> communities) {
  std::ranges::sort(communities);
  communities.erase(std::ranges::unique(communities).begin(), communities.end());
  const PathId id = path_id(path);
  const auto [entry, is_new] =
      route_ids_.try_emplace(std::pair{id, std::move(communities)}, route_paths_.size());
  if (is_new) route_paths_.push_back(id);
  return entry->second;
}

std::string Routes::describe(RouteId route) const {
  return route == 0 ? "nothing" : fmt::format("[{}]", fmt::join(path_of(route), " "));
}

Rank rank_of(const Scenario& scenario, const Router& router, std::size_t link, const Path& path) {
  const Link& from = router.links[link];
  return {from.relation == Relation::colleague ? source_at_colleague(scenario, from.neighbor, path)
                                               : source_of(from.relation),
          static_cast<std::uint8_t>(std::min<std::size_t>(path.size(), 255)),
          static_cast<std::uint16_t>(link + 1)};
}

const Offer* best_standing(const OfferList& offers) {
  const Offer* best = nullptr;
  for (const Offer& offer : offers) {
    if (offer.stands() && (best == nullptr || offer.rank < best->rank)) best = &offer;
  }
  return best;
}

bool may_export(const Router& router, Rank rank, const Link& to) {
  if (to.relation == Relation::colleague) {
    return rank.link == 0 || router.links[rank.link - 1].relation != Relation::colleague;
  }
  return to.relation == Relation::customer || rank.source <= Source::customer;
}

}  // namespace history
