#include "shell/control/doctor/oscillation.hpp"

#include <ranges>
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
constexpr std::size_t most_candidates = 3;             // of each kind
constexpr std::size_t fewest_prefixes_in_a_feed = 10;  // that have setbacks

bool is_setback(const Event& event) {
  return event.cause == Cause::withdrawn || event.cause == Cause::updated ||
         event.cause == Cause::rejected;
}

// Sessions and links that flap have findings of their own, and a reload is meant.
bool is_restless(const Event& event, Instant now) {
  return event.end + time_of_oscillation >= now &&
         (is_setback(event) || event.cause == Cause::announced);
}

// Tells whether an event concerns a route of our own, or of a neighbor that we serve.
class Nearness {
 public:
  explicit Nearness(const Router& router) {
    for (const auto& neighbor : router.neighbors()) {
      const SessionConfig& session = neighbor->config().session;
      if (has_trait(session.relationship, trait::gets_transit) ||
          session.relationship == Relationship::route_server_client)
        served_.insert(session.address);
    }
  }

  bool operator()(const Event& event) const {
    const bool has_successor = event.kind != Event::Kind::went && event.has_one_successor;
    return is_near(event.neighbor) || (has_successor && is_near(event.successor));
  }

 private:
  [[nodiscard]] bool is_near(const std::optional<Address>& source) const {
    return !source || served_.contains(*source);
  }

  std::set<Address> served_;
};

void judge_prefix(const Router& router, const Prefix& prefix, std::size_t setbacks_needed,
                  Look& look) {
  std::set<std::int64_t> seconds;
  std::size_t changes = 0;
  std::vector<const Event*> setbacks;
  const ChangeLog::Past past =
      router.change_log().past_of(prefix, router.selection().prefixes().find(prefix));
  for (const Event* event : past.events) {
    if (!is_restless(*event, look.now)) continue;
    ++changes;
    seconds.insert(event->time.time_since_epoch() / Seconds{1});
    if (is_setback(*event)) setbacks.push_back(event);
  }
  if (setbacks.size() < setbacks_needed || setbacks.back()->end + time_to_count_as_calm < look.now)
    return;
  if (seconds.size() < fewest_restless_seconds && changes < fewest_changes_in_a_burst) return;
  const std::optional<Address> source = setbacks.back()->neighbor;
  const Neighbor* neighbor = source ? only_neighbor_at(router, *source) : nullptr;
  std::string culprit = source ? to_string(*source) : "this router";
  if (neighbor != nullptr) culprit = neighbor->config().name;
  look.report(
      {"oscillating_prefix",
       fmt::format("The route to {} has changed {} times in two minutes, lately because of {}.",
                   to_string(prefix), changes, culprit),
       "`kestrelctl history` shows how. If it goes round the same paths, networks prefer each "
       "other's routes in a ring, and one must change its preferences. Otherwise tell its origin.",
       neighbor, prefix});
}

}  // namespace

// Some prefix on the Internet always flaps, and may cause most of a feed's changes. So a distant
// one counts only on a router that is otherwise calm: few prefixes change, or they change together.
void check_oscillation(const Router& router, Look& look) {
  std::set<Prefix> judged;
  const auto judge_busiest = [&](const Churn& churn, std::size_t setbacks_needed) {
    for (const auto& [prefix, changes] : churn.prefixes() | std::views::take(most_candidates)) {
      if (changes >= setbacks_needed && judged.insert(prefix).second)
        judge_prefix(router, prefix, setbacks_needed, look);
    }
  };
  const auto count = [&](const Churn::Filter& filter) {
    return Churn{router.change_log(), router.selection().prefixes(), filter,
                 fewest_prefixes_in_a_feed};
  };
  const Nearness is_near{router};
  judge_busiest(
      count([&](const Event& event) { return is_restless(event, look.now) && is_near(event); }),
      fewest_setbacks);
  const Churn setbacks =
      count([&](const Event& event) { return is_restless(event, look.now) && is_setback(event); });
  const bool are_few = setbacks.prefixes().size() < fewest_prefixes_in_a_feed;
  const std::size_t nearly_all = setbacks.event_count() * 9 / 10;
  judge_busiest(setbacks, are_few ? fewest_setbacks : std::max(fewest_setbacks, nearly_all));
}

}  // namespace kestrel::control
