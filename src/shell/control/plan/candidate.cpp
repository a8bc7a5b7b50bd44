#include "shell/control/plan/candidate.hpp"

#include "core/policy/roa_table.hpp"
#include "core/router/host_routes.hpp"
#include "shell/config_file/emptied_lists.hpp"
#include "shell/config_file/load.hpp"
#include "shell/control/answer.hpp"
#include "shell/io/memory.hpp"
#include "shell/netlink/vrf.hpp"
#include "shell/netlink/watcher.hpp"

namespace kestrel::control {
namespace {

using OwnRoutes = std::vector<Candidate::OwnRoute>;

OwnRoutes own_routes(const Config& config) {
  OwnRoutes routes;
  for (const OriginatedGroup& group : config.originated) {
    for (const Prefix& prefix : group.prefixes) routes.push_back({prefix, &group});
  }
  std::ranges::sort(routes, {}, &Candidate::OwnRoute::prefix);
  return routes;
}

const OriginatedGroup* group_of(const OwnRoutes& routes, const Prefix& prefix) {
  const auto found = std::ranges::lower_bound(routes, prefix, {}, &Candidate::OwnRoute::prefix);
  return found != routes.end() && found->prefix == prefix ? found->group : nullptr;
}

OwnRoutes own_changes(const Config& running, const Config& candidate, std::vector<Prefix> others) {
  const bool is_same = running.originated == candidate.originated;
  const OwnRoutes before = is_same ? OwnRoutes{} : own_routes(running);
  const OwnRoutes after = own_routes(candidate);
  OwnRoutes changes;
  for (const auto& [prefix, group] : before) {
    if (prefix.length() > 0 && group_of(after, prefix) == nullptr) changes.push_back({prefix});
  }
  for (const auto& [prefix, group] : after) {
    if (is_same || prefix.length() == 0) continue;
    const OriginatedGroup* old = group_of(before, prefix);
    if (old == nullptr || old->communities != group->communities ||
        old->large_communities != group->large_communities) {
      changes.push_back({prefix, group});
    }
  }
  for (const Family family : all_families) others.push_back(Prefix::default_route(family));
  for (const Prefix& prefix : others) changes.push_back({prefix, group_of(after, prefix)});
  std::ranges::sort(changes, {}, &Candidate::OwnRoute::prefix);
  changes.erase(std::ranges::unique(changes, {}, &Candidate::OwnRoute::prefix).begin(),
                changes.end());
  return changes;
}

// The host is listed afresh, since the running daemon may have no reason to follow its routes.
void compare_origination(const Config& running, Candidate& candidate) {
  const Config& config = *candidate.config;
  LiveRoutes live;
  live.set_host_routes(std::exchange(candidate.host.routes, {}));
  while (live.has_changes()) live.take_change();
  if (!config.originations.empty())
    candidate.host = host_routes(config, kernel::list_host(kernel::fib_for_reading(config)));
  live.set_host_routes(candidate.host.routes);
  std::vector<Prefix> changed;
  for (const Origination& table : config.originations) {
    if (!table.follows_learned_routes()) continue;
    for (const ConditionalPrefix& one : table.prefixes) changed.push_back(one.prefix);
  }
  while (live.has_changes()) changed.push_back(live.take_change());
  candidate.own_changes = own_changes(running, config, std::move(changed));
}

// Relative paths start at the file's folder, and must come out as they will in a reload.
std::filesystem::path spelled_like(const std::filesystem::path& own,
                                   const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  std::error_code missing;
  if (fs::equivalent(path, own, missing)) return own;
  const auto folder_of = [&](const fs::path& file) {
    return fs::absolute(file, missing).parent_path();
  };
  const bool is_beside = fs::equivalent(folder_of(path), folder_of(own), missing);
  return is_beside ? own.parent_path() / path.filename() : path;
}

}  // namespace

std::shared_ptr<const Candidate> CandidateReader::read(
    const std::optional<std::filesystem::path>& path, std::shared_ptr<const Config> running,
    const LiveRouteMap& from_host) {
  if (!last_.expired()) {
    throw CommandError{"another plan is under way"};
  }
  auto candidate = std::make_shared<Candidate>();
  if (!run_if_memory_allows([&] { candidate->host.routes = from_host; }))
    throw CommandError{"there is not enough memory for a plan"};
  const auto load = [candidate, path, own = daemon_.config_path, running = std::move(running)] {
    if (!path) {
      candidate->config = running;
    } else if (auto loaded = load_config(spelled_like(own, *path), {}, running.get())) {
      keep_emptied_client_lists(*running, *loaded);
      candidate->config = std::make_shared<const Config>(std::move(*loaded));
    } else {
      candidate->error = loaded.error();
      return;
    }
    try {
      compare_origination(*running, *candidate);
    } catch (const std::system_error& error) {
      candidate->config = nullptr;
      candidate->error = error.what();
    }
  };
  const auto result = std::make_shared<Candidate>();
  last_ = result;
  job_.emplace(loop_, load, [this, candidate, result, path](FileJob::Outcome outcome) {
    *result = outcome ? std::move(*candidate)
                      : Candidate{.error = describe(outcome.error(), path.value_or("the plan"))};
    result->is_read = !path || !result->config || !result->config->rpki_file;
    if (!result->is_read) try_rpki_file(result);
  });
  return result;
}

void CandidateReader::try_rpki_file(const std::shared_ptr<Candidate>& candidate) const {
  daemon_.try_rpki(*candidate->config, [candidate](const DaemonHooks::Records& table) {
    candidate->is_read = true;
    if (!table) {
      *candidate = {.is_read = true, .error = "a reload would be refused: " + table.error()};
    } else if (candidate->config->rpki_caches.empty()) {
      candidate->roas = *table ? *table : std::make_shared<RoaTable>(std::span<const Roa>{});
    }
  });
}

}  // namespace kestrel::control
