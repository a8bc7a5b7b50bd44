#include <csignal>

#include "scenarios/scenarios.hpp"

// The first feed's routes come and go, while the second offers every prefix throughout.

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

// At the receiver that was sent most, since the last call.
void record_withdrawals(Trial& trial, const std::string& event) {
  std::size_t most = 0;
  for (std::size_t index = 0; index < trial.crowd().size(); ++index) {
    trial.crowd().with(index, [&](Speaker& speaker) {
      if (auto& ledger = speaker.ledger()) most = std::max(most, ledger->take_needless());
    });
  }
  trial.context().record(event + ", routes withdrawn", static_cast<double>(most));
}

void die_while_sending(Trial& trial) {
  trial.time([&] {
    const std::jthread sender{
        [&] { trial.crowd().send(0, trial.context().workload.feeds[0].stream); }};
    std::this_thread::sleep_for(200ms);
    trial.crowd().close(0);
  });
  record_withdrawals(trial, "a provider dies while sending");
}

// As a control group's quota does it.
void allow_a_tenth_of_a_core(const std::stop_token& stop, const Process& process) {
  while (!stop.stop_requested()) {
    process.signal(SIGSTOP);
    std::this_thread::sleep_for(90ms);
    process.signal(SIGCONT);
    std::this_thread::sleep_for(10ms);
  }
}

void withdraw_while_starved(Trial& trial) {
  const Workload& workload = trial.context().workload;
  trial.connect(0);
  trial.expect_best();
  trial.time([&] { trial.crowd().send(0, workload.feeds[0].stream); });
  Stream withdrawals;
  append_withdrawals(withdrawals, workload.keys);
  trial.expect_best(1);
  const std::jthread quota{allow_a_tenth_of_a_core, std::cref(trial.process())};
  const Cost cost = trial.time([&] { trial.crowd().send(0, withdrawals); });
  const std::string event = "it withdraws all from a router with a tenth of a core";
  record_withdrawals(trial, event);
  trial.context().record(event + ", s", cost.seconds);
}

}  // namespace

void run_backups(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best(1);
  trial.time([&] { trial.crowd().send(1, context.workload.feeds[1].stream); });
  die_while_sending(trial);
  withdraw_while_starved(trial);
}

}  // namespace kestrel::bench
