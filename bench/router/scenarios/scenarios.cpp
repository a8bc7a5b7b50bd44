#include "scenarios/scenarios.hpp"

#include <algorithm>

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

void run_load(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best();
  load_and_record(trial);
}

void run_internal(const Context& context, Setup setup) {
  for (Peer& peer : setup.peers) peer.asn = router_asn;
  run_load(context, std::move(setup));
}

void run_unshared(const Context& context, Setup setup) {
  std::uint16_t tag = 0;
  for (Peer& peer : setup.peers) peer.tag = ++tag;
  run_load(context, std::move(setup));
}

std::size_t count_attribute_sets(const Expectation& expectation) {
  std::vector<Fingerprint> all(expectation.size());
  for (PrefixId id = 0; id < all.size(); ++id) all[id] = expectation[id];
  std::ranges::sort(all);
  return all.size() - std::ranges::unique(all).size();
}

void record_resend(Trial& trial) {
  Crowd& crowd = trial.crowd();
  const std::size_t last = crowd.size() - 1;
  const Time start = resend(trial, last).first;
  trial.wait_until_right();
  trial.wait_until_idle();
  const auto sets = static_cast<double>(count_attribute_sets(crowd.expectation()));
  crowd.with(last, [&](Speaker& speaker) {
    trial.context().record("resend, s", seconds(speaker.ledger()->right_since() - start));
    trial.context().record("resend, UPDATEs an attribute set",
                           static_cast<double>(speaker.tally().updates) / sets);
  });
}

void run_border(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best();
  load_and_record(trial);
  record_resend(trial);
  trial.expect_best(1);
  context.record("failover, s", trial.time([&] { trial.crowd().close(0); }).seconds);
  context.record("peak memory by the end, MiB", trial.process().peak_mebibytes());
}

void run_inner(const Context& context, Setup setup) {
  if (!context.router.runs_inner_routers()) return;
  std::uint32_t index = 0;
  for (Peer& peer : setup.peers) peer.router = inner_host(index++);
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best();
  load_and_record(trial);
  trial.expect_best(1);
  const Cost failover = trial.time([&] { trial.crowd().close(0); });
  context.record("failover, s", failover.seconds);
  context.record("failover's CPU, s", failover.cpu_seconds);
}

void run_queries(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best();
  trial.load();
  const std::vector<Key>& keys = context.workload.keys;

  const auto [all_seconds, listing] = trial.ask(context.router.show(std::nullopt));
  if (std::ranges::count(listing, '\n') < std::ssize(keys)) {
    throw std::runtime_error{"the listing has fewer lines than the table has routes"};
  }
  context.record("show routes, s", all_seconds);

  const Key key = keys[keys.size() / 2];
  const auto [one_seconds, answer] = trial.ask(context.router.show(key));
  if (!answer.contains(to_string(key))) throw std::runtime_error{"no route shown: " + answer};
  context.record("show route, ms", 1000 * one_seconds);

  constexpr auto rest = 9s;
  std::this_thread::sleep_for(rest);  // for clean-up that a router has put off
  const double cpu = trial.process().cpu_seconds();
  std::this_thread::sleep_for(rest);
  context.record("idle CPU, ms a minute",
                 (trial.process().cpu_seconds() - cpu) * 1000 * seconds(1min) / seconds(rest));
}

void run_originated(const Context& context, Setup setup) {
  const std::vector<Key>& keys = context.workload.keys;
  setup.originated.assign(keys.begin() + 1, keys.end());
  Trial trial{context, std::move(setup)};
  const Fingerprint own = fingerprint(Route{});
  trial.crowd().expect([&](PrefixId id) { return id == 0 ? no_route : own; });
  const Cost start = trial.time([&] {
    trial.start_router();
    trial.connect(0);
  });
  context.record("start-up, s", start.seconds);
  context.record("peak memory, MiB", trial.process().peak_mebibytes());

  Setup changed = trial.setup();
  changed.originated.front() = keys.front();
  trial.crowd().expect([&](PrefixId id) { return id == 1 ? no_route : own; });
  context.record("reload of one prefix, s", trial.reload(changed).seconds);
}

Shape with(bool Shape::* feature, Shape shape) {
  shape.*feature = true;
  return shape;
}

}  // namespace

void load_and_record(Trial& trial) {
  const Cost cost = trial.load();
  trial.context().record("time, s", cost.seconds);
  trial.context().record("CPU, s", cost.cpu_seconds);
  trial.context().record("peak memory, MiB", trial.process().peak_mebibytes());
}

std::pair<Time, Time> resend(Trial& trial, std::size_t index) {
  Crowd& crowd = trial.crowd();
  crowd.close(index);
  std::this_thread::sleep_for(100ms);
  trial.connect(index);
  trial.wait_until([&] {
    return crowd.with(index,
                      [](Speaker& speaker) { return speaker.ledger()->wrong_unwatched() == 0; });
  });
  return crowd.with(index, [](Speaker& speaker) {
    return std::pair{speaker.tally().established, speaker.ledger()->unwatched_right_since()};
  });
}

const std::vector<Scenario>& all_scenarios() {
  constexpr PerFamily<std::uint32_t> full{.ipv4 = 900'000};
  constexpr Shape overlapping{
      .feeds = 600, .prefixes = {.ipv4 = 200'000}, .clients = Shape::Clients::overlapping};
  constexpr Shape equal{
      .feeds = 700, .prefixes = {.ipv4 = 400'400}, .clients = Shape::Clients::equal};
  static const std::vector<Scenario> scenarios{
      {"transfer", {.prefixes = full}, 1, run_load},
      {"border", {.feeds = 4, .prefixes = full}, 36, run_border},
      {"wide", {.feeds = 40, .prefixes = {.ipv4 = 100'000}}, 1, run_load},
      {"wide-full", {.feeds = 40, .prefixes = {1'200'000, 300'000}}, 1, run_load},
      {"delays", {.feeds = 2, .prefixes = full}, 36, run_delays},
      {"backups", {.feeds = 2, .prefixes = full, .first_feed_wins = true}, 36, run_backups},
      {"jobs", {.feeds = 5, .prefixes = full, .watched_apart = true}, 4, run_jobs},
      {"churn", {.feeds = 2, .prefixes = full}, 36, run_churn},
      {"real", {}, 1, run_load},
      {"real-fan-out", {}, 36, run_load},
      {"filtered", {.feeds = 4, .prefixes = full}, 36, run_filtered},
      {"independent", {.feeds = 4, .prefixes = full, .independent = true}, 36, run_border},
      {"ipv6", {.prefixes = {.ipv6 = 900'000}}, 1, run_load},
      {"internal", {.prefixes = full}, 8, run_internal},
      {"inner", {.feeds = 4, .prefixes = full}, 3, run_inner},
      {"unshared", {.prefixes = full}, 8, run_unshared},
      {"unpacked", {.prefixes = full, .one_prefix_an_update = true}, 1, run_load},
      {"heavy", {.prefixes = full, .heavy_attributes = true}, 1, run_load},
      {"small", {.feeds = 4, .prefixes = {.ipv4 = 1000}}, 36, run_load},
      {"many", {.prefixes = {.ipv4 = 10'000}}, 1000, run_load},
      {"huge", {.prefixes = {.ipv4 = 9'000'000}}, 1, run_load},
      {"originated", {.feeds = 0, .prefixes = full}, 1, run_originated},
      {"queries", {.prefixes = full}, 1, run_queries},
      {"route-server", overlapping, 0, run_route_server_and_drop},
      {"route-server-equal", equal, 0, run_route_server},
      {"route-server-uniform", with(&Shape::one_set_a_client, equal), 0, run_route_server},
      {"route-server-filtered", with(&Shape::control_communities, overlapping), 0,
       run_route_server_filtered},
  };
  return scenarios;
}

}  // namespace kestrel::bench
