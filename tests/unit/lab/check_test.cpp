#include "lab/check/nlri.hpp"
#include "lab/check/table_check.hpp"
#include "lab/check/table_digest.hpp"
#include "lab/generate/recipe.hpp"
#include "unit/lab/fixtures.hpp"

namespace kestrel::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr PrefixIndex shops_prefix = 0;
constexpr PrefixIndex farms_prefix = 1;

struct Route {
  const char* prefix;
  std::optional<RouterIndex> from;
  std::vector<std::uint32_t> path;
};

Findings check(const ScenarioText& text, RouterIndex router, const std::vector<Route>& table) {
  const Scenario scenario = parse_scenario(text);
  const Conditions conditions = after_all_events(scenario);
  const Oracle oracle{conditions};
  const PathRules rules{conditions};
  const TableDigests digests{oracle};
  TableCheck checker{oracle, rules, router};
  PathCheck paths{rules, scenario, router};
  std::uint64_t digest = 0;
  for (const Route& route : table) {
    const Prefix prefix = *Prefix::parse(route.prefix);
    std::vector<std::uint8_t> nlri{static_cast<std::uint8_t>(prefix.length())};
    std::ranges::copy(significant_bytes(prefix), std::back_inserter(nlri));
    std::vector<Asn> path;
    path.reserve(route.path.size());
    for (const auto asn : route.path) path.push_back(Asn{asn});
    const AlikeRoutes group{prefix.family(), route.from ? router_id(*route.from) : RouterId{}, path,
                            nlri};
    checker.add(group);
    paths.add(group);
    digest += digests.of(group);
  }
  Findings findings = checker.finish();
  EXPECT_EQ(digest == digests.expected(router), findings.empty()) << "the digest must agree";
  for (const Flaw flaw : {Flaw::loop, Flaw::leak})
    EXPECT_EQ(paths.findings().count(flaw), findings.count(flaw)) << "the paths must agree";
  return findings;
}

// South's right table, with one route replaced.
Findings check_south(const Route& replacement, const std::string& events = "") {
  std::vector<Route> table{{"10.3.0.0/16", shop, {3}},
                           {"10.4.0.0/16", north1, {1, 4}},
                           {"2001:db8::1/128", std::nullopt, {}}};
  std::erase_if(table, [&](const Route& route) {
    return std::string_view{route.prefix} == replacement.prefix;
  });
  table.push_back(replacement);
  return check(small_exchange(events), south, table);
}

TEST(Checker, AcceptsTheRightTable) {
  EXPECT_THAT(check_south({"10.3.0.0/16", shop, {3}}).entries, IsEmpty());
}

TEST(Checker, FailsOnALeak) {
  const Findings findings = check_south({"10.4.0.0/16", shop, {3, 1, 4}});
  ASSERT_THAT(findings.entries, ElementsAre(Key(Flaw::leak)));
  EXPECT_THAT(
      findings.entries.at(Flaw::leak).examples,
      ElementsAre("south has path 3 1 4 from shop for 10.4.0.0/16; expected path 1 4 from north1"));
}

TEST(Checker, FailsOnALoop) {
  EXPECT_THAT(check_south({"10.3.0.0/16", north1, {1, 2, 3}}).entries,
              ElementsAre(Key(Flaw::loop)));
}

TEST(Checker, FailsOnARouteOverACutLink) {
  EXPECT_THAT(check_south({"10.3.0.0/16", shop, {3}}, "0 cut-link south shop").entries,
              ElementsAre(Key(Flaw::stale_route)));
}

TEST(Checker, FailsOnARouteToACutMember) {
  EXPECT_THAT(check_south({"10.4.0.0/16", north1, {1, 4}}, "0 cut-member 4").entries,
              ElementsAre(Key(Flaw::stale_route)));
}

TEST(Checker, FailsOnAWithdrawnOrUnknownPrefix) {
  EXPECT_THAT(check_south({"10.4.0.0/16", north1, {1, 4}}, "0 withdraw 4 0 1").entries,
              ElementsAre(Key(Flaw::stale_route)));
  EXPECT_THAT(check_south({"10.4.0.0/17", north1, {1, 4}}).entries,
              ElementsAre(Key(Flaw::stale_route)));
}

TEST(Checker, FailsOnAWrongBestPath) {
  EXPECT_THAT(check_south({"10.3.0.0/16", north1, {1, 3}}).entries,
              ElementsAre(Key(Flaw::wrong_best_path)));
}

TEST(Checker, FailsOnTheRightPathFromTheWrongNeighbor) {
  EXPECT_THAT(check_south({"10.4.0.0/16", north2, {1, 4}}).entries,
              ElementsAre(Key(Flaw::stale_route)));
}

TEST(Checker, FailsWhenTwoPrefixesSwapTheirRoutes) {
  const Findings findings = check(small_exchange(), south,
                                  {{"10.4.0.0/16", shop, {3}},
                                   {"10.3.0.0/16", north1, {1, 4}},
                                   {"2001:db8::1/128", std::nullopt, {}}});
  EXPECT_EQ(findings.count(Flaw::wrong_best_path), 2);
}

TEST(Checker, FailsOnAMissingRouteEvenIfAnotherComesTwice) {
  const Findings findings = check(small_exchange(), south,
                                  {{"10.3.0.0/16", shop, {3}},
                                   {"10.3.0.0/16", shop, {3}},
                                   {"2001:db8::1/128", std::nullopt, {}}});
  EXPECT_THAT(findings.entries, ElementsAre(Key(Flaw::missing_route), Key(Flaw::wrong_best_path)));
}

TEST(Checker, FollowsPathsBehindMembersAndPolicies) {
  ScenarioText text = small_exchange();
  text.prefixes = "10.1.0.0/16 4 9:1 path=7,8\n10.2.0.0/16 4 path=7\n10.3.0.0/16 4 9:2\n";
  text.policies = "north1 prepend 9:1 2\nsouth reject 9:2\n";
  constexpr auto feeder = std::to_underlying(feeder_asn);
  const Route prepended{"10.1.0.0/16", north1, {1, 1, 1, 4, feeder, 7, 8}};
  const Route other{"10.2.0.0/16", north1, {1, 4, feeder, 7}};

  EXPECT_THAT(check(text, south, {prepended, other}).entries, IsEmpty());
  EXPECT_THAT(check(text, south, {prepended, {other.prefix, north1, {1, 4, feeder, 7, 8}}}).entries,
              ElementsAre(Key(Flaw::wrong_best_path)));
  EXPECT_THAT(check(text, south, {{prepended.prefix, north1, {1, 4, feeder, 7, 8}}, other}).entries,
              ElementsAre(Key(Flaw::wrong_best_path)));
  EXPECT_THAT(check(text, south, {prepended, other, {"10.3.0.0/16", north1, {1, 4}}}).entries,
              ElementsAre(Key(Flaw::stale_route)));
}

struct Solved {
  explicit Solved(const ScenarioText& text)
      : scenario{parse_scenario(text)}, oracle{after_all_events(scenario)} {}

  RouterIndex next_hop(RouterIndex router, PrefixIndex prefix) const {
    return oracle.next_hop(oracle.class_of(prefix), router);
  }

  Scenario scenario;
  Oracle oracle;
};

TEST(Oracle, PrefersAnInternalNeighborsCustomerToItsOwnPeer) {
  const Solved solved{small_exchange()};
  EXPECT_EQ(solved.next_hop(north1, shops_prefix), north2);
  EXPECT_THAT(solved.oracle.path(solved.oracle.class_of(shops_prefix), farm),
              ElementsAre(Asn{1}, Asn{3}));
}

TEST(Oracle, ACustomerCarriesNothingBetweenItsProviders) {
  const Solved solved{small_exchange("0 cut-link north1 south")};
  EXPECT_EQ(solved.next_hop(shop, farms_prefix), north2);
  EXPECT_EQ(solved.next_hop(south, farms_prefix), Oracle::no_route);
}

TEST(Oracle, ASplitMemberRejectsPathsThroughItself) {
  ScenarioText text = small_exchange("0 cut-link north1 north2");
  text.sessions += "south north2 provider-of\n";
  EXPECT_EQ(Solved{text}.next_hop(north2, farms_prefix), Oracle::no_route);
}

TEST(Oracle, APausedRouterIsAbsent) {
  const Solved solved{small_exchange("0 pause north2")};
  EXPECT_EQ(solved.next_hop(north1, shops_prefix), south);
  EXPECT_EQ(solved.oracle.route_count(north2), 0);
}

TEST(Oracle, EachRouterTakesTheNearestOfSeveralOrigins) {
  ScenarioText text = small_exchange();
  text.prefixes += "10.3.0.0/16 4\n";
  const Solved solved{text};
  EXPECT_EQ(solved.next_hop(north1, shops_prefix), farm);
  EXPECT_EQ(solved.next_hop(north2, shops_prefix), shop);
}

TEST(Oracle, ATieGoesToTheEarlierRouter) {
  ScenarioText text = small_exchange();
  text.sessions += "south farm provider-of\n";
  EXPECT_EQ(Solved{text}.next_hop(shop, farms_prefix), north2);
}

TEST(Oracle, NoExportKeepsARouteAtHome) {
  ScenarioText text = small_exchange();
  text.prefixes = "10.3.0.0/16 3 65535:65281\n";
  const Solved solved{text};
  EXPECT_EQ(solved.next_hop(shop, shops_prefix), shop);
  EXPECT_EQ(solved.next_hop(south, shops_prefix), Oracle::no_route);
}

void expect_same_routes(const Oracle& part, const Oracle& whole) {
  for (const RouterIndex router : part.routers()) {
    ASSERT_EQ(part.route_count(router), whole.route_count(router));
    for (PrefixIndex prefix = 0; prefix < whole.conditions().scenario().prefixes.size(); ++prefix) {
      const OriginClass origins = whole.class_of(prefix);
      ASSERT_EQ(part.next_hop(origins, router), whole.next_hop(origins, router));
      ASSERT_EQ(part.path(origins, router), whole.path(origins, router));
    }
  }
}

TEST(Oracle, SolvingForOneHostGivesItsRoutersTheSameRoutes) {
  constexpr HostIndex hosts = 12;
  for (const Shape shape : {Shape::tiered, Shape::dense, Shape::chain}) {
    const Scenario scenario = parse_scenario(generate({.routers = 160,
                                                       .shape = shape,
                                                       .prefixes = 60,
                                                       .multi_origin_share = 0.3,
                                                       .cuts = {Victim::carrier, Victim::partition},
                                                       .random_faults = 15}));
    Conditions conditions{scenario, hosts};
    HostIndex host = 0;
    for (const Event& event : scenario.events) {
      conditions.apply(event);
      std::vector<RouterIndex> routers;
      for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
        if (conditions.host_of(router) == host) routers.push_back(router);
      }
      ASSERT_NO_FATAL_FAILURE(expect_same_routes({conditions, routers}, Oracle{conditions}))
          << "after " << event.text;
      host = (host + 1) % hosts;
    }
  }
}

TEST(Oracle, CountsTheSessionsThatCarryARoute) {
  const Solved solved{small_exchange()};
  // farm to north1, on to north2 and south, and from both of those to shop.
  EXPECT_EQ(solved.oracle.advertisements(solved.oracle.class_of(farms_prefix)), 5);
}

}  // namespace
}  // namespace kestrel::lab
