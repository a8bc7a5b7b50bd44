#include "lab/run/harm.hpp"

#include <mutex>

#include "lab/support/refusal.hpp"

namespace kestrel::lab {

void measure_harm(Exchange& exchange, std::span<Episode> episodes) {
  if (episodes.empty()) return;
  // What came before the first fault is dropped: a router that missed the last check still has it.
  constexpr double clock_error = 0.05;
  std::vector<UnixTime> borders{episodes.front().started - clock_error};
  for (const Episode& episode : episodes.subspan(1)) borders.push_back(episode.started);
  const Fleet& fleet = exchange.fleet();
  std::vector<RouterIndex> routers = fleet.present();
  std::erase_if(routers, [&](RouterIndex router) { return !fleet.make(router).keeps_history(); });
  const auto table = static_cast<double>(std::max(1UZ, exchange.scenario().prefixes.size()));

  std::mutex mutex;
  exchange.inspect(routers, [&](RouterIndex router) {
    std::vector<Gaps> spans;
    try {
      spans = fleet.make(router).take_gaps(router, borders);
    } catch (const Refusal&) {
      return;  // the report says how many routers the figure covers
    }
    const std::scoped_lock lock{mutex};
    for (std::size_t i = 1; i < std::min(spans.size(), episodes.size() + 1); ++i) {
      episodes[i - 1].harm += {1, spans[i].prefix_seconds / table, spans[i].longest};
    }
  });
}

void count_false_suspicions(const std::vector<UnixTime>& times, std::span<Episode> episodes) {
  for (const UnixTime time : times) {
    const auto next = std::ranges::upper_bound(episodes, time, {}, &Episode::started);
    if (next != episodes.begin()) ++std::prev(next)->false_suspicions;
  }
}

}  // namespace kestrel::lab
