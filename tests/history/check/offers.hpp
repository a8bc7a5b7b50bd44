// What one router has been offered, now and in the recent past, and the rules that it must apply.
#pragma once

#include "model/bgp.hpp"
#include "model/record.hpp"

namespace history {

// A path as received, with the communities that go with it. 0 is no route.
using RouteId = std::uint32_t;
using PathId = std::uint32_t;

class Routes {
 public:
  PathId path_id(const Path& path);
  RouteId route_id(const Path& path, std::vector<Community> communities);
  [[nodiscard]] PathId path_id_of(RouteId route) const { return route_paths_[route]; }
  [[nodiscard]] const Path& path_of(RouteId route) const { return paths_[route_paths_[route]]; }
  [[nodiscard]] std::string describe(RouteId route) const;

 private:
  boost::unordered_flat_map<Path, PathId> path_ids_;
  boost::unordered_flat_map<std::pair<PathId, std::vector<Community>>, RouteId> route_ids_;
  std::vector<Path> paths_;
  std::vector<PathId> route_paths_{0};
};

// Best first.
enum class Source : std::uint8_t { own_member, customer, peer, provider };

// Lower is better. Links are numbered from 1 in the order that breaks ties; 0 is the router itself.
struct Rank {
  Source source;
  std::uint8_t path_length;
  std::uint16_t link;
  auto operator<=>(const Rank&) const = default;
};

struct Offer {
  RouteId route;
  std::uint32_t feed;  // the connection that brought it; 0 for the router's own
  Rank rank;
  Millis from;
  Millis until = forever;

  [[nodiscard]] bool stands() const { return until == forever; }
};
using OfferList = std::vector<Offer>;

// A colleague's route is judged by the scenario, not by the marks that the colleague put on it.
Source source_at_colleague(const Scenario& scenario, RouterId colleague, const Path& path);
Rank rank_of(const Scenario& scenario, const Router& router, std::size_t link, const Path& path);
const Offer* best_standing(const OfferList& offers);
// The customer, peer and provider rules, and the full mesh's. The path is judged apart.
bool may_export(const Router& router, Rank rank, const Link& to);

}  // namespace history
