#include <gmock/gmock.h>

#include <random>

#include "sim/stories/restarting_mesh.hpp"

namespace kestrel::sim::graceful_restart_test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Number = RestartingMesh::Number;

Prefix prefix(unsigned index) { return {Address::ipv4(0x14000000 + (index << 8U)), 24}; }

class GracefulRestarts : public testing::Test {
 protected:
  GracefulRestarts() {
    mesh.sell_transit(top, middle);
    mesh.sell_transit(middle, shop);
    mesh[top].originated = {prefix(top)};
    mesh[middle].originated = {prefix(middle)};
    mesh[shop].originated = {prefix(shop)};
  }
  void expect_no_loss_for(Duration span) {
    mesh.advance(span, [&] {
      ASSERT_THAT(mesh.trace(top, prefix(shop)), ElementsAre(top, middle, shop));
      ASSERT_THAT(mesh.trace(shop, prefix(top)), ElementsAre(shop, middle, top));
    });
  }

  RestartingMesh mesh;
  const Number top = mesh.add(100);
  const Number middle = mesh.add(200);
  const Number shop = mesh.add(300);
};

TEST_F(GracefulRestarts, RoutersThatRestartTogetherDoNotWaitForEachOther) {
  mesh.start_all();
  for (const Number each : {middle, shop}) mesh.kill(each);
  expect_no_loss_for(100s);
  for (const Number each : {middle, shop}) mesh.start(each);
  mesh.advance(5s);
  for (const Number each : {top, middle, shop}) EXPECT_TRUE(mesh[each].host->router.is_settled());
  expect_no_loss_for(1s);
}

TEST_F(GracefulRestarts, ByDefaultAHelperKeepsPromiseTwoWhileTheRestarterDefers) {
  mesh[top].keys = "";
  mesh.start_all();
  for (const Number each : {middle, shop}) mesh.kill(each);
  expect_no_loss_for(5s);
  mesh.start(middle);
  expect_no_loss_for(2s);
  mesh.advance(5s);
  EXPECT_THAT(mesh.trace(top, prefix(shop)), ElementsAre(top, 0));
}

TEST_F(GracefulRestarts, ANeighborThatStaysAwayIsAwaitedForThirtySeconds) {
  mesh.start_all();
  for (const Number each : {middle, shop}) mesh.kill(each);
  mesh.start(middle);
  expect_no_loss_for(29s);
  mesh.advance(2s);
  EXPECT_THAT(mesh.trace(top, prefix(shop)), ElementsAre(top, 0));
  EXPECT_THAT(mesh.trace(middle, prefix(shop)), ElementsAre(middle, 0));
  EXPECT_THAT(mesh.trace(top, prefix(middle)), ElementsAre(top, middle));
}

// Each sees the other's route as live, though both come from the one that restarts.
TEST_F(GracefulRestarts, TwoWaryBordersDoNotStayTurnedToEachOther) {
  const Number border = mesh.add(200);
  mesh[middle].keys = mesh[border].keys = "";
  mesh.sell_transit(middle, border);
  mesh.sell_transit(border, shop);
  mesh.start_all();
  int steps_lost = 0;
  const auto check = [&] {
    steps_lost = mesh.trace(top, prefix(shop)).back() == shop ? 0 : steps_lost + 1;
    ASSERT_LT(steps_lost, 15);
  };
  for (int round = 0; round < 20; ++round) {
    mesh.kill(shop);
    mesh.advance(5s, check);
    mesh.start(shop);
    mesh.advance(8s, check);
  }
}

constexpr unsigned routers = 6;
constexpr unsigned prefixes = 150;

void build(RestartingMesh& mesh, unsigned seed) {
  std::mt19937 dice{seed};
  for (Number number = 1; number <= routers; ++number) {
    mesh.add(100 + number);
    if (dice() % 3 == 0) mesh[number].keys += "\nroute_groups = false";
    const Number first = 1 + dice() % std::max(number - 1, 1U);
    for (Number provider = 1; provider < number; ++provider) {
      if (provider == first || dice() % 3 == 0) mesh.sell_transit(provider, number);
    }
  }
}

// They overlap, so that catalogs have twins.
std::set<Prefix> some_prefixes(std::mt19937& dice) {
  std::set<Prefix> some;
  for (unsigned index = dice() % prefixes, left = dice() % 70; left > 0; --left, ++index)
    some.insert(prefix(index % prefixes));
  return some;
}

class RandomRestarts : public testing::TestWithParam<unsigned> {
 protected:
  RandomRestarts() {
    build(mesh, GetParam());
    for (Number each = 1; each <= routers; ++each) mesh[each].originated = some_prefixes(dice);
    mesh.start_all();
  }

  std::mt19937 dice{GetParam()};
  RestartingMesh mesh;
};

TEST_P(RandomRestarts, OneAtATimeLoseNoPacket) {
  const auto check = [&] {
    for (Number origin = 1; origin <= routers && !HasFailure(); ++origin) {
      if (mesh[origin].originated.empty()) continue;
      const Prefix target = *mesh[origin].originated.begin();
      for (Number from = 1; from <= routers; ++from) {
        const std::vector<Number> way = mesh.trace(from, target);
        ASSERT_TRUE(way.back() != 0 && mesh[way.back()].originated.contains(target))
            << "to " << origin << ": " << testing::PrintToString(way);
      }
    }
  };
  for (Number each = 1; each <= routers; ++each) {
    SCOPED_TRACE(each);
    mesh.kill(each);
    mesh.advance(Milliseconds{dice() % 5000}, check);
    mesh.start(each);
    mesh.advance(5s, check);
  }
}

TEST_P(RandomRestarts, AmidChangesEndAsAFreshStartDoes) {
  for (int event = 0; event < 40; ++event) {
    const Number one = 1 + dice() % routers;
    if (dice() % 2 == 0) mesh[one].originated = some_prefixes(dice);
    if (!mesh[one].host) {
      if (dice() % 4 == 0) mesh[one].keys = "";
      mesh.start(one);
    } else {
      dice() % 3 == 0 ? mesh.reload(one) : mesh.kill(one);
    }
    mesh.advance(Milliseconds{10 << dice() % 11});
  }
  RestartingMesh fresh;
  build(fresh, GetParam());
  for (Number each = 1; each <= routers; ++each) {
    if (!mesh[each].host) mesh.start(each);
    fresh[each].originated = mesh[each].originated;
  }
  fresh.start_all();
  mesh.advance(30s);
  for (Number each = 1; each <= routers; ++each) {
    const Router& router = mesh[each].host->router;
    EXPECT_TRUE(router.is_settled());
    EXPECT_EQ(mesh[each].kernel.gateways.size(), fresh[each].kernel.gateways.size());
    for (const auto& neighbor : router.neighbors()) {
      EXPECT_EQ(neighbor->received(),
                fresh[each].host->router.neighbor_at(neighbor->slot())->received());
    }
    for (unsigned index = 0; index < prefixes; ++index)
      ASSERT_EQ(mesh.trace(each, prefix(index)), fresh.trace(each, prefix(index)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRestarts, testing::Range(0U, 20U));

}  // namespace
}  // namespace kestrel::sim::graceful_restart_test
