#include <algorithm>

#include "scenarios/scenarios.hpp"

namespace kestrel::bench {
namespace {

// Which offers the server should have accepted.
struct Stage {
  std::optional<std::uint32_t> lost_client;
  // Each client's list lacks one in 50 of its prefixes, starting with this one.
  std::optional<std::uint32_t> first_unlisted;

  [[nodiscard]] bool accepts(const Workload& workload, PrefixId id, ClientOffer offer) const {
    const bool closing = id >= workload.keys.size() - workload.feeds.size();
    return workload.client_routes[offer.route].client != lost_client &&
           (closing || offer.place % 50 != first_unlisted);
  }
};

// What a client should hold, given a prefix's accepted routes, the best first.
Fingerprint route_for(std::uint32_t client, std::span<const ClientRoute* const> routes,
                      PathHiding hiding) {
  for (const ClientRoute* route : routes) {
    const bool named = std::ranges::count(route->named, client) > 0;
    const Fingerprint sent = named ? route->for_named : route->for_others;
    if (sent != no_route && route->client != client) return sent;
    if (hiding == PathHiding::behind_any_route) break;
    if (hiding == PathHiding::behind_own_route && sent != no_route) break;
  }
  return no_route;
}

void expect(Trial& trial, const Stage& stage) {
  constexpr std::uint32_t any_other_client = ~0U;
  const Workload& workload = trial.context().workload;
  const PathHiding hiding = trial.context().router.path_hiding();
  std::vector<Fingerprint> common(workload.keys.size());
  std::vector<Exceptions> exceptions(workload.feeds.size());
  std::vector<const ClientRoute*> routes;
  for (PrefixId id = 0; id < common.size(); ++id) {
    routes.clear();
    for (const ClientOffer offer : workload.client_offers[id]) {
      if (stage.accepts(workload, id, offer))
        routes.push_back(&workload.client_routes[offer.route]);
    }
    common[id] = route_for(any_other_client, routes, hiding);
    const auto consider = [&](std::uint32_t client) {
      const Fingerprint own = route_for(client, routes, hiding);
      if (own != common[id]) exceptions[client][id] = own;
    };
    for (const ClientRoute* route : routes) {
      consider(route->client);
      std::ranges::for_each(route->named, consider);
    }
  }
  trial.crowd().expect([&](PrefixId id) { return common[id]; }, std::move(exceptions));
}

std::vector<std::vector<Key>> client_lists(const Workload& workload, const Stage& stage) {
  std::vector<std::vector<Key>> lists(workload.feeds.size());
  for (PrefixId id = 0; id < workload.keys.size(); ++id) {
    for (const ClientOffer offer : workload.client_offers[id]) {
      if (!stage.accepts(workload, id, offer)) continue;
      lists[workload.client_routes[offer.route].client].push_back(workload.keys[id]);
    }
  }
  for (std::vector<Key>& list : lists) std::ranges::sort(list);
  return lists;
}

void load(Trial& trial, const Stage& stage) {
  const Time start = Clock::now();
  trial.bring_up();
  // Some makes need longer to read the lists than to use them.
  if (stage.first_unlisted) trial.context().record("start-up, s", seconds(Clock::now() - start));
  expect(trial, stage);
  load_and_record(trial);
  double bytes = 0;
  for (std::size_t index = 0; index < trial.crowd().size(); ++index) {
    bytes += trial.crowd().with(index, [](Speaker& speaker) { return speaker.tally().bytes; });
  }
  trial.context().record("sent, MiB", bytes / (1U << 20U));
}

}  // namespace

void run_route_server(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  load(trial, {});
}

void run_route_server_and_drop(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  load(trial, {});
  expect(trial, {.lost_client = 0});
  context.record("the biggest drops, s", trial.time([&] { trial.crowd().close(0); }).seconds);
}

void run_route_server_filtered(const Context& context, Setup setup) {
  const Stage before{.first_unlisted = 0};
  const Stage after{.first_unlisted = 1};
  setup.client_lists = client_lists(context.workload, before);
  Trial trial{context, std::move(setup)};
  load(trial, before);

  Setup changed = trial.setup();
  changed.client_lists = client_lists(context.workload, after);
  expect(trial, after);
  const auto reload = trial.prepare_reload(changed);
  // The clients read nothing while they were told what to expect.
  std::this_thread::sleep_for(2 * Crowd::tick);
  trial.take_lateness(trial.crowd().size());
  context.record("reload of every list, s", trial.time(reload).seconds);
  context.record("latest keepalive, ms", 1000 * trial.take_lateness(trial.crowd().size()));
}

}  // namespace kestrel::bench
