#include "run/campaign.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "run/heartbeat.hpp"
#include "run/kernel_table.hpp"
#include "run/planner.hpp"

namespace history {
namespace {

constexpr Millis quiet_period = 1'500;

void wait_until(Exchange& exchange, Millis time) {
  for (Millis left = 0; (left = time - millis_now()) > 0;) {
    std::this_thread::sleep_for(std::chrono::milliseconds{std::min(left, 20)});
    exchange.routers.tend();
  }
}

// What the router says, unless that is "settled, and every possible session is up and not poor".
std::optional<std::string> objection_of(const Exchange& exchange, RouterId router) {
  if (!exchange.routers.is_running(router) || !exchange.scenario.routers[router].is_kestrel())
    return std::nullopt;
  const auto answer = exchange.routers.ask(router, {"show", "summary"});
  if (!answer) return "nothing";
  const auto summary = nlohmann::json::parse(*answer);
  const auto possible =
      std::ranges::count_if(exchange.scenario.routers[router].links, [&](const Link& link) {
        return exchange.routers.is_running(link.neighbor) && !exchange.relay.is_cut(link.session);
      });
  // A host does not know what the others suffer, so there the sessions are left to the checker.
  const bool all_up = exchange.hosts.are_several() || summary.at("established") == possible;
  if (summary.at("settled") == true && all_up && summary.value("poor_links", 0) == 0)
    return std::nullopt;
  return all_up ? summary.dump()
                : fmt::format("{}, with {} sessions possible", summary.dump(), possible);
}

void record_objections(Exchange& exchange) {
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    // It may be busy with a keepalive or the bait, so only an objection that lasts counts.
    auto objection = objection_of(exchange, router);
    for (int asked = 1; objection && asked < 6; ++asked) {
      wait_until(exchange, millis_now() + 70);
      objection = objection_of(exchange, router);
    }
    if (objection) {
      exchange.record.write({.kind = Kind::unsettled, .subject = router},
                            std::as_bytes(std::span{*objection}));
    }
  }
}

// The routers' own word only says when to look. Whether they are right is for the checker.
bool looks_converged(const Exchange& exchange) {
  const auto quiet = [&] { return millis_now() - exchange.relay.last_update() > quiet_period; };
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    if (!quiet() || objection_of(exchange, router)) return false;
  }
  return quiet();
}

void wait_for_convergence(Exchange& exchange, Millis stopped) {
  while (!looks_converged(exchange)) {
    if (millis_now() > stopped + convergence_deadline) {
      record_objections(exchange);
      return;
    }
    wait_until(exchange, millis_now() + 200);
  }
}

void record_final_tables(Exchange& exchange) {
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    exchange.inspector.record_table(router, TableKind::final);
    if (!exchange.settings.fib || exchange.scenario.routers[router].is_route_server ||
        !exchange.routers.is_running(router))
      continue;
    const Bytes table = read_kernel_table(exchange.scenario, exchange.network, router);
    exchange.record.write(
        {.kind = Kind::table, .side = std::to_underlying(TableKind::kernel), .subject = router},
        table);
  }
}

// These two return the time at which the next round begins.
Millis checkpoint_when_quiet(Exchange& exchange, Millis least_wait) {
  const Millis stopped = millis_now();
  wait_until(exchange, stopped + least_wait);
  wait_for_convergence(exchange, stopped);
  record_final_tables(exchange);
  exchange.record.write({.kind = Kind::checkpoint, .value = stopped});
  return millis_now();
}

Millis checkpoint_by_the_clock(Exchange& exchange, Millis stopped, Millis window) {
  const Millis next_round = stopped + window + (window / 4);
  wait_until(exchange, stopped + window);
  if (millis_now() < next_round) {  // a host that was away may be rounds behind
    record_objections(exchange);
    record_final_tables(exchange);
  }
  exchange.record.write(
      {.kind = Kind::checkpoint, .subject = exchange.hosts.own, .value = stopped});
  wait_until(exchange, next_round);
  return next_round;
}

void play_rounds(Exchange& exchange, const Campaign& campaign) {
  const auto checkpoint = [&](Millis stopped, Millis least_wait) {
    return exchange.hosts.are_several()
               ? checkpoint_by_the_clock(exchange, stopped, campaign.window_seconds * 1000)
               : checkpoint_when_quiet(exchange, least_wait);
  };
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    exchange.routers.start(router);
  }
  Millis start = checkpoint(0, 0);
  const Millis length = campaign.round_seconds * 1000;
  Planner planner{exchange};
  for (int done = 0; done < campaign.faults; done += campaign.faults_per_round) {
    fmt::print(stderr, "{:7.1f} s: {} of {} faults played\n", to_seconds(millis_now()), done,
               campaign.faults);
    const int faults = std::min(campaign.faults_per_round, campaign.faults - done);
    exchange.floods.flow_until(start + length);
    for (const auto& [offset, action] :
         planner.next_round(length, faults, campaign.changes_per_second)) {
      wait_until(exchange, start + offset);
      action();
    }
    // Until the deadline has passed, a silent session may rightly count as either up or down.
    start = checkpoint(start + length, campaign.settings.deadline() + 1'000);
  }
  exchange.record.write({.kind = Kind::finished, .subject = exchange.hosts.own});
}

void record_share(const Campaign& campaign, const Scenario& scenario, Hosts& hosts) {
  if (campaign.window_seconds * 1000 <= campaign.settings.deadline()) {
    throw std::runtime_error("--window must be longer than the hold time + 5 s");
  }
  const auto folder = [&] {
    return campaign.folder / fmt::format("host{}-run{}", hosts.own, hosts.earlier_runs + 1);
  };
  while (std::filesystem::exists(folder())) ++hosts.earlier_runs;
  set_clock(campaign.settings.start_at);
  enter_private_network(hosts);
  begin_record(folder(), campaign.scenario, campaign.settings);
  Exchange exchange{scenario, campaign.settings, hosts, folder(), campaign.daemon};
  wait_until(exchange, 0);
  const Heartbeat heartbeat{hosts, exchange.record};
  play_rounds(exchange, campaign);
  wait_until(exchange, millis_now() + 2'000);  // no host may leave before the first has finished
}

}  // namespace

void record_campaign(const Campaign& campaign) {
  Scenario scenario{campaign.scenario, campaign.settings.features, campaign.settings.seed};
  scenario.prefixes.sample(campaign.settings.features.sample, scenario.bait);
  Hosts hosts{scenario, campaign.settings, campaign.hosts, campaign.host_index};
  if (hosts.are_several()) {
    record_share(campaign, scenario, hosts);
    return;
  }
  begin_record(campaign.folder, campaign.scenario, campaign.settings);
  enter_private_network(hosts);
  Exchange exchange{scenario, campaign.settings, hosts, campaign.folder, campaign.daemon};
  play_rounds(exchange, campaign);
}

}  // namespace history
