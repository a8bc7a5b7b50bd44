#include "lab/run/steps.hpp"
#include "lab/support/refusal.hpp"
#include "unit/lab/fixtures.hpp"

namespace kestrel::lab {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::StartsWith;

std::string refusal_of(std::string ScenarioText::* file, const std::string& line) {
  ScenarioText text = small_exchange();
  text.*file += line;
  try {
    parse_scenario(text);
  } catch (const Refusal& refusal) {
    return refusal.what();
  }
  return "accepted";
}

TEST(Scenario, RefusalsNameTheFileTheLineAndTheCause) {
  const auto routers = &ScenarioText::routers;
  const auto sessions = &ScenarioText::sessions;
  const auto prefixes = &ScenarioText::prefixes;
  const auto events = &ScenarioText::events;
  EXPECT_EQ(refusal_of(routers, "shop 9"), "routers:6: router shop is listed twice");
  EXPECT_EQ(refusal_of(routers, "new 0"), "routers:6: AS 0 is reserved");
  EXPECT_THAT(refusal_of(routers, "../new 9"), StartsWith("routers:6: \"../new\": a name is"));
  EXPECT_EQ(refusal_of(sessions, "shop farm"), "sessions:6: expected A B KIND");
  EXPECT_EQ(refusal_of(sessions, "shop mill peer"), "sessions:6: no router is named \"mill\"");
  EXPECT_EQ(refusal_of(sessions, "shop south peer"),
            "sessions:6: these routers already have a session");
  EXPECT_THAT(refusal_of(sessions, "shop farm internal"),
              StartsWith("sessions:6: shop and farm belong to different"));
  EXPECT_EQ(refusal_of(prefixes, "10.9.0.0/16 9"), "prefixes:4: no router belongs to AS 9");
  EXPECT_EQ(refusal_of(prefixes, "10.3.0.0/16 3"),
            "prefixes:4: AS 3 already originates 10.3.0.0/16");
  EXPECT_EQ(refusal_of(prefixes, "10.9.0.0/16 3 70000:1"),
            "prefixes:4: \"70000\" is not a 16-bit number");
  EXPECT_THAT(refusal_of(events, "1 explode"),
              StartsWith("events:1: \"explode\" is not one of cut-member"));
  EXPECT_EQ(refusal_of(events, "-1 check"), "events:1: the time must be 0 or later");
  EXPECT_EQ(refusal_of(events, "1 cut-link shop farm"), "events:1: shop and farm have no session");
  EXPECT_EQ(refusal_of(events, "1 withdraw 3 1 1"), "events:1: AS 3 has only 1 prefixes");
}

TEST(Scenario, RefusesPathsAndPoliciesThatTheOracleCannotFollow) {
  const auto prefixes = &ScenarioText::prefixes;
  const auto policies = &ScenarioText::policies;
  EXPECT_EQ(refusal_of(prefixes, "10.9.0.0/16 3 path=9,2"),
            "prefixes:4: AS 2 in the path is a member");
  EXPECT_EQ(refusal_of(prefixes, "10.9.0.0/16 3 path="), "prefixes:4: a path has 1 to 100 ASNs");
  EXPECT_THAT(refusal_of(prefixes, "2001:db8::/32 3 path=9"),
              StartsWith("prefixes:4: a prefix with a path is IPv4"));
  EXPECT_THAT(refusal_of(prefixes, "10.4.0.0/16 3 path=9"), testing::EndsWith("has one origin"));
  EXPECT_EQ(refusal_of(policies, "shop"),
            "policies:1: expected NAME, and then tag, reject or prepend");
  EXPECT_EQ(refusal_of(policies, "shop prepend 1:1"),
            "policies:1: expected NAME prepend COMMUNITY COUNT");
  EXPECT_EQ(refusal_of(policies, "shop reject 1:1\nfarm tag 1:1"),
            "policies:2: 1:1 is a tag, so no policy may read it");
}

TEST(Scenario, ReadsFilesAsEditorsSaveThem) {
  const Scenario scenario = parse_scenario({.routers = "\xef\xbb\xbf"
                                                       "a\tAS1\r\n\r\nb 2 # edge\r\n",
                                            .sessions = "a b PROVIDER-OF",
                                            .prefixes = "2001:DB8::/32 2\r\n",
                                            .events = "2.5 Kill a\r\n1 pause b\r\n"});
  EXPECT_EQ(scenario.link_between(0, 1)->relationship, Relationship::customer);
  EXPECT_EQ(to_string(scenario.prefixes.at(0)), "2001:db8::/32");
  EXPECT_THAT(scenario.events,
              ElementsAre(Field(&Event::verb, Verb::pause), Field(&Event::verb, Verb::kill),
                          Field(&Event::verb, Verb::check)));
}

std::vector<SessionIndex> unusable_after(const std::string& events) {
  const Scenario scenario = parse_scenario(small_exchange(events));
  const Conditions conditions = after_all_events(scenario);
  std::vector<SessionIndex> sessions;
  for (SessionIndex session = 0; session < scenario.sessions.size(); ++session) {
    if (!conditions.is_usable(session)) sessions.push_back(session);
  }
  return sessions;
}

TEST(Conditions, ACutMemberKeepsItsInternalSessions) {
  EXPECT_THAT(unusable_after("0 cut-member 1"), ElementsAre(1, 2, 4));
}

TEST(Conditions, PartitionsAddUpAndHealingLeavesOtherCuts) {
  EXPECT_THAT(unusable_after("0 partition 1,4\n0 partition 4"), ElementsAre(1, 2, 4));
  EXPECT_THAT(unusable_after("0 partition 1,4\n0 cut-link south shop\n1 heal"), ElementsAre(3));
}

TEST(Steps, OnlyPrefixesThatChangeAmongFaultsCountAsChurn) {
  const Scenario scenario =
      parse_scenario(small_exchange("0 withdraw 3 0 1\n1 check\n2 withdraw 4 0 1\n3 kill shop"));
  const auto steps = plan_steps(scenario);
  using enum Step::Kind;
  EXPECT_THAT(steps, ElementsAre(Field(&Step::kind, change), Field(&Step::kind, check),
                                 Field(&Step::kind, background), Field(&Step::kind, fault),
                                 Field(&Step::kind, check)));
  EXPECT_THAT(churning_prefixes(scenario, steps), ElementsAre(*Prefix::parse("10.4.0.0/16")));
}

}  // namespace
}  // namespace kestrel::lab
