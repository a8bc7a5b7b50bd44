#include <gmock/gmock.h>

#include "core/order/gates.hpp"

namespace kestrel::sweeping_test {
namespace {

constexpr Slot customer = 1;
constexpr Slot provider = 2;
constexpr RowId row = 1;
constexpr Order::Sizes packed = Order::Sizes::on_a_packed_host();

struct Sweeping : testing::Test {
  Sweeping() {
    order.set_time(Instant{Seconds{3600}});
    order.add(customer, Relationship::customer);
    order.add(provider, Relationship::provider);
  }

  // A route of our own, which no neighbor has brought.
  bool takes_an_unrelated_change_along() {
    std::vector<std::uint32_t> words;
    Offer::pack(Assessment{.source = local_slot}, {}, nullptr, {}, words);
    const Decision decision{.row = row, .after = table.offers.intern(words, Family::ipv4)};
    gates.review({&decision, 1}, {});
    return gates.of_wave().has(row);
  }
  bool is_a_returning_table_a_wave() {
    order.begin_transfer(provider, {.rows = 1, .prefixes = 1});
    order.remove(provider);
    order.add(provider, Relationship::provider);
    order.begin_transfer(provider, {.rows = 1, .prefixes = 1});
    return order.is_sent_a_table(provider);
  }

  Table table{1};
  Gates gates{table};
  Order& order = gates.order();
};

TEST_F(Sweeping, AWaveTakesEveryChangeAlongOnAPackedHostUnderOverload) {
  order.set_sizes(packed.under_overload());
  order.hear(customer, {.stage = Stage::up});
  EXPECT_TRUE(takes_an_unrelated_change_along());
}

TEST_F(Sweeping, ATinyTableOnAReturningSessionIsAWaveThere) {
  order.set_sizes(packed.under_overload());
  EXPECT_TRUE(is_a_returning_table_a_wave());
}

TEST_F(Sweeping, WithoutAWaveNothingWaits) {
  order.set_sizes(packed.under_overload());
  EXPECT_FALSE(takes_an_unrelated_change_along());
}

TEST_F(Sweeping, OnOtherHostsBothPass) {
  for (const Order::Sizes sizes : {Order::Sizes{}, Order::Sizes{}.under_overload(), packed}) {
    order.set_sizes(sizes);
    order.hear(customer, {.stage = Stage::up});
    ASSERT_TRUE(order.is_waiting());
    EXPECT_FALSE(takes_an_unrelated_change_along());
    EXPECT_FALSE(is_a_returning_table_a_wave());
  }
}

}  // namespace
}  // namespace kestrel::sweeping_test
