#include "shell/kestreld/neighbors_room.hpp"

#include "core/add_path/held_paths.hpp"
#include "core/config/succession.hpp"
#include "core/forecast/import_growth.hpp"
#include "core/forecast/path_growth.hpp"
#include "shell/io/memory.hpp"

namespace kestrel {
namespace {

// Nothing if even the sample does not fit. Far from the limit, its pass over the table is spared.
std::optional<std::int64_t> growth_that_matters(
    const Router& router, const Config& config,
    const std::shared_ptr<const RoaTable>& new_roas = {}) {
  constexpr std::size_t ample_for_a_route = 1024;
  std::size_t ample = 0;
  for (const auto& neighbor : router.neighbors()) ample += neighbor->received() * ample_for_a_route;
  if (ample == 0 || std::cmp_greater(memory_left(memory_use()) - memory_margin(), ample)) return 0;
  std::optional<std::int64_t> bytes;
  run_if_memory_allows([&] { bytes = import_growth(router, config, new_roas); });
  return bytes;
}

// A session that begins to get backups needs a record of each route that it holds.
std::int64_t bytes_for_new_backups(const Router& router, const Config& config) {
  if (std::ranges::none_of(config.neighbors, &NeighborConfig::send_backup)) return 0;
  const std::vector<NeighborConfig> wanted = router.roster().wanted_under(config);
  const std::vector<Neighbor*> running = router.roster().predecessors(wanted);
  std::int64_t sessions = 0;
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    if (wanted[i].send_backup && running[i] != nullptr && running[i]->is_established() &&
        router.path_sender(running[i]->slot()) == nullptr)
      ++sessions;
  }
  constexpr std::int64_t bytes_for_a_page = (page_size * sizeof(Cell)) + 128;
  return sessions * bytes_for_a_page * static_cast<std::int64_t>(router.selection().page_count());
}

// So does one with ADD-PATH or backups that is to get more. Far from the limit, no sample is taken.
std::int64_t bytes_for_more_paths(const Router& router, const Config& config,
                                  const std::shared_ptr<const RoaTable>& new_roas) {
  constexpr std::size_t bytes_for_a_path = sizeof(Cell) + 2;
  std::size_t senders = 0;
  std::size_t routes = router.route_count();
  for (const auto& neighbor : router.neighbors()) {
    senders += router.path_sender(neighbor->slot()) != nullptr ? 1 : 0;
    routes += neighbor->received();
  }
  const std::size_t most = senders * routes * bytes_for_a_path;
  if (most == 0 || router.has_dead_routes() ||
      std::cmp_greater(memory_left(memory_use()) - memory_margin(), most))
    return 0;
  std::size_t paths = 0;  // also if the sample does not fit, as this reload may mend the shortage
  run_if_memory_allows([&] { paths = path_growth(router, config, new_roas); });
  return static_cast<std::int64_t>(paths * bytes_for_a_path);
}

// A reload copies its settings into a growing vector, and indexes it in several ways.
constexpr std::size_t bytes_for_a_neighbor = sizeof(Neighbor) + (3 * sizeof(NeighborConfig)) + 512;

// It copies no settings, so that it works for the reload that mends a shortage too.
std::size_t count_unknown(const Router& router, const Config& config) {
  std::vector<const NeighborConfig*> running;
  for (const auto& neighbor : router.neighbors()) running.push_back(&neighbor->config());
  std::vector<const NeighborConfig*> wanted;
  for (const NeighborConfig& entry : config.neighbors) {
    if (!entry.range) wanted.push_back(&entry);
  }
  const bool has_ranges = wanted.size() < config.neighbors.size();
  const auto places = predecessors_among(running, wanted);
  std::size_t unknown = 0;
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    const auto place = places[i];
    // A range may keep the session at the address that a neighbor leaves.
    if (!place || (has_ranges && !succession::share_address_and_as(*running[*place], *wanted[i])))
      ++unknown;
  }
  return unknown;
}

bool fits(std::int64_t bytes) {
  // A little is always allowed, since this may be the reload that mends a shortage.
  return bytes <= memory_margin() / 64 ||
         bytes <= memory_left(memory_use(), spare_heap_bytes()) - memory_margin() * 3 / 4;
}

}  // namespace

bool has_room_for_new_neighbors(const Router& router, const Config& config) {
  // The kernel's table makes its own copy of the settings.
  const std::size_t each = bytes_for_a_neighbor + (config.fib ? 3 * sizeof(NeighborConfig) : 0);
  return fits(static_cast<std::int64_t>(count_unknown(router, config) * each));
}

std::size_t bytes_freed_by_removed_neighbors(const Router& router, const Config& config) {
  const std::size_t running = router.config().neighbors.size();
  const std::size_t kept = config.neighbors.size() - count_unknown(router, config);
  return (running - std::min(running, kept)) * bytes_for_a_neighbor;
}

bool has_room_for_neighbors(const Router& router, const Config& config,
                            const std::shared_ptr<const RoaTable>& new_roas) {
  const std::optional<std::int64_t> for_rules = growth_that_matters(router, config, new_roas);
  if (!for_rules) return false;
  // Backups take their room at once, before the rules have freed any.
  return fits(std::max<std::int64_t>(*for_rules, 0) + bytes_for_new_backups(router, config) +
              bytes_for_more_paths(router, config, new_roas));
}

std::size_t bytes_freed_by_import_rules(const Router& router, const Config& config) {
  return std::max<std::int64_t>(0, -growth_that_matters(router, config).value_or(0));
}

}  // namespace kestrel
