#pragma once

#include <optional>
#include <string_view>

#include "lab/report/record.hpp"

// Where an episode's time went, worked out from its record. src/lab/README.md defines the figures.

namespace kestrel::lab {

struct Part {
  std::string_view name;
  double amount = 0;
};
using Parts = std::vector<Part>;  // empty if they were not measured

struct TimeUse {
  // Seconds until so many of the routers that changed were done.
  double half = 0;
  double ninety = 0;
  std::optional<LeastWork> least;
  std::optional<double> limit;  // seconds; see limit_rule()
  unsigned core_count = 0;

  // Shares up to the 90%.
  Parts cores;
  Parts daemons;
  // Of a mean daemon, up to the last change.
  std::optional<double> turns;
  double mean_running = 0;

  Parts waits;  // of the last router, in seconds that add up to the episode's
  double last_running = 0;

  // The name of the longest wait.
  [[nodiscard]] std::string_view waited_for() const;
};

// Nothing if no router changed a route.
std::optional<TimeUse> time_use(const Record& record, const Episode& episode);
// How the limit is counted, in words.
std::string limit_rule();

}  // namespace kestrel::lab
