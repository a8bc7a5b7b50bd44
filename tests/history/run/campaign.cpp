#include "run/campaign.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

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

bool looks_settled(const Exchange& exchange, RouterId router) {
  if (!exchange.routers.is_running(router)) return true;
  const auto answer = exchange.routers.ask(router, "show", "summary");
  if (!answer) return false;
  const auto summary = nlohmann::json::parse(*answer);
  const auto possible =
      std::ranges::count_if(exchange.scenario.routers[router].links, [&](const Link& link) {
        return exchange.routers.is_running(link.neighbor) && !exchange.relay.is_cut(link.session);
      });
  return summary.at("settled") == true && summary.at("established") == possible;
}

// The routers' own word only says when to look. Whether they are right is for the checker.
bool looks_converged(const Exchange& exchange) {
  const auto quiet = [&] { return millis_now() - exchange.relay.last_update() > quiet_period; };
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    if (!quiet() || !looks_settled(exchange, router)) return false;
  }
  return quiet();
}

void checkpoint(Exchange& exchange, Millis least_wait) {
  const Millis stopped = millis_now();
  wait_until(exchange, stopped + least_wait);
  while (millis_now() < stopped + convergence_deadline && !looks_converged(exchange)) {
    wait_until(exchange, millis_now() + 200);
  }
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    exchange.inspector.record_table(router, TableKind::final);
    if (!exchange.settings.fib || !exchange.routers.is_running(router)) continue;
    const Bytes table = read_kernel_table(exchange.scenario, exchange.network, router);
    exchange.record.write(
        {.kind = Kind::table, .side = std::to_underlying(TableKind::kernel), .subject = router},
        table);
  }
  exchange.record.write({.kind = Kind::checkpoint, .value = stopped});
}

void play(Exchange& exchange, const Plan& plan) {
  const Millis start = millis_now();
  for (const auto& [offset, action] : plan) {
    wait_until(exchange, start + offset);
    action();
  }
}

}  // namespace

void record_campaign(const Campaign& campaign) {
  begin_record(campaign.folder, campaign.scenario, campaign.settings);
  enter_private_network();
  Exchange exchange{campaign.folder, campaign.settings, campaign.daemon};
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    exchange.routers.start(router);
  }
  checkpoint(exchange, 0);

  Planner planner{exchange};
  for (int done = 0; done < campaign.faults;) {
    fmt::print(stderr, "{:7.1f} s: {} of {} faults played\n", to_seconds(millis_now()), done,
               campaign.faults);
    const int faults = std::min(campaign.faults_per_round, campaign.faults - done);
    play(exchange,
         planner.next_round(campaign.round_seconds * 1000, faults, campaign.changes_per_second));
    // Until the deadline has passed, a silent session may rightly count as either up or down.
    checkpoint(exchange, campaign.settings.deadline() + 1'000);
    done += faults;
  }
  exchange.record.write({.kind = Kind::finished});
}

}  // namespace history
