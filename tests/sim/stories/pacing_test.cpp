#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::pacing_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

TEST_F(Multihomed, ABackupReachesTheCustomerWithin150Milliseconds) {
  net.reset_link(north, shop);
  net.advance(149ms);

  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
  EXPECT_EQ(net.tally(north).withdrawn, 1);  // from its peer; the customer always had a route
}

TEST(Pacing, ADeadPrefixIsWithdrawnOnceFromEachSessionAndNoPathIsExplored) {
  SimulatedExchange net{Seed{1}, {.cable = {.delay = 2ms}, .temper = {.lag = 5ms}}};
  constexpr RouterIndex members = 12;
  for (RouterIndex member = 0; member < members; ++member) {
    net.add_router(Asn{100 + member});
    for (RouterIndex above = 0; above < member; ++above) net.sell_transit(above, member);
  }
  net.originate(members - 1, prefix);
  net.settle();
  const std::uint64_t floor = net.total().held;
  const std::uint64_t before = net.total().messages;

  net.withdraw(members - 1, prefix);
  net.settle();

  EXPECT_EQ(net.total().messages - before, floor);
}

}  // namespace
}  // namespace kestrel::sim::pacing_test
