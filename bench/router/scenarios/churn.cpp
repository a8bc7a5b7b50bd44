#include <cmath>
#include <random>

#include "scenarios/scenarios.hpp"
#include "scenarios/script.hpp"

namespace kestrel::bench {
namespace {

constexpr double step_seconds = 2;
constexpr double allowed_p99_ms = 200;
constexpr double lowest_rate = 500;
constexpr double highest_rate = 8'192'000;
constexpr std::size_t slow_bytes_a_second = 100'000;

bool sustains(Trial& trial, std::size_t receivers, double rate, std::mt19937_64& random) {
  // As at a route collector, the busiest 1% of changing prefixes get a quarter of the changes.
  constexpr double skew = 3.3;
  const std::size_t watched = trial.context().workload.keys.size() / watch_stride;
  Script script{trial};
  for (auto left = static_cast<std::size_t>(rate * step_seconds); left > 0; --left) {
    const double place = std::pow(std::uniform_real_distribution{}(random), skew);
    const auto rank = static_cast<std::size_t>(place * static_cast<double>(watched));
    script.announce(rank * 1'000'003 % watched * watch_stride);
  }
  // At high rates the receivers share the timing, with every change timed by at least one.
  script.play(rate, std::clamp<std::size_t>(static_cast<std::size_t>(rate / 20'000), 1, receivers));
  script.settle();
  return script.p99(receivers, [](const Script::Event&) { return true; }) < allowed_p99_ms;
}

// Raises the rate until it fails twice running, then narrows it to 9%.
double find_highest_rate(Trial& trial, std::size_t receivers) {
  std::mt19937_64 random{trial.context().seed};
  const auto holds = [&](double rate) {
    if (sustains(trial, receivers, rate, random)) return true;
    return sustains(trial, receivers, rate, random);  // one hiccup of the machine is forgiven
  };
  double good = 0;
  for (double rate = lowest_rate; rate <= highest_rate && holds(rate); rate *= 4) good = rate;
  for (double factor = 2; factor > 1.08 && good > 0 && good < highest_rate;
       factor = std::sqrt(factor)) {
    if (holds(good * factor)) good *= factor;
  }
  return good;
}

}  // namespace

void run_churn(const Context& context, Setup setup) {
  const std::size_t receivers = setup.peers.size();
  setup.peers.push_back(customer(receivers));
  Trial trial{context, std::move(setup)};
  trial.bring_up(1);
  trial.expect_best();
  trial.load();
  context.record("highest rate, changes/s", find_highest_rate(trial, receivers));

  // The slow neighbor would need minutes for the table, so it is behind throughout.
  const std::size_t slow = trial.crowd().size() - 1;
  const auto limit = [&](std::size_t bytes_a_tick) {
    trial.crowd().with(slow, [&](Speaker& speaker) { speaker.limit_reading(bytes_a_tick); });
  };
  limit(slow_bytes_a_second * Crowd::tick.count() / 1000);
  trial.connect(slow);
  const double rate = find_highest_rate(trial, receivers);
  limit(Speaker::unlimited);
  trial.wait_until_right();
  context.record("the same with a slow neighbor, changes/s", rate);
  context.record("peak memory, MiB", trial.process().peak_mebibytes());
}

}  // namespace kestrel::bench
