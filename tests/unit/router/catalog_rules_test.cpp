// Each rule of docs/catalogs.md, as the receiver must apply it.

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::catalog_rules_test {
namespace {

using namespace catalogs;
using enum Kind;
using kestrel::Family;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint16_t had = 7;
constexpr std::uint16_t unbound = 8;

Body four() {
  return catalog_of(
      {{numbered(0)}, {numbered(1), {red}}, {numbered(2), {red}}, {numbered(3), {green, blue}}});
}

Body with_byte(Body bytes, std::size_t at, std::uint8_t value) {
  bytes.at(at) = value;
  return bytes;
}

Body resized(Body bytes, int change) {
  bytes.resize(std::max<std::ptrdiff_t>(std::ssize(bytes) + change, 0));
  return bytes;
}

// The router has four() from the first customer, and a route from the second.
struct CatalogRules : testing::Test, CatalogStage {
  CatalogRules() {
    stage.announce(second.line, numbered(0),
                   {.path = {Asn{2}, Asn{9}}, .next_hop = Address::ipv4(2)});
    EXPECT_TRUE(first.supply(had, four()));
  }

  // Past the test's own reader, which would refuse it.
  void send_raw(const Body& records) { stage.send(first.line, catalog_message_type, records); }

  PlayedNeighbor reconnect(const Open& open) {
    stage.hang_up(first.line);
    return {stage, library, 0, open};
  }

  [[nodiscard]] std::size_t received() const { return first.neighbor().received(); }
  [[nodiscard]] Communities communities_of(std::uint32_t number) const {
    const UniformChoice choice = stage.router.selection().find(numbered(number)).value();
    Attributes attributes;
    choice.unpack(choice.offered_by(first.neighbor().slot()).value(), attributes);
    return attributes.communities;
  }

  void expect_closed_with(PlayedNeighbor& culprit, ErrorCode code) {
    culprit.listen();
    EXPECT_EQ(culprit.closed_with, code);
    EXPECT_TRUE(stage.line(culprit.line).is_closed);
    EXPECT_TRUE(second.neighbor().is_established());
    EXPECT_EQ(stage.router.route_count(), 1);
  }
};

TEST_F(CatalogRules, NamingAnnouncesNothing) {
  EXPECT_TRUE(first.neighbor().is_established());
  EXPECT_EQ(received(), 0);
}

TEST_F(CatalogRules, ALabelComesBeforeTheSpecimensCommunities) {
  first.say(announcement(route_from(1, {blue}), had));
  EXPECT_THAT(communities_of(0), ElementsAre(blue));
  EXPECT_THAT(communities_of(2), ElementsAre(red, blue));
  EXPECT_THAT(communities_of(3), ElementsAre(green, blue, blue));
  EXPECT_FALSE(stage.router.selection().find(Prefix::default_route(Family::ipv4)));
}

TEST_F(CatalogRules, AHeadLastsUntilTheNext) {
  first.say(joined(announcement(route_from(1, {blue}), had, these({1})),
                   set_record(announce, had, {Form::words, {0b100}}),
                   announcement(route_from(1), had, {Form::all_but, {1, 2, 3}})));
  EXPECT_EQ(received(), 3);
  EXPECT_THAT(communities_of(0), IsEmpty());
  EXPECT_THAT(communities_of(2), ElementsAre(red, blue));
}

TEST_F(CatalogRules, APrefixHasOneRouteHoweverItCame) {
  ASSERT_TRUE(first.supply(65'535, run_of(1, 2)));
  first.say(joined(announcement(route_from(1), had, these({0, 1})),
                   set_record(announce, 65'535, these({0}))));
  EXPECT_EQ(received(), 2);
  EXPECT_THAT(communities_of(1), IsEmpty());

  stage.announce(first.line, numbered(1), route_from(1, {green}));
  EXPECT_THAT(communities_of(1), ElementsAre(green));
  first.say(set_record(withdraw, had, these({1})));
  EXPECT_EQ(received(), 1);
}

TEST_F(CatalogRules, ForgettingChangesNoRouteAndFreesTheNumber) {
  first.say(announcement(route_from(1), had, these({1})));
  first.say(joined(forget_record(had), forget_record(had), forget_record(unbound)));
  ASSERT_TRUE(first.supply(had, run_of(50, 2)));
  first.say(set_record(withdraw, had));
  advance(Seconds{200});
  EXPECT_THAT(communities_of(1), ElementsAre(red));
}

TEST_F(CatalogRules, ASpecimenThatIsTreatedAsAWithdrawalWithdrawsTheEntries) {
  first.say(announcement(route_from(1), had, these({0, 1})));
  constexpr std::size_t value_of_origin = 7;
  first.say(joined(path_record(with_byte(specimen(route_from(1)), value_of_origin, 9)),
                   set_record(announce, had, these({0}))));
  EXPECT_EQ(received(), 1);
}

TEST_F(CatalogRules, APathWithOurOwnAsIsNotInstalled) {
  Attributes looped = route_from(1);
  looped.path.push_back(stage.router.config().asn);
  first.say(announcement(looped, had));
  EXPECT_EQ(received(), 4);
  EXPECT_EQ(first.neighbor().accepted(), 0);
}

TEST_F(CatalogRules, WhatMayHaveCrossedAnotherRecordIsIgnored) {
  first.say(announcement(route_from(1), had));
  send_raw(joined(body_record(had, four()), body_record(unbound, four())));
  for (const Kind reply : {want, have, refuse}) send_raw(reply_record(reply, 999, 1));
  send_raw(joined(ask_record(999), answer_record(999)));
  EXPECT_TRUE(first.neighbor().is_established());
  EXPECT_EQ(first.difference(), std::nullopt);
}

TEST_F(CatalogRules, QuestionsChangeNoRoute) {
  first.say(joined(blame_record(9, 1), announcement(route_from(1), had), answer_record(0)));
  advance(Seconds{1});
  third.say(ask_record(third.last_path_read.at(announce)));
  advance(Seconds{1});
  EXPECT_EQ(first.difference(), std::nullopt);
  EXPECT_EQ(third.told.routes().size(), 4);
}

TEST_F(CatalogRules, ANameOutlivesItsRoutesAndARefresh) {
  first.say(joined(announcement(route_from(1), had), set_record(withdraw, had)));
  Buffer refresh;
  encode_route_refresh(Family::ipv4, refresh);
  stage.send(first.line, refresh.bytes());
  advance(Seconds{300});
  first.say(announcement(route_from(1), had));
  EXPECT_THAT(communities_of(1), ElementsAre(red));
}

// The kernel's table is written before the router's turn, and Linux refuses a group that has one
// next hop twice.
TEST_F(CatalogRules, AReplacementThatAwaitsItsDecisionIsNoBackupForTheOldRoute) {
  first.say(announcement(route_from(1), had));
  Buffer replacement;
  ScriptedRouter::append_message(catalog_message_type, announcement(route_from(1, {blue}), had),
                                 replacement);
  stage.router.received(first.line, replacement.bytes(), stage.now);

  EXPECT_FALSE(stage.router.selection().find(numbered(1)).value().backup());
  EXPECT_EQ(stage.router.selection().find(numbered(0)).value().backup().value().slot(),
            second.neighbor().slot());
}

TEST_F(CatalogRules, NumbersEndWithTheSession) {
  PlayedNeighbor again = reconnect(stage.open_with_catalogs(0));
  stage.send(again.line, catalog_message_type, set_record(withdraw, had));
  expect_closed_with(again, ErrorCode::malformed_attribute_list);
}

TEST_F(CatalogRules, AreABadTypeUnlessBothEndsOfferAllThatTheyNeed) {
  for (bool Open::* needed : {&Open::catalogs, &Open::extended_messages, &Open::four_byte_as}) {
    Open open = stage.open_with_catalogs(0);
    open.*needed = false;
    PlayedNeighbor again = reconnect(open);
    again.say(forget_record(had));
    expect_closed_with(again, ErrorCode::bad_message_type);
  }
}

TEST_F(CatalogRules, ANameIsOfAFamilyThatTheSessionCarries) {
  Open open = stage.open_with_catalogs(0);
  open.families.ipv6 = false;
  PlayedNeighbor again = reconnect(open);
  stage.send(again.line, catalog_message_type,
             name_record(0, 0, name_of(run_of(0, 2, Family::ipv6))));
  expect_closed_with(again, ErrorCode::malformed_attribute_list);
}

TEST(CatalogMessages, RestartTheHoldTimer) {
  CatalogStage net{customers(3)};
  for (int round = 0; round < 5; ++round) {
    net.stage.advance(Seconds{5});
    net.first.say(forget_record(unbound));
  }
  EXPECT_TRUE(net.first.neighbor().is_established());
  EXPECT_FALSE(net.second.neighbor().is_established());
}

struct Case {
  const char* name;
  Body bytes;
};

const auto name_of_case = [](const auto& test) { return test.param.name; };

std::vector<Case> broken_messages() {
  const Body fresh = name_record(unbound, 0, name_of(run_of(10, 2)));
  const Body usual = specimen(route_from(1));
  const auto with_specimen = [](const Body& bytes) {
    return joined(path_record(bytes), set_record(announce, had));
  };
  const auto with_set = [](const Set& set) { return set_record(withdraw, had, set); };
  Body withdrawing = with_byte(usual, 1, 1);
  withdrawing.insert(withdrawing.begin() + 2, 0);
  const Prefix everything = Prefix::default_route(Family::ipv4);
  Attributes ipv6_route = route_from(1);
  ipv6_route.next_hop = numbered_ipv6(0).address();
  return {
      {"NoRecord", {}},
      {"KindZero", with_byte(with_set({}), 0, 0)},
      {"KindFourteen", with_byte(with_set({}), 0, 14)},
      {"ByteAfterARecord", resized(fresh, 1)},
      {"NameCutShort", resized(fresh, -1)},
      {"NameOfFamilyThree", with_byte(fresh, 5, 3)},
      {"NameOfNoEntry", with_byte(fresh, 7, 0)},
      {"NameOfTooManyEntries", with_byte(fresh, 6, 16)},
      {"NumberBoundAlready", name_record(had, 9, name_of(run_of(10, 2)))},
      {"NumberBoundTwiceAtOnce", joined(fresh, fresh)},
      {"NumberUsedBeforeHave", joined(fresh, set_record(withdraw, unbound))},
      {"NumberUsedAfterForget", joined(forget_record(had), with_set({}))},
      {"BodyOfAnotherName", joined(fresh, body_record(unbound, run_of(11, 2)))},
      {"BodyCutShort", resized(body_record(had, four()), -1)},
      {"ReplyCutShort", resized(reply_record(have, 0, 0), -1)},
      {"ForgetCutShort", resized(forget_record(had), -1)},
      {"BlameWithAnUnknownFlag", blame_record(9, 2)},
      {"WaitCutShort", resized(wait_record(0), -1)},
      {"BlameCutShort", resized(blame_record(9), -1)},
      {"AnnounceWithoutAHead", set_record(announce, had)},
      {"AnnounceOfAnUnboundNumber", announcement(route_from(1), unbound)},
      {"WithdrawOfAnUnboundNumber", set_record(withdraw, unbound)},
      {"AnswerOfAnUnboundNumber", set_record(answer, unbound)},
      {"SpecimenCutShort", resized(path_record(usual), -1)},
      {"SpecimenTooLong", with_specimen(specimen(route_from(1, Communities(256, red))))},
      {"SpecimenEmpty", with_specimen({})},
      {"SpecimenIsEndOfRib", with_specimen({0, 0, 0, 0})},
      {"SpecimenWithdraws", with_specimen(withdrawing)},
      {"SpecimenOfAnotherPrefix", with_specimen(update_body(route_from(1), {numbered(0)}))},
      {"SpecimenOfTwoPrefixes",
       with_specimen(update_body(route_from(1), {everything, everything}))},
      {"SpecimenOfTheOtherFamily", with_specimen(specimen(ipv6_route, Family::ipv6))},
      {"SetOfFormThree", with_set({Form{3}, {0}})},
      {"SetCutShort", resized(with_set(these({0, 1})), -1)},
      {"SetOfNoEntry", with_set(these({}))},
      {"SetOfAllButAll", with_set({Form::all_but, {0, 1, 2, 3}})},
      {"SetOfNoWord", with_set({Form::words, {}})},
      {"SetOfAnEmptyWord", with_set({Form::words, {0}})},
      {"SetThatFalls", with_set(these({1, 0}))},
      {"SetThatRepeats", with_set(these({1, 1}))},
      {"SetWithAnEntryTooHigh", with_set(these({4}))},
      {"SetWithoutAnEntryTooHigh", with_set({Form::all_but, {4}})},
      {"SetWithABitTooHigh", with_set({Form::words, {0b10001}})},
      {"SetWithMoreWordsThanBlocks", with_set({Form::words, {1, 0}})},
      {"AnswerWithAnEntryTooHigh", set_record(answer, had, these({4}))},
      {"AskOfNoEntry", set_record(ask, 0, these({}))},
      {"AskOf65Words", set_record(ask, 0, {Form::words, std::vector<std::uint64_t>(65, 1)})},
  };
}

struct BrokenMessage : CatalogRules, testing::WithParamInterface<Case> {};

TEST_P(BrokenMessage, CostsThatSessionAlone) {
  send_raw(GetParam().bytes);
  expect_closed_with(first, ErrorCode::malformed_attribute_list);
}

TEST_P(BrokenMessage, IsCaughtByTheTestsOwnReader) {
  EXPECT_THROW(first.write(catalog_message_type, GetParam().bytes), Breach);
}

INSTANTIATE_TEST_SUITE_P(Catalogs, BrokenMessage, testing::ValuesIn(broken_messages()),
                         name_of_case);

std::vector<Case> broken_bodies() {
  const auto one = [](const catalogs::Entry& entry) {
    return catalogs::write_body({.entries = {entry}});
  };
  const Body ten{8, 10};
  constexpr std::size_t lowest_starts = 10;
  std::vector<Listing> heavy(460);
  for (std::uint32_t at = 0; at < heavy.size(); ++at) {
    heavy[at] = {numbered(at), Communities(longest_label, community(1, at))};
  }
  return {
      {"CutShort", resized(four(), -1)},
      {"ByteAfterTheLastBlock", resized(four(), 1)},
      {"TooFewEntries", with_byte(run_of(10, 2), 2, 3)},
      {"TooManyEntries", with_byte(run_of(10, 2), 2, 1)},
      {"TooLong", catalog_of(heavy)},
      {"PrefixTooLong", one({{33, 10, 0, 0, 0, 0}})},
      {"BitPastAPrefixsLength", one({{7, 11}})},
      {"PrefixTwice", catalog_of({{numbered(10)}, {numbered(11)}, {numbered(10), {red}}})},
      {"PrefixTwiceBesideADefaultRoute",
       catalog_of({{numbered(10)}, {Prefix::default_route(Family::ipv4)}, {numbered(10)}})},
      {"StartPastTheLastEntry",
       joined(with_byte(one({ten}), lowest_starts, 2), Body{1, 0, 1, 0, 1})},
      {"StartOfTheSameLabel", resized(with_byte(one({ten}), lowest_starts, 1), 1)},
      {"LabelMissing", with_byte(one({ten}), lowest_starts, 1)},
      {"LabelOf33", one({ten, catalogs::Label(33, 1)})},
      {"EmptyTail", one({ten, {1, tail_mark}})},
      {"TailOf33", one({ten, {}, std::vector<std::uint32_t>(33, 7)})},
      {"AsZeroInATail", one({ten, {}, {7, 0}})},
      {"TailMissingLater", catalog_of({{numbered(0), {}, {Asn{7}}}, {numbered(1), {red}}})},
      {"TailMissingAtFirst", catalog_of({{numbered(0)}, {numbered(1), {}, {Asn{7}}}})},
      {"WellKnownInALabel", one({ten, {1, 0xffff0000}})},
  };
}

struct BrokenBody : BrokenMessage {};

TEST_P(BrokenBody, CostsThatSessionAloneThoughItMatchesItsName) {
  EXPECT_THROW(catalogs::read_body(GetParam().bytes), Breach);
  first.name(unbound, GetParam().bytes);
  ASSERT_TRUE(first.offered.turns().is_wanted(unbound));
  send_raw(body_record(unbound, GetParam().bytes));
  expect_closed_with(first, ErrorCode::malformed_attribute_list);
}

INSTANTIATE_TEST_SUITE_P(Catalogs, BrokenBody, testing::ValuesIn(broken_bodies()), name_of_case);

// A name that has the digest of a catalog that the router has, and another count.
TEST_F(CatalogRules, ABodyMustMatchItsNamesCount) {
  Name wrong = name_of(four());
  ++wrong.count;
  first.say(name_record(unbound, 0, wrong));
  ASSERT_TRUE(first.offered.turns().is_wanted(unbound));
  send_raw(body_record(unbound, four()));
  expect_closed_with(first, ErrorCode::malformed_attribute_list);
}

}  // namespace
}  // namespace kestrel::sim::catalog_rules_test
