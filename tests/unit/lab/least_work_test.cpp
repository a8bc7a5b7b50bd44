#include "lab/run/least_work.hpp"

#include "lab/check/oracle.hpp"
#include "lab/generate/recipe.hpp"
#include "unit/lab/fixtures.hpp"

namespace kestrel::lab::least_work_test {
namespace {

using testing::FieldsAre;

LeastWork work_of(const std::string& events) {
  const Scenario scenario = parse_scenario(small_exchange(events));
  return least_work(Conditions{scenario}, after_all_events(scenario));
}

TEST(LeastWork, AWithdrawalCrossesEachSessionThatCarriedTheRoute) {
  // farm > north1 > north2 and south, and both of those > shop.
  EXPECT_THAT(work_of("0 withdraw 4 0 1\n"), FieldsAre(5, 5, 5));
}

TEST(LeastWork, NothingIsSentOverACutLink) {
  // Four routers lose the farm's prefix, over four sessions, and the farm loses two prefixes.
  EXPECT_THAT(work_of("0 cut-member 4\n"), FieldsAre(6, 4, 4));
}

TEST(LeastWork, ASessionThatReturnsCarriesItsWholeTable) {
  const Scenario scenario = parse_scenario(small_exchange("0 cut-member 4\n"));
  EXPECT_THAT(least_work(after_all_events(scenario), Conditions{scenario}), FieldsAre(6, 7, 6));
}

TEST(LeastWork, AColdStartInstallsAndAnnouncesEveryRouteHoweverItIsShared) {
  const Scenario scenario =
      parse_scenario(generate({.routers = 40, .prefixes = 500, .multi_origin_share = 0.2}));
  const Conditions conditions{scenario};
  const Oracle oracle{conditions};
  std::uint64_t advertisements = 0;
  for (PrefixIndex prefix = 0; prefix < 500; ++prefix) {
    advertisements += oracle.advertisements(oracle.class_of(prefix));
  }
  for (const std::size_t hosts : {1, 3}) {
    LeastWork whole;
    for (std::size_t host = 0; host < hosts; ++host) {
      whole += least_work(std::nullopt, conditions, host, hosts);
    }
    EXPECT_EQ(whole.route_changes, 40 * 500);
    EXPECT_EQ(whole.prefixes, advertisements);
  }
}

TEST(LeastWork, OverlappingFaultsHaveNone) {
  const Scenario scenario = parse_scenario(
      small_exchange("0 cut-member 4\n1 cut-member 3\n2 check\n3 restore-member 4\n4 check\n"));
  Record record{.episodes = {{.step = 0}, {.step = 1}, {.step = 2}, {.step = 4}}};
  count_least_work(scenario, plan_steps(scenario), record);
  std::vector<std::size_t> counted;
  for (const Episode& episode : record.episodes) {
    if (!episode.least_work.empty()) counted.push_back(episode.step);
  }
  EXPECT_THAT(counted, testing::ElementsAre(0, 4));
}

// Of the fault between the first check and the second.
std::map<std::size_t, LeastWork> work_after_a_check(const std::string& events) {
  const Scenario scenario = parse_scenario(small_exchange(events));
  Record record{.episodes = {{.step = 3}}};
  count_least_work(scenario, plan_steps(scenario), record);
  return record.episodes[0].least_work;
}

TEST(LeastWork, ASessionThatMayHaveOutlastedItsCutNeedsNoNewTable) {
  const auto prefixes_after = [](const std::string& fault) {
    return work_after_a_check(fault + "1 restore-member 4\n1 check\n").at(0).prefixes;
  };
  EXPECT_EQ(prefixes_after("0 cut-member 4\n0 check-routes\n"), 4);
  EXPECT_EQ(prefixes_after("0 cut-member 4\n0 check\n"), 7);
  EXPECT_EQ(prefixes_after("0 reset-member 4\n0 check-routes\n"), 7);
}

TEST(LeastWork, AFaultBesideALossyLinkHasNone) {
  EXPECT_THAT(work_after_a_check("0 lossy shop south 5\n0 check\n1 cut-member 4\n1 check\n"),
              testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::lab::least_work_test
