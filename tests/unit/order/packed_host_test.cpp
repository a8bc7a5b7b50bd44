#include <gmock/gmock.h>

#include "core/order/order.hpp"

namespace kestrel::packed_host_test {
namespace {

using namespace std::chrono_literals;

constexpr Slot customer = 1;
constexpr Slot provider = 2;

struct OrderOnAPackedHost : testing::Test {
  OrderOnAPackedHost() {
    order.set_sizes(Order::Sizes::on_a_packed_host().under_overload());
    order.set_time(now);
    order.note_round_trip(40ms);
    order.add(customer, Relationship::customer);
    order.add(provider, Relationship::provider);
  }

  Duration wait_for(Marker marker) {
    const Instant began = now;
    order.hear(customer, marker);
    for (Instant due = order.run(true); order.is_waiting(); due = order.run(true))
      order.set_time(now = due);
    return now - began;
  }

  Order order;
  Instant now{1h};
};

TEST_F(OrderOnAPackedHost, EvenATinyFirstTableToADistantNeighborIsAWave) {
  order.begin_transfer(provider, {.rows = 1, .prefixes = 1});
  EXPECT_TRUE(order.is_sent_a_table(provider));
}

TEST_F(OrderOnAPackedHost, AHundredRowsStartAWaveAndOneDoesNot) {
  EXPECT_FALSE(order.starts_wave(Order::good_news, {.rows = 1, .first = Stage::below}));
  EXPECT_TRUE(order.starts_wave(Order::good_news, {.rows = 100, .first = Stage::below}));
}

TEST_F(OrderOnAPackedHost, GoodNewsWaitsTenSecondsForASilentNeighbor) {
  EXPECT_EQ(wait_for({.stage = Stage::up}), 10s);
}

TEST_F(OrderOnAPackedHost, SoDoesAWaveWithLosses) {
  EXPECT_EQ(wait_for({.stage = Stage::up, .has_losses = true}), 10s);
}

TEST_F(OrderOnAPackedHost, WithoutOverloadNobodyIsWaitedForLongerThanElsewhere) {
  order.set_sizes(Order::Sizes::on_a_packed_host());
  EXPECT_EQ(wait_for({.stage = Stage::up}), 1s);
}

TEST_F(OrderOnAPackedHost, ALossThatJoinsALongWaveDoesNotBreakItUp) {
  constexpr Slot other = 3;
  order.add(other, Relationship::customer);
  order.hear(customer, {.stage = Stage::up});
  order.hear(other, {.stage = Stage::up});
  for (int second = 0; second < 15; ++second) {
    order.set_time(now += 1s);
    for (const Slot slot : {customer, other}) order.note_input(slot, 1000);
    order.run(true);
  }
  order.hear(other, {.stage = Stage::up, .has_losses = true});
  order.run(true);
  EXPECT_TRUE(order.is_waiting());
  EXPECT_EQ(order.give_ups(), 0);
}

}  // namespace
}  // namespace kestrel::packed_host_test
