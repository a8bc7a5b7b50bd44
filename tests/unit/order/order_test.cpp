#include "core/order/order.hpp"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using namespace std::chrono_literals;
using enum Stage;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Slot customer = 1;
constexpr Slot other_customer = 2;
constexpr Slot peer = 3;
constexpr Slot provider = 4;
constexpr Slot colleague = 5;
constexpr Slot sibling = 6;
constexpr Slot other_make = 7;

struct OrderTest : testing::Test {
  OrderTest() {
    order.set_time(now);
    order.add(customer, Relationship::customer);
    order.add(other_customer, Relationship::customer);
    order.add(peer, Relationship::peer);
    order.add(provider, Relationship::provider);
    order.add(colleague, Relationship::internal);
    order.add(sibling, Relationship::sibling);
    order.add(other_make, std::nullopt);
  }

  Stage closed_after(Duration span = {}) {
    order.set_time(now += span);
    due = order.run(true);
    return order.closed();
  }
  // The stages that the neighbor is told in a round that has routes for it, or none.
  std::vector<Stage> round_for(Slot slot, bool has_routes = false) {
    std::vector<Stage> told;
    if (const auto marker = order.before_round(slot, has_routes)) told.push_back(marker->stage);
    if (const auto marker = order.after_round(slot, false)) told.push_back(marker->stage);
    return told;
  }
  // For how long the gates are closed in that span, while `each_step()` goes on.
  Duration time_closed(Duration span, const std::function<void()>& each_step) {
    constexpr Duration step = 10ms;
    Duration sum{};
    for (; span > 0s; span -= step) {
      each_step();
      if (closed_after(step) != done) sum += step;
    }
    return sum;
  }

  Order order;
  Instant now{1h};
  Instant due = never;
};

TEST_F(OrderTest, ABusyCustomerStopsEverythingAndIsPassedOnToAll) {
  order.hear(customer, {up});

  EXPECT_EQ(closed_after(), below);
  EXPECT_THAT(round_for(provider), ElementsAre(up));
  EXPECT_THAT(round_for(peer), ElementsAre(up));
  EXPECT_THAT(round_for(other_customer), ElementsAre(down));
  EXPECT_THAT(round_for(colleague), ElementsAre(below));
  EXPECT_THAT(round_for(sibling), IsEmpty());
  EXPECT_THAT(round_for(other_make), IsEmpty());
}

TEST_F(OrderTest, ABusyPeerStopsOnlyWhatGoesDown) {
  order.hear(peer, {up});

  EXPECT_EQ(closed_after(), above);
  EXPECT_THAT(round_for(provider), IsEmpty());
  EXPECT_THAT(round_for(customer), ElementsAre(down));
}

TEST_F(OrderTest, AfterALossEachStepInsideTheAsHasASecondRound) {
  std::vector<Stage> closed;
  for (const Stage stage : {below, spares_below, above, spares_above, done}) {
    order.hear(colleague, {.stage = stage, .has_losses = true});
    closed.push_back(closed_after());
  }
  EXPECT_THAT(closed, ElementsAre(spares_below, up, spares_above, down, done));
}

TEST_F(OrderTest, GoodNewsFromAColleagueIsNotEchoed) {
  order.hear(colleague, {below});

  EXPECT_EQ(closed_after(), up);
  EXPECT_THAT(round_for(colleague), IsEmpty());
}

TEST_F(OrderTest, DoneWaitsForTheRoutesAndTheTable) {
  order.hear(customer, {up});
  closed_after();
  round_for(provider);
  order.hear(customer, {done});

  order.run(false);
  EXPECT_EQ(order.closed(), below);
  EXPECT_EQ(closed_after(), done);
  EXPECT_FALSE(order.after_round(provider, true));
  order.set_has_news_in_store(true);
  EXPECT_THAT(round_for(provider), IsEmpty());
  order.set_has_news_in_store(false);
  EXPECT_THAT(round_for(provider), ElementsAre(done));
}

TEST_F(OrderTest, AWaveThatComesInOneReadIsMarkedOnlyWhereItHasRoutes) {
  order.hear(customer, {up});
  order.hear(customer, {done});
  closed_after();

  EXPECT_THAT(round_for(provider, true), ElementsAre(up, done));
  EXPECT_THAT(round_for(peer), IsEmpty());
}

TEST_F(OrderTest, OnlyALargeChangeStartsAWave) {
  const std::size_t large = Order::Sizes{}.large;
  for (int second = 0; second < 10; ++second) {
    order.starts_wave(customer, {large, below});
    EXPECT_EQ(order.closed(), done);
    closed_after(1s);
  }
  order.starts_wave(customer, {large + 1, below});
  EXPECT_EQ(closed_after(), below);
  EXPECT_EQ(closed_after(due - now), done);
}

TEST_F(OrderTest, AFirstTableIsJudgedByItsPrefixesAndALaterOneByItsRows) {
  order.begin_transfer(provider, {.rows = 1, .prefixes = 4000});
  EXPECT_THAT(round_for(provider, true), ElementsAre(up, done));

  order.remove(provider);
  order.add(provider, Relationship::provider);
  order.begin_transfer(provider, {.rows = 1, .prefixes = 4000});
  EXPECT_THAT(round_for(provider, true), IsEmpty());
  order.begin_transfer(provider, {.rows = 4000, .prefixes = 4000});
  EXPECT_THAT(round_for(provider, true), ElementsAre(up, done));
}

TEST_F(OrderTest, AWaveEndsWithTheLastSessionThatWouldWaitForIt) {
  order.starts_wave(customer, {100'000, below});
  for (const Slot slot : {customer, other_customer, peer, provider, colleague}) order.remove(slot);
  EXPECT_EQ(closed_after(), done);
}

TEST_F(OrderTest, AChangeThatNeverEndsIsPassedOn) {
  EXPECT_LE(time_closed(60s, [this] { order.starts_wave(customer, {100'000, below}); }), 1s);
}

TEST_F(OrderTest, AWaveThatBeginsHereTakesOnlyTheChangesOfItsCause) {
  EXPECT_TRUE(order.starts_wave(customer, {100'000, below}));
  EXPECT_FALSE(order.starts_wave(other_customer, {2000, below}));
  EXPECT_TRUE(order.starts_wave(customer, {1, below}));
}

TEST_F(OrderTest, RoutesAreAWavesOnlyWhileWeWaitForTheirSenderAndItSaysSo) {
  order.hear(customer, {up});
  EXPECT_TRUE(order.sends_wave(customer));
  order.hear(customer, {.stage = up, .is_outside = true});
  EXPECT_FALSE(order.sends_wave(customer));
  order.hear(customer, {up});
  closed_after(2s);
  EXPECT_FALSE(order.sends_wave(customer));
}

TEST_F(OrderTest, ShortWavesDoNotAddUpToAnExcuse) {
  order.hear(customer, {up});
  const auto short_wave = [this] {
    order.hear(other_customer, {up});
    order.note_input(other_customer, 1000);
    order.hear(other_customer, {done});
  };
  const Duration sum = time_closed(60s, short_wave);
  EXPECT_GT(sum, 1s);
  EXPECT_LE(sum, 2s);
}

TEST_F(OrderTest, OneThatWeHaveGivenUpIsNotWaitedForUntilItHasBeenDone) {
  order.hear(customer, {up});
  closed_after(1s);
  closed_after(5s);
  order.hear(provider, {down});
  order.note_input(provider, 1000);
  EXPECT_EQ(closed_after(10ms), above);

  order.hear(customer, {done});
  order.hear(customer, {up});
  EXPECT_EQ(closed_after(10ms), below);
}

TEST_F(OrderTest, NothingThatANeighborSaysOrSendsProlongsTheWait) {
  const auto insist = [this] {
    order.hear(customer, {up});
    order.note_input(customer, 60'000);
  };
  EXPECT_LE(time_closed(60s, insist), 1s);
  EXPECT_EQ(order.give_ups(), 1);
  EXPECT_TRUE(order.has_given_up_on(customer));
}

TEST_F(OrderTest, NeitherDoesSayingDoneOrReconnecting) {
  const auto start_anew = [this] {
    order.hear(customer, {done});
    order.remove(customer);
    order.add(customer, Relationship::customer);
    order.hear(customer, {up});
  };
  EXPECT_LE(time_closed(60s, start_anew), 1s);
}

TEST_F(OrderTest, TheWaitLastsWhileOthersDeliverAndAtMostTwoSecondsMore) {
  order.hear(customer, {up});
  order.hear(provider, {down});
  EXPECT_EQ(time_closed(7s, [this] { order.note_input(provider, 1000); }), 7s);
  EXPECT_EQ(order.closed(), below);

  EXPECT_LE(due - now, 2s);
  EXPECT_EQ(closed_after(due - now), done);
}

TEST_F(OrderTest, TwoNeighborsThatExcuseEachOtherKeepNoGateClosedForEver) {
  for (const Slot slot : {customer, other_customer}) order.hear(slot, {up});
  const auto deliver = [this] {
    for (const Slot slot : {customer, other_customer}) order.note_input(slot, 1000);
  };
  const Duration sum = time_closed(60s, deliver);
  EXPECT_GT(sum, 2s);
  EXPECT_LE(sum, 10s);
}

TEST_F(OrderTest, NorDoNeighborsThatTakeTurns) {
  constexpr Slot first = 10;
  constexpr Slot count = 8;
  for (Slot slot = first; slot < first + count; ++slot) order.add(slot, Relationship::customer);
  unsigned step = 0;
  const auto take_turns = [&] {
    const unsigned turn = step++ / 50;
    order.hear(first + turn % count, {up});
    order.hear(first + (turn + count - 1) % count, {done});
  };
  EXPECT_GT(time_closed(10'100ms, take_turns), 9s);
  EXPECT_EQ(time_closed(3800ms, take_turns), 0s);
}

TEST_F(OrderTest, OnDistantLinksOnlyAChangeThatLastsStartsAWave) {
  order.note_round_trip(20ms);
  const auto change = [this] { order.starts_wave(customer, {100'000, below}); };
  EXPECT_EQ(time_closed(1900ms, change), 0s);
  closed_after(2s);
  order.begin_transfer(provider, {.rows = 4000, .prefixes = 4000});
  EXPECT_THAT(round_for(provider, true), IsEmpty());
  EXPECT_EQ(time_closed(2500ms, change), 500ms);
}

TEST_F(OrderTest, NewsThatComesBackDownAddsNoHopsToTheWayUp) {
  order.hear(customer, {.stage = up, .hops = 3});
  order.hear(provider, {.stage = down, .hops = 40});
  EXPECT_EQ(order.before_round(provider, false), (Marker{.stage = up, .hops = 4}));
  EXPECT_EQ(order.before_round(customer, false), (Marker{.stage = down, .hops = 41}));
}

TEST_F(OrderTest, PatienceReturnsOnceTheNeighborIsDone) {
  order.hear(customer, {up});
  closed_after(5s);
  order.hear(customer, {done});
  closed_after(4s);

  order.hear(customer, {up});
  EXPECT_EQ(closed_after(900ms), below);
}

TEST_F(OrderTest, NobodyWaitsForASuspectLinkALostSessionOrASibling) {
  for (const Slot slot : {customer, provider, sibling}) order.hear(slot, {up});
  order.set_reachable(customer, false);
  order.remove(provider);

  EXPECT_EQ(closed_after(), done);
  EXPECT_FALSE(order.takes_part(sibling));
}

TEST_F(OrderTest, AWaveDiesAfterManyHops) {
  order.hear(customer, {.stage = up, .hops = 249});
  const std::optional<Marker> passed_on = order.before_round(provider, false);
  ASSERT_TRUE(passed_on);

  order.hear(customer, passed_on.value_or(Marker{}));
  EXPECT_EQ(closed_after(), done);
}

TEST_F(OrderTest, OneThatAbstainsSaysSoOnceAndWaitsForNobody) {
  order.set_abstains(true);
  order.hear(customer, {up});

  EXPECT_EQ(closed_after(), done);
  EXPECT_EQ(order.after_round(provider, false), Marker{.abstains = true});
  EXPECT_THAT(round_for(provider), IsEmpty());
  order.hear(provider, {.abstains = true});
  EXPECT_FALSE(order.takes_part(provider));
}

TEST_F(OrderTest, AHandoverKeepsTheWaitsEndAndTheDebtOfDone) {
  order.hear(customer, {up});
  closed_after(600ms);
  round_for(provider);

  Order next;
  next.set_time(now);
  next.add(customer, Relationship::customer);
  next.add(provider, Relationship::provider);
  for (const Slot slot : {customer, provider}) next.take_over(slot, order.exchange_with(slot));
  next.forget_changes();

  EXPECT_EQ(next.run(true), due);
  next.set_time(due);
  next.run(true);
  EXPECT_EQ(next.after_round(provider, false), Marker{});
}

}  // namespace
}  // namespace kestrel
