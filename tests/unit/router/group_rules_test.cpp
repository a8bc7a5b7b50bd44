// Each rule of docs/route-groups.md, as the receiver must apply it.

#include <gmock/gmock.h>

#include "sim/group_messages.hpp"
#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum GroupKind;

constexpr std::uint32_t most_prefixes = 100;
constexpr Community red = community(1, 1);
constexpr Community green = community(1, 2);
constexpr Community blue = community(1, 3);

Prefix numbered(std::uint32_t number) { return {Address::ipv4(0x0a000000 + (number << 8)), 24}; }
Prefix ipv6_prefix() { return Prefix::parse("2001:db8::/32").value(); }

Attributes route(Communities communities = {}) {
  return {.path = {Asn{1}}, .next_hop = Address::ipv4(1), .communities = std::move(communities)};
}

Definition run_of(std::uint32_t group, std::uint32_t first, unsigned count) {
  Definition definition{{group, ~std::uint64_t{0} >> (64 - count)}};
  for (std::uint32_t at = 0; at < count; ++at) definition.prefixes.push_back(numbered(first + at));
  return definition;
}

Body with_byte(Body body, std::size_t at, std::uint8_t value) {
  body.at(at) = value;
  return body;
}

Body resized(Body body, int change) {
  body.resize(body.size() + change);
  return body;
}

// The first neighbor has defined places 0 to 3 of group 7. The last three have labels: red, red,
// and green with blue. The second neighbor has a route.
struct Groups : testing::Test {
  static Config config() {
    Config config = customers(2);
    config.neighbors[0].max_prefixes = most_prefixes;
    return config;
  }

  Groups() {
    stage.announce(stage.establish(1), numbered(0),
                   {.path = {Asn{2}, Asn{3}}, .next_hop = Address::ipv4(2)});
    Definition first = run_of(7, 0, 4);
    first.starts = 0b1010;
    first.labels = {{red}, {green, blue}};
    send(sim::define({first}));
  }

  void send(const Body& body) { stage.send(line, group_message_type, body); }
  void reconnect(const Open& open) {
    stage.hang_up(line);
    line = stage.establish(0, open);
    ASSERT_TRUE(neighbor().is_established());
  }

  [[nodiscard]] const Neighbor& neighbor() const { return *stage.router.neighbors()[0]; }
  [[nodiscard]] Communities communities_of(std::uint32_t number) const {
    const UniformChoice choice = stage.router.selection().find(numbered(number)).value();
    Attributes attributes;
    choice.unpack(choice.offered_by(neighbor().slot()).value(), attributes);
    return attributes.communities;
  }

  void expect_closed_with(ErrorCode code) {
    std::optional<ErrorCode> sent;
    for (Bytes rest = stage.line(line).sent.bytes(); !rest.empty();) {
      const Message message = frame_message(rest).value().value();
      if (message.type == MessageType::notification) sent = decode_notification(message.body).code;
      rest = rest.subspan(message.size());
    }
    EXPECT_EQ(sent, code);
    EXPECT_TRUE(stage.line(line).is_closed);
    EXPECT_TRUE(stage.router.neighbors()[1]->is_established());
    EXPECT_EQ(stage.router.route_count(), 1);
  }

  ScriptedRouter stage{config()};
  ConnectionId line = stage.establish(0, stage.open_with_groups(0));
};

TEST_F(Groups, DefiningAnnouncesNothing) {
  EXPECT_TRUE(neighbor().is_established());
  EXPECT_EQ(neighbor().received(), 0);
}

TEST_F(Groups, ALabelComesBeforeTheSpecimensCommunitiesOnlyWithTheFlag) {
  send(announce_groups(1, specimen(route({blue})), {{7, 0b1111}}));
  EXPECT_THAT(communities_of(0), ElementsAre(blue));
  EXPECT_THAT(communities_of(2), ElementsAre(red, blue));
  EXPECT_THAT(communities_of(3), ElementsAre(green, blue, blue));
  EXPECT_FALSE(stage.router.selection().find(Prefix::default_route(Family::ipv4)));

  send(announce_groups(0, specimen(route()), {{7, 0b0100}}));
  EXPECT_THAT(communities_of(1), ElementsAre(red, blue));
  EXPECT_THAT(communities_of(2), IsEmpty());
}

TEST_F(Groups, APrefixHasOneRouteHoweverItIsNamed) {
  send(sim::define({{{524'287, bit(63)}, {numbered(1)}}}));
  send(announce_groups(1, specimen(route()), {{7, 0b11}, {524'287, bit(63)}}));
  EXPECT_EQ(neighbor().received(), 2);
  EXPECT_THAT(communities_of(1), IsEmpty());

  stage.announce(line, numbered(1), route({green}));
  EXPECT_THAT(communities_of(1), ElementsAre(green));
  send(refer(withdraw, {{7, 0b10}}));
  EXPECT_EQ(neighbor().received(), 1);
}

TEST_F(Groups, ForgettingChangesNoRouteAndFreesThePlace) {
  send(announce_groups(1, specimen(route()), {{7, 0b10}}));
  send(refer(forget, {{7, 0b10}}));
  send(sim::define({{{7, 0b10}, {numbered(50)}}}));
  send(refer(withdraw, {{7, 0b10}}));
  EXPECT_THAT(communities_of(1), ElementsAre(red));
}

TEST_F(Groups, ASpecimenThatIsTreatedAsAWithdrawalWithdrawsThePlaces) {
  send(announce_groups(1, specimen(route()), {{7, 0b11}}));
  constexpr std::size_t value_of_origin = 7;
  send(announce_groups(1, with_byte(specimen(route()), value_of_origin, 9), {{7, 0b1}}));
  EXPECT_EQ(neighbor().received(), 1);
}

TEST_F(Groups, APathWithOurOwnAsIsNotInstalled) {
  Attributes looped = route();
  looped.path.push_back(stage.router.config().asn);
  send(announce_groups(1, specimen(looped), {{7, 0b1111}}));
  EXPECT_EQ(neighbor().received(), 4);
  EXPECT_EQ(neighbor().accepted(), 0);
}

TEST_F(Groups, EachMessageRestartsTheHoldTimer) {
  for (int round = 0; round < 5; ++round) {
    stage.advance(Seconds{5});
    send(refer(withdraw, {{7, 1}}));
  }
  EXPECT_TRUE(neighbor().is_established());
}

TEST_F(Groups, DefinitionsOutliveTheirRoutesAndTheTablesTidying) {
  reconnect(stage.open_with_groups(0));
  send(sim::define({{{7, 1}, {numbered(9)}, 1, {{red}}}}));
  for (std::uint32_t round = 1; round <= 200; ++round) {
    send(sim::define({run_of(8, 64 * round, 64)}));
    send(announce_groups(0, specimen(route()), {{8, ~std::uint64_t{0}}}));
    send(refer(withdraw, {{8, ~std::uint64_t{0}}}));
    send(refer(forget, {{8, ~std::uint64_t{0}}}));
    stage.advance(Seconds{2});
  }
  send(announce_groups(1, specimen(route()), {{7, 1}}));
  EXPECT_THAT(communities_of(9), ElementsAre(red));
  EXPECT_LT(stage.router.selection().prefixes().size(), 200 * 64 / 2);
}

TEST_F(Groups, DefinitionsEndWithTheSession) {
  reconnect(stage.open_with_groups(0));
  send(refer(withdraw, {{7, 1}}));
  expect_closed_with(ErrorCode::malformed_attribute_list);
}

TEST_F(Groups, TheLimitCountsThePlacesThatAreDefinedAtOneTime) {
  send(sim::define({run_of(0, 0, 64), run_of(1, 0, most_prefixes - 64 - 4)}));
  send(refer(forget, {{0, 1}}));
  send(sim::define({run_of(2, 0, 1)}));
  ASSERT_TRUE(neighbor().is_established());
  send(sim::define({run_of(3, 0, 1)}));
  expect_closed_with(ErrorCode::prefix_limit_reached);
}

TEST_F(Groups, RoutesAnnouncedByNameCountAgainstMaxPrefixes) {
  for (std::uint32_t at = 0; at < most_prefixes; ++at)
    stage.announce(line, numbered(10 + at), route());
  ASSERT_TRUE(neighbor().is_established());
  send(announce_groups(0, specimen(route()), {{7, 1}}));
  expect_closed_with(ErrorCode::prefix_limit_reached);
}

TEST_F(Groups, AreABadTypeUnlessBothEndsOfferAllThatTheyNeed) {
  std::array<Open, 3> opens;
  opens.fill(stage.open_with_groups(0));
  opens[0].group_limit.reset();
  opens[1].extended_messages = false;
  opens[2].four_byte_as = false;
  for (const Open& open : opens) {
    reconnect(open);
    send(sim::define({run_of(0, 0, 1)}));
    expect_closed_with(ErrorCode::bad_message_type);
  }
}

TEST_F(Groups, AreOfAFamilyThatTheSessionCarries) {
  Open open = stage.open_with_groups(0);
  open.families.ipv6 = false;
  reconnect(open);
  send(sim::define({{{0, 1}, {ipv6_prefix()}}}));
  expect_closed_with(ErrorCode::malformed_attribute_list);
}

// Each brings two new prefixes. At a page each, a million prefixes would fill the table.
TEST(NearlyEmptyGroups, DoNotUseUpThePagesThatOthersNeed) {
  ScriptedRouter stage{customers(2)};
  const ConnectionId line = stage.establish(0, stage.open_with_groups(0));
  Definition next = run_of(0, 0, 24);
  std::vector<Definition> definitions;
  constexpr std::uint32_t groups = 16'384;
  for (std::uint32_t group = 0; group < groups; ++group) {
    next.places.group = group;
    for (const std::uint32_t place : {0, 1})
      next.prefixes[place] = numbered(24 + 2 * group + place);
    definitions.push_back(next);
    if (definitions.size() == 256) {
      stage.send(line, group_message_type, sim::define(std::exchange(definitions, {})));
    }
  }
  ASSERT_TRUE(stage.router.neighbors()[0]->is_established());
  EXPECT_LT(stage.router.selection().page_count(), groups / 4);
}

struct Breach {
  const char* name;
  Body body;
};

std::vector<Breach> breaches() {
  const Body one = sim::define({run_of(0, 10, 1)});
  const auto labeled = [](std::uint64_t starts, std::vector<Communities> labels) {
    return sim::define({{{0, 1}, {numbered(10)}, starts, std::move(labels)}});
  };
  const auto announced = [](const Body& body) { return announce_groups(0, body, {{7, 1}}); };
  constexpr std::size_t family_at = 13;
  constexpr std::size_t prefix_at = 24;
  Body withdrawing = specimen(route());
  withdrawing[1] = 1;
  withdrawing.insert(withdrawing.begin() + 2, 0);
  const Prefix everything = Prefix::default_route(Family::ipv4);
  Attributes ipv6_route = route();
  ipv6_route.next_hop = ipv6_prefix().address();
  return {
      {"NoKind", {}},
      {"KindZero", with_byte(one, 0, 0)},
      {"KindFive", with_byte(refer(withdraw, {{7, 1}}), 0, 5)},
      {"NoDefinition", sim::define({})},
      {"DefinitionCutShort", resized(one, -1)},
      {"ByteAfterADefinition", resized(one, 1)},
      {"GroupTooHigh", sim::define({run_of(524'288, 10, 1)})},
      {"DefiningNoPlace", sim::define({{{0, 0}, {numbered(10)}}})},
      {"DefinedAlready", sim::define({run_of(7, 0, 1)})},
      {"DefinedTwiceAtOnce", sim::define({run_of(0, 10, 1), run_of(0, 10, 1)})},
      {"FamilyThree", with_byte(one, family_at, 3)},
      {"PrefixTooLong", with_byte(sim::define({{{0, 1}, {ipv6_prefix()}}}), prefix_at, 129)},
      {"TooFewPrefixes", sim::define({{{0, 0b11}, {numbered(10)}}})},
      {"TooManyPrefixes", sim::define({{{0, 1}, {numbered(10), numbered(11)}}})},
      {"StartOutsideThePlaces", labeled(0b10, {{red}})},
      {"LabelMissing", labeled(1, {})},
      {"LabelCutShort", resized(labeled(1, {{red}}), -1)},
      {"LabelOf33", labeled(1, {Communities(33, red)})},
      {"WellKnownInALabel", labeled(1, {{red, Community::graceful_shutdown}})},
      {"UnknownFlag", announce_groups(2, specimen(route()), {{7, 1}})},
      {"SpecimenCutShort", resized(announced(specimen(route())), -13)},
      {"SpecimenTooLong", announced(specimen(route(Communities(256, red))))},
      {"SpecimenEmpty", announced({})},
      {"SpecimenIsEndOfRib", announced({0, 0, 0, 0})},
      {"SpecimenWithdraws", announced(withdrawing)},
      {"SpecimenOfAnotherPrefix", announced(update_body(route(), {numbered(0)}))},
      {"SpecimenOfTwoPrefixes", announced(update_body(route(), {everything, everything}))},
      {"SpecimenOfTheOtherFamily", announced(specimen(ipv6_route, Family::ipv6))},
      {"AnnouncingNothing", announce_groups(0, specimen(route()), {})},
      {"AnnouncingNoPlace", announce_groups(0, specimen(route()), {{7, 0}})},
      {"AnnouncingAnUndefinedPlace", announce_groups(0, specimen(route()), {{7, 0b11111}})},
      {"AnnouncingAnUnknownGroup", announce_groups(0, specimen(route()), {{7, 1}, {9, 1}})},
      {"Announcing321References", announce_groups(0, specimen(route()), {321, {7, 1}})},
      {"Withdrawing321References", refer(withdraw, {321, {7, 1}})},
      {"WithdrawingNothing", refer(withdraw, {})},
      {"WithdrawingNoPlace", refer(withdraw, {{7, 0}})},
      {"WithdrawingAnUndefinedPlace", refer(withdraw, {{7, bit(63)}})},
      {"WithdrawingAGroupTooHigh", refer(withdraw, {{0xffffffff, 1}})},
      {"ReferenceCutShort", resized(refer(withdraw, {{7, 1}, {7, 1}}), -1)},
      {"ForgettingNothing", refer(forget, {})},
      {"ForgettingTwice", refer(forget, {{7, 1}, {7, 1}})},
  };
}

struct BrokenRule : Groups, testing::WithParamInterface<Breach> {};

TEST_P(BrokenRule, CostsThatSessionAlone) {
  ASSERT_TRUE(neighbor().is_established());
  send(GetParam().body);
  expect_closed_with(ErrorCode::malformed_attribute_list);
}

INSTANTIATE_TEST_SUITE_P(Groups, BrokenRule, testing::ValuesIn(breaches()),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace kestrel::sim
