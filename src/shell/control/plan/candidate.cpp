#include "shell/control/plan/candidate.hpp"

#include "shell/config_file/load.hpp"
#include "shell/control/answer.hpp"
#include "shell/io/background.hpp"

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

OwnRoutes own_changes(const Config& running, const Config& candidate) {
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
  for (const Family family : all_families) {
    const Prefix everything = Prefix::default_route(family);
    changes.push_back({everything, group_of(after, everything)});
  }
  std::ranges::sort(changes, {}, &Candidate::OwnRoute::prefix);
  return changes;
}

}  // namespace

std::shared_ptr<const Candidate> CandidateReader::read(const std::filesystem::path& path,
                                                       std::shared_ptr<const Config> running) {
  if (!last_.expired()) {
    throw CommandError{"another plan is under way"};
  }
  auto candidate = std::make_shared<Candidate>();
  last_ = candidate;
  thread_ = run_in_background([candidate, path, running = std::move(running)] {
    if (auto loaded = load_config(path)) {
      candidate->config = std::make_shared<const Config>(std::move(*loaded));
      candidate->own_changes = own_changes(*running, *candidate->config);
    } else {
      candidate->error = loaded.error();
    }
    candidate->is_read = true;
  });
  return candidate;
}

}  // namespace kestrel::control
