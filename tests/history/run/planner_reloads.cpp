// Bursts of reloads and RPKI updates. Each ends with the router's usual policy and no records.
#include <fmt/format.h>

#include "run/planner.hpp"

namespace history {
namespace {

constexpr Millis longest_burst = 3'000;
constexpr Millis burst_interval = 700;

}  // namespace

void Planner::plan_reloads(Millis length, Plan& plan) {
  for (Millis time = 0; time + longest_burst < length; time += burst_interval) {
    // Route servers come last in the scenario, and get more than their share.
    RouterId router =
        below(4) == 0 ? scenario_.routers.size() - 1 : below(scenario_.routers.size());
    while (!changes_policy(scenario_, exchange_.settings.features, router))
      router = below(scenario_.routers.size());
    plan_burst(router, time, plan);
  }
}

// The first reload has time to take full effect. The others meet each other half done.
void Planner::plan_burst(RouterId router, Millis time, Plan& plan) {
  const auto reload = [&](const Revision& revision) {
    plan.emplace(time, [=, &routers = exchange_.routers] { routers.revise(router, revision); });
  };
  const auto publish = [&](const std::set<Asn>& origins) {
    plan.emplace(time, [=, &cache = exchange_.rpki_cache] { cache->authorize_only(origins); });
  };
  Revision first = draw_revision(router);
  first.ignores_control_communities = scenario_.routers[router].is_route_server && below(2) == 0;
  reload(first);
  time += between(longest_burst / 4, longest_burst / 2);
  for (std::uint32_t left = below(3); left > 0; --left) {
    reload(draw_revision(router));
    plan.emplace(time, draw_change());
    if (below(4) == 0) {
      std::set<Asn> origins;
      for (const Member& member : scenario_.members) {
        if (below(4) != 0) origins.insert(member.asn);
      }
      publish(origins);
    }
    time += between(1, 1 << (1 + below(8)));
  }
  reload({});
  publish({});
}

// No rule changes a preference, so the exchange always has a stable state.
Revision Planner::draw_revision(RouterId router) {
  const auto condition = [&]() -> std::string {
    const Asn any = scenario_.members[below(scenario_.members.size())].asn;
    const std::array conditions{
        std::string{}, std::string{}, std::string{"if.rpki = \"invalid\"\n"},
        fmt::format("unless.origin_as = {}\n", any),
        fmt::format("if.community = \"{}:1:1\"\n", scenario_.routers[router].asn)};
    return conditions.at(below(conditions.size()));
  };
  // A mark of its own, so that no offer looks like a route that this router has marked.
  const std::string marks = fmt::format("add_communities = \"64997:{}\"\n", router);
  const std::string rejects = "then = \"reject\"\n";
  const auto draw_rules = [&] {
    std::string rules;
    if (below(2) == 0) rules += "[[neighbor.import]]\n" + condition() + rejects;
    if (below(2) == 0) return rules;
    rules += "[[neighbor.export]]\n" + condition();
    return rules + (below(3) == 0 ? rejects : marks);
  };
  const std::optional<std::string> for_all =
      below(2) == 0 ? std::optional{draw_rules()} : std::nullopt;
  Revision revision;
  for (const Link& link : scenario_.routers[router].links) {
    if (link.relation != Relation::internal)
      revision.rules[link.session] = for_all ? *for_all : draw_rules();
  }
  return revision;
}

}  // namespace history
