#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::exports_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

TEST_F(Multihomed, WhenTheNewBestMayNotBeExportedOnlyThoseWhoHadTheOldOneHearOfIt) {
  const Tally before = net.tally(north);

  net.edit(north, shop).imports = {{.reject = true}};
  net.settle();

  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{200}, Asn{300}));
  EXPECT_EQ(net.tally(north).withdrawn - before.withdrawn, 1);  // from its peer
  EXPECT_EQ(net.tally(north).announced - before.announced, 1);  // to its other customer
}

TEST_F(Multihomed, ATighterPolicyWithdrawsExactlyWhatItRejects) {
  net.originate(shop, "198.51.100.0/24");
  net.settle();
  const Tally before = net.tally(north);

  net.edit(north, reader).exports = {{.within = *Prefix::parse("192.0.0.0/8"), .reject = true}};
  net.settle();

  EXPECT_FALSE(net.route(reader, prefix));
  EXPECT_TRUE(net.route(reader, "198.51.100.0/24"));
  EXPECT_EQ(net.tally(north).messages - before.messages, 1);
  EXPECT_EQ(net.tally(north).sessions_lost, 0);
}

TEST_F(Multihomed, AReloadThatChangesNoRouteSendsNothing) {
  const Tally before = net.tally(north);

  net.edit(north, reader).exports = {{.path_contains = Asn{999}, .reject = true}};
  net.edit(north, shop).imports = {{.path_contains = Asn{999}, .med = 5}};
  net.settle();

  EXPECT_EQ(net.tally(north).messages, before.messages);
}

TEST_F(Multihomed, ABackupThatTheFilterRefusesDoesNotDelayTheWithdrawal) {
  net.edit(north, reader).exports = {{.path_contains = Asn{200}, .reject = true}};
  net.settle();

  net.reset_link(north, shop);
  net.advance(5ms);

  EXPECT_FALSE(net.route(reader, prefix));
}

TEST_F(Multihomed, DrainingMovesTrafficBothWaysBeforeTheSessionCloses) {
  net.originate(reader, "198.51.100.0/24");
  net.settle();

  net.set_draining(north, shop, true);
  net.advance(1s);

  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{200}, Asn{300}));
  EXPECT_THAT(net.path(shop, "198.51.100.0/24"), ElementsAre(Asn{200}, Asn{100}, Asn{400}));
  EXPECT_TRUE(net.is_established(north, shop));
}

// The parameter says whether catalogs are in use.
using Refresh = testing::TestWithParam<bool>;

TEST_P(Refresh, ARequestDuringTheFirstTransferLeadsToACompleteResend) {
  SimulatedExchange net{Seed{1}, {.cable = {.buffer = 1000}}};
  const auto [provider, shop] = net.add_members(Asn{100}, Asn{300});
  net.sell_transit(provider, shop);
  net.edit(provider, shop).route_groups = GetParam();
  const std::uint32_t table_size = GetParam() ? 30'000 : 5000;  // for about as many bytes
  for (std::uint32_t number = 1; number <= table_size; ++number) {
    net.node(provider).edit().originated[{Address::ipv4(number << 8), 24}] = {Community{number}};
  }
  net.set_read_rate(shop, provider, 50'000);
  net.advance(2s);
  for (int step = 0; step < 1000 && net.tally(provider).announced == 0; ++step) net.advance(10ms);
  const std::uint64_t sent_so_far = net.tally(provider).announced;
  ASSERT_THAT(sent_so_far, testing::AllOf(testing::Gt(0), testing::Lt(table_size)));

  net.request_refresh(shop, provider);
  net.settle();

  EXPECT_GE(net.tally(provider).announced, sent_so_far + table_size);
}

INSTANTIATE_TEST_SUITE_P(WithCatalogs, Refresh, testing::Bool());

TEST(Reflection, AClientLearnsAnotherClientsRoutesAndMayPassThemUp) {
  SimulatedExchange net{Seed{1}};
  const auto [hub, east, west] = net.add_members(Asn{100}, Asn{100}, Asn{100});
  const auto [shop, carrier] = net.add_members(Asn{300}, Asn{1});
  for (const RouterIndex client : {east, west}) net.join(hub, client);
  net.sell_transit(east, shop);
  net.sell_transit(carrier, west);
  net.originate(shop, prefix);
  net.settle();
  ASSERT_FALSE(net.route(west, prefix));

  net.edit(hub, east).reflector_client = true;
  net.settle();

  EXPECT_THAT(net.path(carrier, prefix), ElementsAre(Asn{100}, Asn{300}));
}

}  // namespace
}  // namespace kestrel::sim::exports_test
