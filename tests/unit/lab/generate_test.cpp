#include <gmock/gmock.h>

#include <map>

#include "lab/check/oracle.hpp"
#include "lab/generate/recipe.hpp"

namespace kestrel::lab {
namespace {

double mean_sessions(const Scenario& scenario) {
  return 2.0 * static_cast<double>(scenario.sessions.size()) /
         static_cast<double>(scenario.routers.size());
}

TEST(Generate, ASeedMeansOneScenario) {
  const auto digest = [](std::uint64_t seed) {
    return parse_scenario(generate({.seed = seed, .churn_rate = 10})).digest;
  };
  EXPECT_EQ(digest(7), digest(7));
  EXPECT_NE(digest(7), digest(8));
}

TEST(Generate, TheWholeExchangeHasThreeToFortySessionsARouter) {
  for (const auto& [shape, mean] :
       {std::pair{Shape::tiered, 6}, {Shape::chain, 6}, {Shape::dense, 15}}) {
    const Scenario scenario = parse_scenario(generate({.routers = 2400, .shape = shape}));
    std::vector<std::size_t> counts;
    counts.reserve(scenario.routers.size());
    for (const Router& router : scenario.routers) counts.push_back(router.links.size());
    EXPECT_EQ(scenario.members.size(), 600);
    EXPECT_GE(std::ranges::min(counts), 3);
    EXPECT_EQ(std::ranges::max(counts), 40);
    EXPECT_NEAR(mean_sessions(scenario), mean, 0.2);
  }
}

TEST(Generate, BriefCutsAreTooFarApartToMakeALinkPoor) {
  Recipe recipe{.cuts = {Victim::carrier}};
  recipe.rounds = 3;
  recipe.brief = true;
  std::vector<double> cuts;
  const Scenario scenario = parse_scenario(generate(recipe));
  for (const Event& event : scenario.events) {
    if (event.text.starts_with("cut-member")) cuts.push_back(event.at);
  }
  ASSERT_EQ(cuts.size(), 3);
  EXPECT_GT(std::min(cuts[1] - cuts[0], cuts[2] - cuts[1]), 10);
  EXPECT_GT(cuts[2] - cuts[0], 60);
}

TEST(Generate, EveryRouterReachesEveryPrefix) {
  for (const Shape shape : {Shape::tiered, Shape::dense, Shape::chain}) {
    for (const std::uint32_t routers : {2, 3, 9, 40, 300}) {
      const Scenario scenario = parse_scenario(generate({.seed = routers,
                                                         .routers = routers,
                                                         .shape = shape,
                                                         .prefixes = 500,
                                                         .random_faults = 20,
                                                         .churn_rate = 5}));
      const Oracle oracle{Conditions{scenario}};
      for (RouterIndex router = 0; router < routers; ++router) {
        ASSERT_EQ(oracle.route_count(router), 500) << routers << " routers";
      }
    }
  }
}

std::vector<std::size_t> set_sizes(const Scenario& scenario) {
  std::map<std::string, std::size_t> sets;
  for (const Origination& origination : scenario.originations) ++sets[origination.communities];
  std::vector<std::size_t> sizes;
  sizes.reserve(sets.size());
  for (const auto& [communities, size] : sets) sizes.push_back(size);
  return sizes;
}

TEST(Generate, TheTableHasTheShapeAskedFor) {
  constexpr double prefixes = 100'000;
  const Scenario tidy = parse_scenario(generate({.prefixes = 100'000}));
  EXPECT_NEAR(prefixes / set_sizes(tidy).size(), 40, 1);
  EXPECT_NEAR(std::ranges::count(tidy.prefixes, 24, &Prefix::length) / prefixes, 0.6, 0.01);

  const Scenario internet = parse_scenario(
      generate({.prefixes = 100'000, .set_size = 6.5, .heavy_tail = true, .ipv6_share = 0.2}));
  const auto sizes = set_sizes(internet);
  EXPECT_NEAR(prefixes / sizes.size(), 6.5, 1);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(sizes, 1)) / sizes.size(), 0.5, 0.05);
  EXPECT_NEAR(std::ranges::count(internet.prefixes, Family::ipv6, &Prefix::family) / prefixes, 0.2,
              0.06);
}

TEST(Generate, CutsHitMembersOfTheStatedSizes) {
  const Scenario scenario = parse_scenario(
      generate({.routers = 400, .cuts = {Victim::small, Victim::large, Victim::carrier}}));
  std::vector<MemberIndex> victims;
  for (const Event& event : scenario.events) {
    if (event.verb == Verb::cut_member) victims.push_back(event.member);
  }
  ASSERT_EQ(victims.size(), 3);
  EXPECT_NEAR(scenario.members[victims[0]].originations.size(), 95, 5);
  EXPECT_EQ(scenario.members[victims[1]].originations.size(), 1000);
  EXPECT_LT(victims[2], 2);  // one of the core
}

}  // namespace
}  // namespace kestrel::lab
