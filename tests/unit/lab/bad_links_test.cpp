#include "lab/check/table_check.hpp"
#include "lab/support/refusal.hpp"
#include "unit/lab/fixtures.hpp"

namespace kestrel::lab::bad_links {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

std::string refusal_of(const std::string& session, const std::string& event = "") {
  ScenarioText text = small_exchange(event);
  text.sessions += session;
  try {
    parse_scenario(text);
  } catch (const Refusal& refusal) {
    return refusal.what();
  }
  return "accepted";
}

TEST(BadLinks, AmountsOutOfRangeAreRefused) {
  for (const std::string word : {"-1", "1000.5", "nan", "inf", "20ms"}) {
    EXPECT_EQ(refusal_of("shop farm peer " + word),
              "sessions:6: \"" + word + "\" is not a number from 0 to 1000 (milliseconds)");
  }
  EXPECT_EQ(refusal_of("shop farm peer 1 2"), "sessions:6: expected A B KIND MILLISECONDS");
  EXPECT_EQ(refusal_of("", "0 lossy south shop 101"),
            "events:1: \"101\" is not a number from 0 to 100 (percent)");
  EXPECT_EQ(refusal_of("", "0 mute shop farm"), "events:1: shop and farm have no session");
}

TEST(BadLinks, ASessionsOwnDelayOverridesTheOption) {
  ScenarioText text = small_exchange();
  text.sessions = "north1 south peer 2.5\nsouth shop provider-of\nnorth1 farm provider-of 0\n";
  const Scenario scenario = parse_scenario(text, 20);
  EXPECT_THAT(scenario.delays, ElementsAre(2500us, 20ms, 0ms));
  EXPECT_THAT(scenario.is_impaired, ElementsAre(true, true, false));
}

TEST(BadLinks, AMutedLinkIsSilentOneWayAndUseless) {
  for (const auto& [muted, other] : {std::pair{south, shop}, std::pair{shop, south}}) {
    const Scenario scenario = parse_scenario(small_exchange(
        "0 mute south shop\n0 mute shop south\n" +
        std::string{muted == south ? "1 unmute shop south" : "1 unmute south shop"}));
    const Conditions conditions = after_all_events(scenario);
    const SessionIndex session = scenario.link_between(south, shop)->session;
    EXPECT_TRUE(conditions.is_silenced(scenario.way_of(session, muted)));
    EXPECT_FALSE(conditions.is_silenced(scenario.way_of(session, other)));
    EXPECT_FALSE(conditions.is_usable(session));
  }
}

TEST(BadLinks, TotalLossIsACut) {
  const Scenario scenario = parse_scenario(small_exchange("0 lossy north1 south 100"));
  const Conditions conditions = after_all_events(scenario);
  EXPECT_FALSE(conditions.is_usable(scenario.link_between(north1, south)->session));
  EXPECT_FALSE(conditions.has_lossy_links());
}

struct Held {
  RouterIndex neighbor = 0;
  std::vector<Asn> path;
};

// Of south's table, if the one prefix is that member's.
std::vector<Flaw> flaws(const std::string& events, int owner, const std::optional<Held>& route) {
  ScenarioText text = small_exchange(events);
  text.prefixes = "10.0.0.0/8 " + std::to_string(owner);
  const Scenario scenario = parse_scenario(text);
  const Conditions conditions = after_all_events(scenario);
  const Oracle oracle{conditions};
  const Latitude latitude{oracle};
  const PathRules rules{conditions};
  TableCheck check{oracle, rules, south, &latitude};
  constexpr std::array<std::uint8_t, 2> prefix{8, 10};
  if (route) check.add({Family::ipv4, router_id(route->neighbor), route->path, prefix});
  std::vector<Flaw> found;
  for (const auto& [flaw, entry] : check.finish().entries) found.push_back(flaw);
  return found;
}

TEST(BadLinks, ALossyLinkMayBeUsedRankedLowerOrAvoided) {
  const std::string lossy = "0 lossy south shop 10";
  EXPECT_THAT(flaws(lossy, 3, Held{shop, {Asn{3}}}), IsEmpty());
  EXPECT_THAT(flaws(lossy, 3, Held{shop, {Asn{3}, Asn{3}}}), IsEmpty());
  EXPECT_THAT(flaws(lossy, 3, Held{north1, {Asn{1}, Asn{3}}}), IsEmpty());
}

TEST(BadLinks, ALossyLinkExcusesNoRouteThatIsWrongAnyway) {
  const std::string lossy = "0 lossy south shop 10\n";
  EXPECT_THAT(flaws(lossy, 3, Held{north1, {Asn{1}, Asn{4}}}), ElementsAre(Flaw::wrong_best_path));
  EXPECT_THAT(flaws(lossy, 3, Held{north1, {Asn{1}, Asn{2}, Asn{3}}}), ElementsAre(Flaw::loop));
  EXPECT_THAT(flaws(lossy, 3, Held{shop, {Asn{3}, Asn{1}, Asn{3}}}), ElementsAre(Flaw::leak));
  EXPECT_THAT(flaws(lossy + "0 cut-link north2 shop", 3, Held{north1, {Asn{1}, Asn{3}}}),
              ElementsAre(Flaw::stale_route));
  EXPECT_THAT(flaws(lossy + "0 withdraw 3 0 1", 3, Held{shop, {Asn{3}}}),
              ElementsAre(Flaw::stale_route));
}

TEST(BadLinks, RoutesThatCrossNoLossyLinkMustBeTheBest) {
  const std::string lossy = "0 lossy south shop 10";  // the shop reaches the farm through north
  EXPECT_THAT(flaws(lossy, 4, Held{north1, {Asn{1}, Asn{4}}}), IsEmpty());
  EXPECT_THAT(flaws(lossy, 4, Held{north1, {Asn{1}, Asn{1}, Asn{4}}}),
              ElementsAre(Flaw::wrong_best_path));
}

TEST(BadLinks, OnlyARouteWithNoOtherWayMayBeMissing) {
  EXPECT_THAT(flaws("0 lossy south shop 10", 3, std::nullopt), ElementsAre(Flaw::missing_route));
  EXPECT_THAT(flaws("0 lossy north1 farm 10", 4, std::nullopt), IsEmpty());
}

}  // namespace
}  // namespace kestrel::lab::bad_links
