#include <algorithm>

#include "scenarios/scenarios.hpp"
#include "scenarios/script.hpp"

// Each watched prefix changes once: it gets a new path, or loses its only route, or falls back to
// the second feed's.

namespace kestrel::bench {
namespace {

using namespace std::chrono_literals;

constexpr double changes_a_second = 900;
constexpr std::array kind_names{"path change", "final withdrawal", "fall-back"};
enum class Kind : std::uint8_t { path_change, final_withdrawal, fall_back };

Kind kind_of(PrefixId id) { return static_cast<Kind>(id / watch_stride % kind_names.size()); }

// Makes the first feed's route the best, and the only one where its withdrawal is to be final.
void prepare(Trial& trial, std::span<const PrefixId> ids) {
  Script script{trial};
  Stream withdrawals;
  for (const PrefixId id : ids) {
    script.announce(id);
    if (kind_of(id) != Kind::final_withdrawal) continue;
    append_withdrawal(withdrawals, trial.context().workload.keys[id]);
  }
  script.play(1e6);
  script.settle();
  trial.crowd().send(1, withdrawals);
  trial.wait_until_idle();
}

Script write_script(Trial& trial, std::span<const PrefixId> ids) {
  Script script{trial};
  for (const PrefixId id : ids) {
    if (kind_of(id) == Kind::path_change) {
      script.announce(id);
    } else {
      const bool final = kind_of(id) == Kind::final_withdrawal;
      script.withdraw(id, final ? no_route : trial.context().workload.best(id, 1));
    }
  }
  return script;
}

using Window = std::pair<Time, Time>;

// The last receiver is left out: it is the one that reconnects.
void record(Trial& trial, Script& script, const std::string& when,
            std::span<const Window> windows) {
  script.settle();
  const std::size_t receivers = trial.crowd().size() - trial.context().workload.feeds.size() - 1;
  for (std::size_t kind = 0; kind < kind_names.size(); ++kind) {
    const auto counts = [&](const Script::Event& event) {
      return kind_of(event.id) == static_cast<Kind>(kind) &&
             std::ranges::any_of(windows, [&](const Window& window) {
               return window.first <= event.due && event.due <= window.second;
             });
    };
    trial.context().record(std::string{kind_names[kind]} + when + ", p99 ms",
                           script.p99(receivers, counts));
  }
}

// Resends again and again, until they add up to long enough for a percentile.
std::vector<Window> play_during_resends(Trial& trial, Script& script) {
  const std::jthread player{
      [&](const std::stop_token& stop) { script.play(changes_a_second, 1, stop); }};
  std::vector<Window> windows;
  Clock::duration total{};
  for (const Time give_up = Clock::now() + 20s; total < 2s && Clock::now() < give_up;) {
    windows.push_back(resend(trial, trial.crowd().size() - 1));
    total += windows.back().second - windows.back().first;
  }
  return windows;
}

}  // namespace

void run_delays(const Context& context, Setup setup) {
  Trial trial{context, std::move(setup)};
  trial.bring_up();
  trial.expect_best();
  trial.load();
  std::vector<PrefixId> watched;
  const std::size_t shared = context.workload.keys.size() - context.workload.feeds.size();
  for (PrefixId id = 0; id < shared; id += watch_stride) watched.push_back(id);
  prepare(trial, watched);
  trial.crowd().stay_awake();

  const std::size_t idle_events = watched.size() / 8;
  Script idle = write_script(trial, std::span{watched}.first(idle_events));
  idle.play(changes_a_second);
  record(trial, idle, " when idle", std::array{Window{Time::min(), Time::max()}});

  Script busy = write_script(trial, std::span{watched}.subspan(idle_events));
  const std::vector<Window> windows = play_during_resends(trial, busy);
  record(trial, busy, " during a resend", windows);
}

}  // namespace kestrel::bench
