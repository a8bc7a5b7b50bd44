#include <algorithm>
#include <future>
#include <numeric>

#include "workload/internet.hpp"

namespace kestrel::bench {
namespace {

std::vector<PrefixId> make_placement(const Shape& shape, Random& random) {
  std::vector<PrefixId> ids(shape.prefixes.ipv4 + shape.prefixes.ipv6);
  std::iota(ids.begin(), ids.end(), 0);
  if (shape.independent) {
    std::ranges::shuffle(std::span{ids}.first(shape.prefixes.ipv4), random);
    std::ranges::shuffle(std::span{ids}.last(shape.prefixes.ipv6), random);
  }
  return ids;
}

Feed make_feed(std::uint32_t index, const Shape& shape, const std::vector<Key>& keys,
               const std::vector<Origin>& origins, Random random) {
  Feed feed{.peer = provider(index), .offers = std::vector<Offer>(keys.size())};
  std::vector<Group> groups = make_groups(origins, make_placement(shape, random), random);
  if (shape.watched_apart) {
    for (Group& group : groups) {
      std::erase_if(group.ids, [&](PrefixId id) { return is_watched(id) != (index == 0); });
    }
    std::erase_if(groups, [](const Group& group) { return group.ids.empty(); });
  }
  groups.push_back({&origins.front(), {static_cast<PrefixId>(keys.size() - shape.feeds + index)}});
  feed.attribute_sets = groups.size();
  std::vector<Key> members;
  for (const Group& group : groups) {
    Route route = make_route(feed.peer, *group.origin, shape.heavy_attributes, random);
    if (shape.first_feed_wins && index == 0) {
      route.origin = 0;
      route.path = {feed.peer.asn, group.origin->asn};
    }
    const Offer offer = Offer::of(route);
    members.clear();
    for (const PrefixId id : group.ids) {
      feed.offers[id] = offer;
      members.push_back(keys[id]);
    }
    const std::size_t step = shape.one_prefix_an_update ? 1 : members.size();
    for (std::size_t first = 0; first < members.size(); first += step) {
      append_announcement(feed.stream, route, feed.peer.host,
                          std::span{members}.subspan(first, step));
    }
  }
  for (const Family family : all_families) {
    if (shape.prefixes[family] > 0) append_end_of_rib(feed.stream, family);
  }
  feed.stream.shrink_to_fit();
  return feed;
}

}  // namespace

Workload synthesize(const Shape& shape, std::uint64_t seed) {
  Random random{seed};
  if (shape.clients != Shape::Clients::none) return synthesize_clients(shape, random);
  KeyMaker maker;
  Workload workload{.families = {shape.prefixes.ipv4 > 0, shape.prefixes.ipv6 > 0}};
  const std::vector<Origin> origins = make_origins(shape, random, maker, workload);
  for (std::uint32_t index = 0; index < shape.feeds; ++index) {
    workload.keys.push_back(maker.fresh(family_of(workload.keys.front()), random));
    workload.origin_asns.push_back(origins.front().asn);
  }
  std::vector<std::future<Feed>> feeds;
  feeds.reserve(shape.feeds);
  for (std::uint32_t index = 0; index < shape.feeds; ++index) {
    feeds.push_back(std::async(std::launch::async, make_feed, index, shape,
                               std::cref(workload.keys), std::cref(origins), Random{random()}));
  }
  for (auto& feed : feeds) workload.feeds.push_back(feed.get());
  return workload;
}

}  // namespace kestrel::bench
