#include "lab/routers/capacity.hpp"

#include <fmt/format.h>

namespace kestrel::lab {

std::vector<std::string> overload_warnings(Demand demand, unsigned cores, std::uint64_t memory) {
  // The most with which every topology of docs/benchmarks.md has kept the promises.
  constexpr std::size_t daemons_per_core = 75;
  std::vector<std::string> warnings;
  if (demand.daemons > daemons_per_core * cores) {
    warnings.push_back(fmt::format(
        "{} daemons need {} cores, and the lab has {}. With over {} on a core, they may miss their "
        "deadlines and suspect working links. Use fewer routers, or --hosts.",
        demand.daemons, (demand.daemons + daemons_per_core - 1) / daemons_per_core, cores,
        daemons_per_core));
  }
  if (demand.memory > memory) {
    warnings.push_back(fmt::format(
        "{} daemons with this table usually take {} MiB, and {} MiB are available. Use fewer "
        "routers or prefixes, or --hosts.",
        demand.daemons, demand.memory >> 20U, memory >> 20U));
  }
  return warnings;
}

}  // namespace kestrel::lab
