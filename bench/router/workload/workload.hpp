#pragma once

#include <filesystem>
#include <vector>

#include "workload/codec.hpp"

namespace kestrel::bench {

using PrefixId = std::uint32_t;  // an index into Workload::keys

// One prefix in this many may be changed while delays are timed. Receivers remember its route.
inline constexpr PrefixId watch_stride = 32;
constexpr bool is_watched(PrefixId id) { return id % watch_stride == 0; }

struct Offer {
  static constexpr std::uint32_t absent = ~0U;

  Fingerprint fingerprint = no_route;
  std::uint32_t rank = absent;  // the lowest wins: path length, then ORIGIN

  static Offer of(const Route& route) {
    return {bench::fingerprint(route),
            static_cast<std::uint32_t>((route.path.size() * 4) + route.origin)};
  }
};

// One neighbor's table, encoded before the clock starts.
struct Feed {
  Peer peer;
  Stream stream;
  std::vector<Offer> offers;  // by prefix
  std::size_t attribute_sets = 0;
};

// What a route server's client offers for some prefixes, and what its control communities ask.
struct ClientRoute {
  std::uint32_t client = 0;
  Offer offer;                       // without those communities
  std::vector<std::uint32_t> named;  // the clients that they name
  Fingerprint for_named = no_route;  // no_route: not to those
  Fingerprint for_others = no_route;
};

// One prefix of such a route.
struct ClientOffer {
  std::uint32_t route = 0;  // an index into Workload::client_routes
  std::uint32_t place = 0;  // among its client's prefixes
};

struct Workload {
  std::vector<Key> keys;
  std::vector<std::uint32_t> origin_asns;  // by prefix; only where the feeds agree on them
  std::vector<Feed> feeds;
  PerFamily<bool> families{};
  // If the feeds are a route server's clients, these take the place of their `offers`.
  std::vector<ClientRoute> client_routes;
  std::vector<std::vector<ClientOffer>> client_offers;  // by prefix, the best first
  Feed best_of_clients;  // each prefix's best route, without control communities

  [[nodiscard]] bool has_clients() const { return !client_routes.empty(); }
  // A whole table, for timing the benchmark with no router.
  [[nodiscard]] const Feed& relayed() const {
    return has_clients() ? best_of_clients : feeds.front();
  }

  [[nodiscard]] std::vector<Peer> feeds_then(std::vector<Peer> receivers) const {
    std::ranges::transform(feeds, std::inserter(receivers, receivers.begin()), &Feed::peer);
    return receivers;
  }

  // The route that RFC 4271 picks among the feeds, from `first_feed` on.
  [[nodiscard]] Fingerprint best(PrefixId id, std::size_t first_feed = 0) const {
    Offer winner;
    for (const Feed& feed : std::span{feeds}.subspan(first_feed)) {
      if (feed.offers[id].rank < winner.rank) winner = feed.offers[id];
    }
    return winner.fingerprint;
  }
};

struct Shape {
  std::uint32_t feeds = 1;
  PerFamily<std::uint32_t> prefixes{};
  // Each feed groups prefixes with no regard to their origin AS, or to any other feed.
  bool independent = false;
  bool one_prefix_an_update = false;
  bool heavy_attributes = false;  // paths of 20 to 40 ASes, and 100 communities
  bool first_feed_wins = false;
  bool watched_apart =
      false;  // the first feed has only the watched prefixes, and no other has them
  // The feeds are a route server's clients. Each has an equal share of the prefixes to itself, or
  // the shares are heavy-tailed and overlap.
  enum class Clients : std::uint8_t { none, equal, overlapping } clients = Clients::none;
  bool one_set_a_client = false;     // all of a client's prefixes have the same attributes
  bool control_communities = false;  // on a tenth of the clients' routes

  bool operator==(const Shape&) const = default;
};

// An Internet-shaped table. Each feed ends with a prefix that only it has, so that a router
// cannot look finished with input still unread. Those are the last keys.
Workload synthesize(const Shape& shape, std::uint64_t seed);

// The UPDATEs of a gzipped MRT file, as one internal neighbor's feed. Routes with an AS_SET or AS 0
// are left out, since routers disagree on them, and next hops are moved onto the link.
Workload replay(const std::filesystem::path& mrt_file);

}  // namespace kestrel::bench
