// What one router has been offered, now and in the recent past, and the rules that it must apply.
#pragma once

#include "model/bgp.hpp"
#include "model/record.hpp"

namespace history {

// A path as received, with the communities that go with it, and at a route server the next
// hop. 0 is no route.
using RouteId = std::uint32_t;
using PathId = std::uint32_t;

class Routes {
 public:
  PathId path_id(const Path& path);
  RouteId route_id(const Path& path, std::vector<Community> communities,
                   std::uint32_t next_hop = 0);
  [[nodiscard]] bool has_blackhole(RouteId route) const { return blackholes_[route]; }
  [[nodiscard]] PathId path_id_of(RouteId route) const { return route_paths_[route]; }
  [[nodiscard]] const Path& path_of(RouteId route) const { return paths_[route_paths_[route]]; }
  [[nodiscard]] std::string describe(RouteId route) const;

 private:
  boost::unordered_flat_map<Path, PathId> path_ids_;
  boost::unordered_flat_map<std::tuple<PathId, std::uint32_t, std::vector<Community>>, RouteId>
      route_ids_;
  std::vector<Path> paths_;
  std::vector<PathId> route_paths_{0};
  std::vector<bool> blackholes_{false};
};

// Best first.
enum class Source : std::uint8_t { own_member, customer, peer, provider };

constexpr std::uint32_t preference_of(Source source) {
  return 400 - (100 * std::to_underlying(source));
}

// Over a poor link, a customer's route is prepended, and any other has this preference.
constexpr std::size_t prepends_when_poor = 5;
constexpr std::uint32_t preference_when_poor(Source source) {
  return (preference_of(source) / 50) + 1;
}
inline bool is_demoted(Source source, const Update& update) {
  return source > Source::customer && update.preference == preference_when_poor(source);
}

// How a route has travelled inside a member. It is all zero at the router where the route enters.
struct Trail {
  std::uint16_t entry = 0;  // that router, counted from 1
  std::uint8_t sessions = 0;

  auto operator<=>(const Trail&) const = default;
};
// As the internal neighbor to which the update is sent sees it.
Trail trail_of(const Scenario& scenario, RouterId sender, const Update& update);

// Lower is better. Links are numbered from 1 in the order that breaks ties; 0 is the router itself.
struct Rank {
  Source source;
  std::uint8_t path_length;
  std::uint16_t link;
  bool is_doubted = false;  // by the internal neighbor that sent it, so its source no longer counts
  Trail trail{};
  bool is_demoted = false;  // by that neighbor, for a poor link

  [[nodiscard]] std::uint32_t preference() const {
    if (is_doubted) return 0;
    return is_demoted ? preference_when_poor(source) : preference_of(source);
  }
  bool operator==(const Rank&) const = default;
  std::strong_ordering operator<=>(const Rank& other) const {
    return std::tuple{other.preference(), path_length, trail, link} <=>
           std::tuple{preference(), other.path_length, other.trail, other.link};
  }
};

struct Offer {
  RouteId route;
  std::uint32_t feed;  // the connection that brought it; 0 for the router's own
  Rank rank;
  Millis from;
  Millis until = forever;
  RouteId route_when_poor = 0;  // if that could differ

  [[nodiscard]] bool stands() const { return until == forever; }
};
using OfferList = std::vector<Offer>;

// An internal neighbor's route is judged by the scenario, not by the marks that the internal
// neighbor put on it. Only where it could also have come through a route server does its LOCAL_PREF
// decide.
Source source_at_internal_neighbor(const Scenario& scenario, RouterId sender, const Update& update);
Rank rank_of(const Scenario& scenario, const Router& router, std::size_t link,
             const Update& update);
// Whether a route with BLACKHOLE is a request, if it came to that router's member from there.
bool may_request(const Scenario& scenario, const Router& router, Source source);

const Offer* best_standing(const OfferList& offers, const auto& counts) {
  const Offer* best = nullptr;
  for (const Offer& offer : offers) {
    if (offer.stands() && (best == nullptr || offer.rank < best->rank) && counts(offer))
      best = &offer;
  }
  return best;
}
inline const Offer* best_standing(const OfferList& offers) {
  return best_standing(offers, [](const Offer&) { return true; });
}

// The customer, peer and provider rules, and those of iBGP. The path is judged apart.
bool may_export(const Router& router, Rank rank, const Link& to);

}  // namespace history
