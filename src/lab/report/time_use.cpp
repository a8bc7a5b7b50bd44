#include "lab/report/time_use.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace kestrel::lab {
namespace {

// Estimates of the least that today's processors need (journal/where-the-time-goes.md).
constexpr double ns_per_changed_route = 10;  // a cold cache line, with several under way at once
constexpr double ns_per_first_route = 44;    // the same, and receiving, hashing and sending it
constexpr double us_per_send = 20;

double time_until_done(std::vector<float> finishes, std::size_t percent) {
  std::ranges::sort(finishes);
  return finishes[(finishes.size() * percent + 99) / 100 - 1];
}

Counters load_between(const Episode& episode, double from, double to) {
  Counters sum;
  for (const HostLoad& load : episode.loads) sum.add(load.curve.between(from, to));
  return sum;
}

// A host that was restarted has several loads.
unsigned count_cores(const Episode& episode) {
  std::map<std::size_t, unsigned> by_host;
  for (const HostLoad& load : episode.loads) by_host[load.host] = load.cores;
  unsigned sum = 0;
  for (const auto& [host, cores] : by_host) sum += cores;
  return sum;
}

std::optional<LeastWork> whole_least_work(const Record& record, const Episode& episode) {
  if (episode.least_work.size() != record.hosts) return std::nullopt;
  LeastWork whole;
  for (const auto& [host, part] : episode.least_work) whole += part;
  return whole;
}

double least_core_seconds(const LeastWork& least, bool is_cold_start) {
  const double ns_per_route = is_cold_start ? ns_per_first_route : ns_per_changed_route;
  return static_cast<double>(least.route_changes) * ns_per_route / 1e9 +
         static_cast<double>(least.sends) * us_per_send / 1e6;
}

Parts as_shares(Parts parts) {
  double sum = 0;
  for (Part& part : parts) sum += part.amount = std::max(0.0, part.amount);
  if (sum <= 0) return {};
  for (Part& part : parts) part.amount /= sum;
  return parts;
}

// Then the routes that a sleeping router lacks are in some queue. A long queue alone is no
// evidence: one UPDATE that wakes every daemon makes one, between idle times.
bool is_saturated(const Counters& load, double core_seconds) {
  constexpr double most_idle = 0.1;
  return load[Counter::queued] > core_seconds && load[Counter::idle] < most_idle * core_seconds;
}

// Gives each moment up to the last change to the first cause that has evidence.
Parts split_wait(const Episode& episode, unsigned cores) {
  using enum Counter;
  constexpr int moments = 500;
  const double length = episode.clean() / moments;
  const bool came_up = episode.awaited.state == "up";
  const double redialled = std::max(came_up ? episode.awaited.at : 0, episode.lacked_link);
  const double detected = came_up || episode.detection < 0 ? episode.detection : episode.awaited.at;
  double detection = 0;
  double redial = 0;
  double penalty = 0;
  double hold = 0;
  double core = 0;
  double work = 0;
  double unknown = 0;
  for (int moment = 0; moment < moments; ++moment) {
    const double from = moment * length;
    const double middle = from + length / 2;
    if (middle < detected) {
      detection += length;
      continue;
    }
    const Counters own = episode.last_load.curve.between(from, from + length);
    const double ran = std::clamp(own[running], 0.0, length);
    const double stood = std::clamp(own[queued], 0.0, length - ran);
    const double slept = length - ran - stood;
    work += ran;
    core += stood;
    const auto is_now = [&](Stretch held) { return held.from <= middle && middle < held.to; };
    if (is_saturated(load_between(episode, from, from + length), cores * length)) {
      core += slept;
    } else if (middle < redialled) {
      redial += slept;
    } else if (middle < episode.avoided_link) {
      penalty += slept;
    } else {
      (std::ranges::any_of(episode.holds, is_now) ? hold : unknown) += slept;
    }
  }
  return {{"detection", detection}, {"redial", redial}, {"penalty", penalty}, {"hold", hold},
          {"core", core},           {"work", work},     {"unknown", unknown}};
}

}  // namespace

std::string_view TimeUse::waited_for() const {
  const Part longest = std::ranges::max(waits, {}, &Part::amount);
  return longest.amount > 0 ? longest.name : "unknown";
}

std::optional<TimeUse> time_use(const Record& record, const Episode& episode) {
  using enum Counter;
  if (episode.finishes.empty()) return std::nullopt;
  TimeUse use{.half = time_until_done(episode.finishes, 50),
              .ninety = time_until_done(episode.finishes, 90),
              .least = whole_least_work(record, episode),
              .core_count = count_cores(episode)};
  if (use.least && use.core_count > 0) {
    use.limit = least_core_seconds(*use.least, episode.step == 0) / use.core_count;
  }
  const Counters most = load_between(episode, 0, use.ninety);
  use.cores = as_shares({{"computing", most[computing]},
                         {"kernel", most[kernel]},
                         {"disk", most[disk]},
                         {"idle", most[idle]},
                         {"stolen", most[stolen]}});
  use.daemons = as_shares({{"running", most[running]},
                           {"queued", most[queued]},
                           {"asleep", most[alive] - most[running] - most[queued]}});
  if (const Counters all = load_between(episode, 0, episode.clean()); all[alive] > 0) {
    const double daemons = all[alive] / episode.clean();
    use.turns = all[turns] / daemons;
    use.mean_running = all[running] / daemons;
  }
  use.waits = split_wait(episode, use.core_count);
  use.last_running = episode.last_load.curve.between(0, episode.clean())[running];
  return use;
}

std::string limit_rule() {
  return fmt::format(
      "The limit is {} ns for each route that must change ({} ns in a cold start) and {} us for "
      "each send, over all cores.",
      ns_per_changed_route, ns_per_first_route, us_per_send);
}

}  // namespace kestrel::lab
