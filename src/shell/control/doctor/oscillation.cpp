#include "shell/control/doctor/oscillation.hpp"

#include <set>

#include "core/router/churn.hpp"
#include "shell/control/commands/churn.hpp"

namespace kestrel::control {
namespace {

// A start or a failure brings a prefix a few changes in a few seconds. One that oscillates changes
// in many different seconds, or very often, and has not stopped.
constexpr Duration time_of_oscillation = std::chrono::minutes{2};
constexpr Duration time_to_count_as_calm = Seconds{20};
constexpr std::size_t fewest_restless_seconds = 8;
constexpr std::size_t fewest_changes_in_a_burst = 30;
// No series of ever better routes is a cycle, however long it is.
constexpr std::size_t fewest_setbacks = 4;
constexpr std::size_t most_oscillating_prefixes = 5;

bool is_setback(const Event& event) {
  return event.cause == Cause::withdrawn || event.cause == Cause::updated ||
         event.cause == Cause::rejected;
}

}  // namespace

void check_oscillation(const Router& router, Look& look) {
  // Sessions and links that flap have findings of their own, and a reload is meant.
  const auto counts = [&](const Event& event) {
    return event.end + time_of_oscillation >= look.now &&
           (is_setback(event) || event.cause == Cause::announced);
  };
  const ChangeLog& log = router.change_log();
  const PrefixIndex& prefixes = router.selection().prefixes();
  const Churn churn{log, prefixes, counts, most_oscillating_prefixes};
  for (const auto& [prefix, changes] : churn.prefixes()) {
    if (changes < fewest_restless_seconds) return;
    std::set<std::int64_t> seconds;
    std::vector<const Event*> setbacks;
    const ChangeLog::Past past = log.past_of(prefix, prefixes.find(prefix));
    for (const Event* event : past.events) {
      if (!counts(*event)) continue;
      seconds.insert(event->time.time_since_epoch() / Seconds{1});
      if (is_setback(*event)) setbacks.push_back(event);
    }
    if (setbacks.size() < fewest_setbacks || setbacks.back()->end + time_to_count_as_calm < look.now)
      continue;
    if (seconds.size() < fewest_restless_seconds && changes < fewest_changes_in_a_burst) continue;
    const std::optional<Address> source = setbacks.back()->neighbor;
    const Neighbor* neighbor = source ? only_neighbor_at(router, *source) : nullptr;
    std::string culprit = source ? to_string(*source) : "this router";
    if (neighbor != nullptr) culprit = neighbor->config().name;
    look.report({"oscillating_prefix",
                 fmt::format("The route to {} has changed {} times in two minutes, lately because of {}.",
                             to_string(prefix), changes, culprit),
                 "`kestrelctl history` shows how. If it goes round the same paths, networks prefer "
                 "each other's routes in a ring, and one must change its preferences. Otherwise "
                 "tell its origin.",
                 neighbor, prefix});
  }
}

}  // namespace kestrel::control
