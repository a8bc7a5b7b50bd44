#include "lab/run/run.hpp"

#include <sched.h>
#include <sys/resource.h>

#include "lab/run/player.hpp"
#include "lab/run/work_folder.hpp"
#include "lab/support/interruption.hpp"
#include "lab/support/refusal.hpp"
#include "shell/io/descriptor_limit.hpp"

namespace kestrel::lab {
namespace {

// What fits in one request to a daemon.
constexpr std::size_t max_churning = 80'000;

void check_hosts(const Scenario& scenario, const RunOptions& options) {
  const std::size_t hosts = options.hosts.size();
  if (options.by_the_clock() && options.fleet.host >= hosts) {
    refuse("--host-index must be below the number of hosts, {}", hosts);
  }
  if (options.by_the_clock() && options.bfd && options.fleet.bird_share > 0) {
    refuse("--bfd with --bird works on one host only, since BIRD's BFD has a fixed port");
  }
  for (const Event& event : scenario.events) {
    if (event.concerns_hosts() && (hosts == 0 || std::ranges::any_of(event.group, [&](auto host) {
                                     return host >= hosts;
                                   }))) {
      refuse("events: {:?} does not fit the {} hosts of --hosts", event.text, hosts);
    }
  }
}

// Thousands of busy daemons must not make the events late. Children and other threads keep the
// usual priority, and without the privilege the lab does without.
void claim_resources() {
  allow_most_descriptors();
  const sched_param unused{};
  sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &unused);
  setpriority(PRIO_PROCESS, 0, -20);
}

void stay_up(Exchange& exchange, const std::filesystem::path& folder) {
  fmt::print(stderr,
             "\nThe exchange stays up until Ctrl-C. Look around with, for instance:\n"
             "  kestrelctl --socket {}/{}.sock show neighbors\n",
             folder.string(), exchange.scenario().routers.front().name);
  try {
    exchange.wait([] { return false; }, std::numeric_limits<UnixTime>::infinity());
  } catch (const Interrupted&) {
    fmt::print(stderr, "Stopping.\n");
  }
}

}  // namespace

void run(const RunOptions& options, const std::function<void(const Record&)>& report) {
  const Scenario scenario =
      parse_scenario(ScenarioText::read(options.scenario), options.link_delay_ms);
  check_hosts(scenario, options);
  if (options.forwarding && scenario.tails.size() > 1)
    refuse("prefixes: --forwarding takes no paths");
  const std::vector<Step> steps = plan_steps(scenario);
  std::vector<Prefix> churning = churning_prefixes(scenario, steps);
  if (churning.size() > max_churning) {
    fmt::print(stderr, "More than {} prefixes churn during faults, so the times include them.\n",
               max_churning);
    churning.clear();
  }

  claim_resources();
  catch_interruptions();
  WorkFolder folder{options.work_folder};
  Exchange exchange{scenario, options, folder.path(), std::move(churning)};
  try {
    const Record record = Player{exchange, options, steps}.play();
    report(record);
    if (!record.passed()) folder.keep();
    if (options.keep) stay_up(exchange, folder.path());
  } catch (const Refusal&) {
    folder.keep();
    throw;
  }
}

}  // namespace kestrel::lab
