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

// What the router says, unless that is "settled, and every possible session is up".
std::optional<std::string> objection_of(const Exchange& exchange, RouterId router) {
  if (!exchange.routers.is_running(router)) return std::nullopt;
  const auto answer = exchange.routers.ask(router, "show", "summary");
  if (!answer) return "nothing";
  const auto summary = nlohmann::json::parse(*answer);
  const auto possible =
      std::ranges::count_if(exchange.scenario.routers[router].links, [&](const Link& link) {
        return exchange.routers.is_running(link.neighbor) && !exchange.relay.is_cut(link.session);
      });
  if (summary.at("settled") == true && summary.at("established") == possible) return std::nullopt;
  return fmt::format("{}, with {} sessions possible", summary.dump(), possible);
}

void record_objections(Exchange& exchange) {
  for (RouterId router = 0; router < exchange.scenario.routers.size(); ++router) {
    // It may be busy with a keepalive, so only an objection that is repeated counts.
    if (!objection_of(exchange, router)) continue;
    wait_until(exchange, millis_now() + 50);
    if (const auto objection = objection_of(exchange, router)) {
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

void checkpoint(Exchange& exchange, Millis least_wait) {
  const Millis stopped = millis_now();
  wait_until(exchange, stopped + least_wait);
  while (!looks_converged(exchange)) {
    if (millis_now() > stopped + convergence_deadline) {
      record_objections(exchange);
      break;
    }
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
