// Questions and blames about routes that travel in UPDATEs: see docs/catalogs.md.

#include "unit/router/featured_stage.hpp"

namespace kestrel::sim::route_questions_test {
namespace {

using namespace catalogs;
using namespace std::chrono_literals;
using enum Kind;

constexpr std::uint32_t elsewhere = 70;
constexpr std::uint16_t three_ases = 3 * 32;
constexpr std::uint16_t four_ases = 4 * 32;

Body first_prefix() { return {24, 10, 0, 0}; }

Attributes via(std::uint32_t customer, std::uint32_t transit) {
  return {.path = {Asn{customer}, Asn{transit}, Asn{90}}, .next_hop = Address::ipv4(customer)};
}

// The first customer has the route, the second a backup, and the third watches.
struct RouteQuestions : testing::Test, FeaturedStage {
  RouteQuestions() {
    first.say(update_body(via(1, elsewhere), {numbered(0)}), MessageType::update);
    second.say(update_body(via(2, 80), {numbered(0)}), MessageType::update);
    advance(5s);
    EXPECT_EQ(held_via(), Asn{1});
  }

  Asn held_via() {
    third.listen();
    const auto& routes = third.told.routes();
    return routes.empty() ? Asn{} : routes.at(numbered(0)).path.at(1);
  }
  static void withdraws(PlayedNeighbor& source) {
    source.say(joined(number(4, 2), first_prefix(), number(0, 2)), MessageType::update);
  }
  static void answers(PlayedNeighbor& source) {
    source.listen();
    ASSERT_GT(source.records_read[ask_route], 0);
    source.say(answer_route_record(source.extensions_read.back().serial));
  }
  std::size_t answers_read() {
    third.listen();
    return third.records_read[answer_route];
  }
};

TEST_F(RouteQuestions, ABackupWaitsForItsAnswerAndForNoTimer) {
  withdraws(first);
  advance(1s);
  EXPECT_EQ(held_via(), Asn{1});
  ASSERT_EQ(second.records_read[ask_route], 1);
  EXPECT_EQ(second.extensions_read.back().prefix, first_prefix());
  EXPECT_EQ(second.extensions_read.back().distance, three_ases);
  answers(second);
  EXPECT_EQ(held_via(), Asn{2});
}

TEST_F(RouteQuestions, AnAnswerAboutAPathOfTheSameNumberIsNone) {
  withdraws(first);
  advance(100ms);
  second.say(answer_record(second.extensions_read.at(0).serial));
  EXPECT_EQ(held_via(), Asn{1});
}

TEST_F(RouteQuestions, ABlameVouchesForTheBackupAndGoesAheadOfItsUpdate) {
  first.say(blame_record(elsewhere));
  withdraws(first);
  EXPECT_EQ(held_via(), Asn{2});
  EXPECT_EQ(third.records_read[blame], 1);
}

TEST_F(RouteQuestions, AQuestionIsPassedOnToTheSource) {
  third.say(ask_route_record(5, four_ases, first_prefix()));
  advance(200ms);
  EXPECT_EQ(answers_read(), 0);
  answers(first);
  ASSERT_EQ(answers_read(), 1);
  EXPECT_EQ(third.extensions_read.back().serial, 5);
}

TEST_F(RouteQuestions, AQuestionGoesOnlyTowardsTheOriginAndOnlyForARouteThatTheAskerHas) {
  third.say(ask_route_record(5, three_ases, first_prefix()));
  third.say(ask_route_record(6, four_ases, Body{24, 10, 0, 1}));
  EXPECT_EQ(answers_read(), 2);
  first.say(ask_route_record(7, four_ases, first_prefix()));
  EXPECT_EQ(first.records_read[answer_route], 1);
  EXPECT_EQ(first.records_read[ask_route], 0);
}

TEST_F(RouteQuestions, AnAnswerFollowsTheReplacementOfARouteThatIsLostAfterTheQuestion) {
  third.say(ask_route_record(5, four_ases, first_prefix()));
  withdraws(first);
  answers(first);
  advance(200ms);
  EXPECT_EQ(answers_read(), 0);
  answers(second);
  EXPECT_EQ(held_via(), Asn{2});
  EXPECT_EQ(answers_read(), 1);
}

TEST_F(RouteQuestions, AnAnswerFollowsTheReplacementOfARouteThatWasLostBeforeTheQuestion) {
  withdraws(first);
  third.say(ask_route_record(5, four_ases, first_prefix()));
  advance(300ms);
  EXPECT_EQ(answers_read(), 0);
  answers(second);
  EXPECT_EQ(held_via(), Asn{2});
  EXPECT_EQ(answers_read(), 1);
}

// The first question names a prefix that has left the route, and so is no example to ask by.
TEST_F(RouteQuestions, AQuestionIsPassedOnThoughATimerStandsInForAnEarlierOne) {
  first.say(update_body(via(1, elsewhere), {numbered(1)}), MessageType::update);
  advance(5s);
  withdraws(first);
  third.say(ask_route_record(5, four_ases, first_prefix()));
  advance(50ms);
  answers(second);
  ASSERT_EQ(first.records_read[ask_route], 0);

  third.say(ask_route_record(6, four_ases, Body{24, 10, 0, 1}));
  answers(first);
  EXPECT_EQ(answers_read(), 2);
}

TEST_F(RouteQuestions, AFloodOfQuestionsIsPassedOnOnceAndFewAreKept) {
  for (std::uint16_t serial = 0; serial < 5000; ++serial)
    third.say(ask_route_record(serial, four_ases, first_prefix()));
  EXPECT_EQ(answers_read(), 5000 - 1024);
  answers(first);
  EXPECT_EQ(first.records_read[ask_route], 1);
  EXPECT_EQ(answers_read(), 5000);
}

TEST_F(RouteQuestions, ALargeTableIsAskedAboutOnlyInPart) {
  second.say(marker_record(catalogs::last_stage, 0, 2));  // it abstains, so no wave vouches for it
  for (std::uint32_t at = 1; at < 3000; ++at) {
    first.say(update_body(via(1, elsewhere), {numbered(at)}), MessageType::update);
    second.say(update_body(via(2, 1000 + at), {numbered(at)}), MessageType::update);
  }
  advance(5s);
  second.say(blame_record(elsewhere));
  stage.hang_up(first.line);
  advance(500ms);
  EXPECT_EQ(second.records_read[ask_route], 1024);
  advance(2s);
  EXPECT_TRUE(stage.router.is_settled());
  EXPECT_EQ(third.told.routes().size(), 3000);
}

TEST_F(RouteQuestions, OneWithAFaultyPrefixEndsOnlyItsSession) {
  stage.send(first.line, catalog_message_type, ask_route_record(0, 0, Body{33, 1, 2, 3, 4, 5}));
  stage.send(second.line, catalog_message_type,
             ask_route_record(0, 0, Body{0}, catalogs::Family{3}));
  EXPECT_THAT(first.neighbor().session().last_error(), testing::HasSubstr("prefix is too long"));
  EXPECT_THAT(second.neighbor().session().last_error(), testing::HasSubstr("family is unknown"));
  EXPECT_TRUE(third.neighbor().is_established());
}

TEST_F(RouteQuestions, ManyOpenQuestionsAboutPathsAreNoFlood) {
  constexpr std::uint16_t paths = 1100;
  ASSERT_TRUE(first.supply(0, run_of(1, paths)));
  for (std::uint16_t at = 0; at < paths; ++at) {
    first.say(joined(path_record(specimen(via(1, 1000 + at)), at),
                     set_record(announce, 0, these({at}), at)));
  }
  advance(5s);
  ASSERT_EQ(third.records_read[path], paths);
  for (std::uint16_t at = 0; at < paths; ++at) third.say(ask_record(at));
  third.say(ask_route_record(5, four_ases, first_prefix()));
  EXPECT_EQ(answers_read(), 0);
  answers(first);
  EXPECT_EQ(answers_read(), 1);
}

TEST(RouteQuestionsWithoutPrivateNumbers, ArePassedOnThoughThePathHasNotGrown) {
  Config config = CatalogStage::usual_config();
  config.neighbors[2].remove_private_as = true;
  FeaturedStage net{config};
  net.first.say(update_body(via(1, 65000), {numbered(0)}), MessageType::update);
  net.advance(5s);
  ASSERT_EQ(net.third.told.routes().at(numbered(0)).path.size(), 3);
  net.third.say(ask_route_record(5, three_ases, first_prefix()));
  net.advance(200ms);
  EXPECT_EQ(net.third.records_read[answer_route], 0);
  RouteQuestions::answers(net.first);
  net.third.listen();
  EXPECT_EQ(net.third.records_read[answer_route], 1);
}

TEST(RouteQuestionsWithoutTheFeature, AreNotSentAndEndOnlyTheSessionOfTheirSender) {
  CatalogStage net;
  net.first.say(update_body(via(1, elsewhere), {numbered(0)}), MessageType::update);
  net.second.say(update_body(via(2, 80), {numbered(0)}), MessageType::update);
  net.advance(5s);
  RouteQuestions::withdraws(net.first);
  net.advance(200ms);
  EXPECT_EQ(net.third.told.routes().at(numbered(0)).path.at(1), Asn{2});
  net.stage.send(net.first.line, catalog_message_type, answer_route_record(0));
  EXPECT_FALSE(net.first.neighbor().is_established());
  EXPECT_TRUE(net.second.neighbor().is_established());
}

}  // namespace
}  // namespace kestrel::sim::route_questions_test
