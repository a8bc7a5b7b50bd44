#include <cmath>
#include <numeric>

#include "workload/internet.hpp"

// The tables of a route server's clients.

namespace kestrel::bench {
namespace {

using Shares = std::vector<std::vector<Origin>>;  // by client

Shares equal_shares(const std::vector<Origin>& origins, std::uint32_t clients) {
  const std::uint64_t total = origins.back().first + origins.back().count;
  Shares shares(clients);
  std::uint32_t client = 0;
  for (Origin rest : origins) {
    while (rest.count > 0) {
      const std::uint64_t end = total * (client + 1) / clients;
      Origin part = rest;
      part.count = std::min<std::uint64_t>(rest.count, end - rest.first);
      shares[client].push_back(part);
      rest.first += part.count;
      rest.count -= part.count;
      if (rest.first == end) ++client;
    }
  }
  return shares;
}

// An origin is behind two clients on average, drawn by Zipf's law. The first client is the biggest.
Shares overlapping_shares(const std::vector<Origin>& origins, std::uint32_t clients,
                          Random& random) {
  std::vector<double> weights(clients);
  for (std::uint32_t client = 0; client < clients; ++client) {
    weights[client] = std::pow(client + 1, -1.1);
  }
  std::discrete_distribution<std::uint32_t> draw(weights.begin(), weights.end());
  Shares shares(clients);
  for (std::uint32_t index = 0; index < origins.size(); ++index) {
    const Origin& origin = origins[index];
    // So that none is left without.
    if (index < clients) shares[index].push_back(origin);
    do {
      std::vector<Origin>& share = shares[draw(random)];
      if (share.empty() || share.back().asn != origin.asn) share.push_back(origin);
    } while (uniform(random) < 0.5);
  }
  return shares;
}

// Adds one kind of control community to `route`, and notes in `effect` what it asks.
void steer(Route& route, ClientRoute& effect, std::uint32_t clients, Random& random) {
  enum Kind : std::uint8_t { not_to, large_not_to, only_to, large_only_to, prepend };
  const auto kind = std::discrete_distribution{50, 15, 15, 5, 15}(random);
  const auto times = static_cast<std::uint32_t>(1 + (random() % 3));
  if (kind == prepend) {
    Route longer = route;
    longer.path.insert(longer.path.begin(), times, route.path.front());
    effect.for_named = fingerprint(longer, server_client(effect.client).host);
  } else if (kind == only_to || kind == large_only_to) {
    effect.for_others = no_route;
  } else {
    effect.for_named = no_route;
  }
  if (kind == only_to) route.communities.push_back(router_asn);
  if (kind == large_only_to) route.large_communities.push_back({router_asn, 0, 0});
  for (std::size_t count = 1 + (random() % 3); count > 0; --count) {
    const auto client = static_cast<std::uint32_t>(random() % clients);
    if (std::ranges::count(effect.named, client) > 0) continue;
    effect.named.push_back(client);
    const std::uint32_t asn = server_client(client).asn;
    if (kind == not_to) route.communities.push_back(asn);
    if (kind == only_to) route.communities.push_back((router_asn << 16U) | asn);
    if (kind == large_not_to) route.large_communities.push_back({router_asn, 0, asn});
    if (kind == large_only_to) route.large_communities.push_back({router_asn, 1, asn});
    if (kind == prepend) route.large_communities.push_back({router_asn, 100 + times, asn});
  }
}

class ClientTables {
 public:
  ClientTables(const Shape& shape, Workload& workload) : shape_{shape}, workload_{workload} {
    workload.client_offers.resize(workload.keys.size());
  }

  void add(const std::vector<Group>& groups, Random& random) {
    const auto client = static_cast<std::uint32_t>(workload_.feeds.size());
    Feed feed{.peer = server_client(client), .attribute_sets = groups.size()};
    std::uint32_t place = 0;
    for (const Group& group : groups) {
      Route route = make_route(feed.peer, *group.origin, false, random);
      plain_.emplace_back(route, group.ids);
      ClientRoute effect{.client = client, .offer = Offer::of(route)};
      effect.for_named = effect.for_others = effect.offer.fingerprint =
          fingerprint(route, feed.peer.host);
      if (shape_.control_communities && &group != &groups.back() && uniform(random) < 0.1) {
        steer(route, effect, shape_.feeds, random);
      }
      announce(feed, route, client, group.ids);
      for (const PrefixId id : group.ids) {
        workload_.client_offers[id].push_back(
            {static_cast<std::uint32_t>(workload_.client_routes.size()), place++});
      }
      workload_.client_routes.push_back(std::move(effect));
    }
    append_end_of_rib(feed.stream, Family::ipv4);
    workload_.feeds.push_back(std::move(feed));
  }

  void pick_best() {
    for (std::vector<ClientOffer>& offers : workload_.client_offers) {
      std::ranges::stable_sort(offers, {}, [&](ClientOffer offer) {
        return workload_.client_routes[offer.route].offer.rank;
      });
    }
    Feed& best = workload_.best_of_clients;
    best.offers.resize(workload_.keys.size());
    for (std::uint32_t index = 0; index < plain_.size(); ++index) {
      auto& [route, ids] = plain_[index];
      std::erase_if(ids,
                    [&](PrefixId id) { return workload_.client_offers[id][0].route != index; });
      if (ids.empty()) continue;
      announce(best, route, workload_.client_routes[index].client, ids);
      ++best.attribute_sets;
      for (const PrefixId id : ids) best.offers[id] = workload_.client_routes[index].offer;
    }
  }

 private:
  void announce(Feed& feed, const Route& route, std::uint32_t client,
                const std::vector<PrefixId>& ids) const {
    std::vector<Key> keys(ids.size());
    std::ranges::transform(ids, keys.begin(), [&](PrefixId id) { return workload_.keys[id]; });
    append_announcement(feed.stream, route, server_client(client).host, keys);
  }

  const Shape& shape_;
  Workload& workload_;
  std::vector<std::pair<Route, std::vector<PrefixId>>> plain_;  // without control communities
};

}  // namespace

Workload synthesize_clients(Shape shape, Random& random) {
  KeyMaker maker;
  Workload workload{.families = {.ipv4 = true}};
  shape.prefixes.ipv4 -= shape.feeds;
  const std::vector<Origin> origins = make_origins(shape, random, maker, workload);
  std::vector<PrefixId> placement(workload.keys.size());
  std::iota(placement.begin(), placement.end(), 0);
  for (std::uint32_t client = 0; client < shape.feeds; ++client) {
    workload.keys.push_back(maker.fresh(Family::ipv4, random));
  }
  const Shares shares = shape.clients == Shape::Clients::equal
                            ? equal_shares(origins, shape.feeds)
                            : overlapping_shares(origins, shape.feeds, random);
  ClientTables tables{shape, workload};
  PrefixId closing = placement.size();
  for (const std::vector<Origin>& share : shares) {
    std::vector<Group> groups = make_groups(share, placement, random);
    while (shape.one_set_a_client && groups.size() > 1) {
      std::ranges::copy(groups.back().ids, std::back_inserter(groups.front().ids));
      groups.pop_back();
    }
    groups.push_back({&origins.front(), {closing++}});
    tables.add(groups, random);
  }
  tables.pick_best();
  return workload;
}

}  // namespace kestrel::bench
