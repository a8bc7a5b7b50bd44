// Each neighbor is held to the deadline of the route that it holds, and to no other.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::deadlines_test {
namespace {

using namespace multihomed;
using namespace std::literals;
using testing::ElementsAre;

// A hub has a patient source of the prefix, whose route its reader holds, and a hasty one, whose
// routes are preferred. Then the hub's kernel stalls.
struct StalledHub : testing::Test {
  static constexpr RouterIndex hub = 0, patient = 1, hasty = 2, third = 3, reader = 4;

  StalledHub() {
    net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
    net.node(hub).temper.kernel_time = 1ms;
    net.sell_transit(hub, reader);
    net.sell_transit(hub, patient);
    net.defaults.hold_time = 3s;
    net.sell_transit(hub, hasty);
    net.sell_transit(hub, third);
    net.edit(hub, hasty).imports = {{.preference = 320}};
    net.edit(hub, third).imports = {{.preference = 310}};
    net.originate(patient, prefix);
    net.settle();
    net.node(hub).stall_kernel(50s);
    for (const RouterIndex source : {third, hasty}) {
      net.originate(source, prefix);
      net.advance(500ms);
    }
  }
  [[nodiscard]] bool reader_has_the_old_route() const {
    return net.path(reader, prefix) == std::vector{Asn{100}, Asn{200}};
  }

  SimulatedExchange net{Seed{7}, {.hold_time = Seconds{30}}};
};

TEST_F(StalledHub, TheLossOfARouteThatNobodyHoldsSetsNoDeadline) {
  net.withdraw(hasty, prefix);
  net.advance(45s);
  EXPECT_TRUE(reader_has_the_old_route());
  net.settle();
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{400}));
  EXPECT_EQ(net.total().last_resorts, 0);
}

TEST_F(StalledHub, NorDoesItBringTheDeadlineOfTheHeldOneForward) {
  net.withdraw(patient, prefix);
  net.advance(1s);
  net.kill(hasty);
  net.advance(30s + 5s - 2500ms - 1s);
  EXPECT_TRUE(reader_has_the_old_route());
  net.advance(2500ms);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(StalledHub, ASuspicionThatIsLiftedLeavesNoDeadline) {
  net.cut_link(hub, patient);
  net.advance(3s);
  ASSERT_GT(net.tally(hub).suspicions, 0);
  net.restore_link(hub, patient);
  net.advance(40s);
  EXPECT_TRUE(reader_has_the_old_route());
  net.settle();
}

TEST_F(StalledHub, ARouteThatWasWithdrawnKeepsItsDeadlineThoughItsSourceOffersAnother) {
  net.withdraw(patient, prefix);
  net.advance(1s);
  net.originate(patient, prefix, {community(1, 1)});
  net.advance(30s + 5s - 1s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(StalledHub, ARouteThatReturnsJustAsItWasHasNoDeadlineAnyMore) {
  net.withdraw(patient, prefix);
  net.advance(1s);
  net.originate(patient, prefix);
  net.advance(45s);
  EXPECT_TRUE(reader_has_the_old_route());
  net.settle();
}

// An offer that no row has is freed after 20 s, and its number goes to the source's next.
TEST_F(StalledHub, NorHasOneThatReturnsAfterUnusedOffersWereFreed) {
  net.withdraw(patient, prefix);
  net.advance(25s);
  net.edit(patient, hub).exports = {{.prepend = 1}};
  net.originate(patient, "11.0.0.0/24");
  net.advance(1s);
  net.edit(patient, hub).exports = {};
  net.originate(patient, prefix);
  net.advance(20s);
  EXPECT_TRUE(reader_has_the_old_route());
  net.settle();
  EXPECT_EQ(net.total().last_resorts, 0);
}

TEST_F(StalledHub, AnotherRouteThatComesThenDoesNotPassForTheLostOne) {
  net.withdraw(patient, prefix);
  net.advance(25s);
  net.edit(patient, hub).exports = {{.prepend = 1}};
  net.originate(patient, prefix);
  net.advance(10s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

TEST_F(StalledHub, ALossThatIsReadAfterAPauseCountsFromThen) {
  net.originate(hub, prefix);
  net.advance(1s);
  net.pause(hub, 5s);
  net.advance(4500ms);
  net.withdraw(patient, prefix);
  net.advance(30s + 2500ms);
  EXPECT_TRUE(reader_has_the_old_route());
  net.advance(3s);
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
}

// The origin comes back with a longer list, so the same route bears another catalog's name.
TEST(RestartedOrigin, ItsRouteHasNoDeadlineIfItReturnsWithTheSameCommunities) {
  for (const bool is_the_same : {true, false}) {
    SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
    const auto [hub, source, backup, origin, reader] =
        net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
    net.node(hub).temper.kernel_time = 1ms;
    for (const RouterIndex customer : {source, reader}) net.sell_transit(hub, customer);
    net.sell_transit(source, origin);
    net.peer(hub, backup);
    net.originate(origin, prefix, {community(2, 1)});
    net.settle();

    net.node(hub).stall_kernel(30s);
    net.originate(backup, prefix);
    net.advance(1s);
    net.kill(origin);
    net.advance(2s);
    net.originate(origin, prefix, {community(2, is_the_same ? 1 : 2)});
    net.originate(origin, "11.0.0.0/24");
    net.restart(origin);
    net.advance(12s);
    ASSERT_THAT(net.path(hub, prefix), ElementsAre(Asn{200}, Asn{400}));
    EXPECT_EQ(net.route(reader, prefix).has_value(), is_the_same);
    net.settle();
  }
}

// The iBGP neighbor holds the route with the preference of a doubt, which is out of date.
TEST(ReturningSource, DoesNotLiftTheDeadlineOfItsLastSessionsRoute) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [hub, source, inner] = net.add_members(Asn{100}, Asn{200}, Asn{100});
  net.node(hub).temper.kernel_time = 1ms;
  net.sell_transit(hub, source);
  net.join(hub, inner);
  net.originate(source, prefix);
  net.settle();
  net.filter_bfd(hub, source, true);
  net.settle();

  net.cut_link(hub, source);
  net.advance(3s);
  net.node(hub).stall_kernel(30s);
  net.originate(hub, prefix);
  net.advance(6500ms);
  net.restore_link(hub, source);
  net.advance(4500ms);
  ASSERT_TRUE(net.is_established(hub, source));
  EXPECT_FALSE(net.route(inner, prefix));
  net.settle();
}

// When the kernel stalls, one reader has the backup, and the other still has the lost route.
struct MixedHolders : testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutAnUpgrade, MixedHolders, testing::Bool());

TEST_P(MixedHolders, EachHasTheDeadlineOfTheRouteThatItHolds) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [hub, lost, backup, quick, late] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.node(hub).temper.kernel_time = 1ms;
  for (const RouterIndex customer : {lost, backup, quick, late}) net.sell_transit(hub, customer);
  net.originate(lost, prefix);
  net.settle();
  net.pause(late, 3s);
  for (const std::string_view its : {std::string_view{prefix}, "11.0.0.0/24"sv})
    net.originate(backup, its);
  net.advance(500ms);
  net.kill(lost);
  net.advance(1s);
  net.node(hub).stall_kernel(50s);
  net.originate(hub, prefix);
  net.advance(5s);
  ASSERT_THAT(net.path(late, prefix), ElementsAre(Asn{100}, Asn{200}));
  ASSERT_TRUE(!GetParam() || net.node(hub).upgrade());

  net.advance(8s);
  EXPECT_FALSE(net.route(late, prefix));
  net.advance(10s);
  net.withdraw(backup, prefix);
  net.advance(9s + 2500ms);
  EXPECT_THAT(net.path(quick, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.advance(2500ms);
  EXPECT_FALSE(net.route(quick, prefix));
  net.settle();
}

// A run of UPDATEs gives the prefix a label, and its earlier offers are then stored without that.
TEST(BeatenRoute, HasNoDeadlineThoughItIsStoredInAnotherForm) {
  SimulatedExchange net{Seed{7}, {.hold_time = 3s}};
  const auto [hub, best, better, beaten, reader] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.node(hub).temper.kernel_time = 1ms;
  for (const RouterIndex customer : {best, better, beaten, reader}) {
    net.sell_transit(hub, customer);
    net.edit(hub, customer).route_groups = false;
  }
  net.originate(beaten, "11.0.50.0/24", {community(2, 50)});
  net.settle();
  net.node(hub).stall_kernel(30s);
  net.originate(better, "11.0.50.0/24", {community(2, 50)});
  net.advance(1s);
  for (std::uint32_t number = 0; number < 200; ++number)
    net.originate(best, fmt::format("11.0.{}.0/24", number), {community(2, number)});
  net.settle();
  EXPECT_EQ(net.total().last_resorts, 0);
}

// The replacement spends most of its time in the source's socket, and the reader replies to no
// name.
TEST(ReplacementBehindACut, WaitsForANameOnlyUntilTheDeadlineOfThatCut) {
  SimulatedExchange net{Seed{7}, {.hold_time = 90s}};
  const auto [hub, source, reader, origin] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400});
  net.sell_transit(hub, reader);
  net.sell_transit(source, origin);
  net.defaults.hold_time = 9s;
  net.sell_transit(hub, source);
  net.originate(origin, prefix);
  net.settle();
  net.filter_bfd(hub, source, true);
  net.settle();

  net.pause(reader, 30s);
  net.cut_link(hub, source);
  net.originate(source, prefix);
  net.originate(source, "11.0.0.0/24");
  net.advance(5s);
  net.restore_link(hub, source);
  const std::uint64_t announced = net.tally(hub).announced;
  net.advance(9s);
  EXPECT_EQ(net.tally(hub).announced, announced + 1);
  net.settle();
}

// Two routers of one customer offer routes that read the same, so the reader hears nothing when the
// hub moves from one to the other.
TEST(EqualBackup, ItsLossSetsADeadlineForTheRouteThatItStoodInFor) {
  for (const bool has_catalogs : {false, true}) {
    SimulatedExchange net{Seed{7}, {.hold_time = 3s}};
    const auto [hub, first, second, reader] =
        net.add_members(Asn{100}, Asn{200}, Asn{200}, Asn{300});
    net.node(hub).temper.kernel_time = 1ms;
    for (const RouterIndex customer : {first, second, reader}) {
      net.sell_transit(hub, customer);
      net.edit(hub, customer).route_groups = has_catalogs;
    }
    for (const RouterIndex source : {first, second}) net.originate(source, prefix);
    net.settle();

    net.node(hub).stall_kernel(30s);
    net.edit(first, hub).exports = {{.prepend = 1}};
    net.advance(20ms);
    ASSERT_EQ(net.route(hub, prefix).value().from->who.index, second);
    net.withdraw(second, prefix);
    net.advance(3s);
    EXPECT_TRUE(net.route(reader, prefix));
    net.advance(5s);
    EXPECT_FALSE(net.route(reader, prefix));
    net.settle();
  }
}

TEST(StalledServer, AClientHasNoDeadlineFromARouteThatItLeftWhenItsLinkBecameSuspect) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [server, provider, first, second, reader] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.node(server).temper.kernel_time = 1ms;
  net.sell_transit(provider, server);
  for (const RouterIndex client : {first, second, reader})
    net.connect(server, client, Relationship::route_server_client);
  for (const RouterIndex client : {first, second}) net.originate(client, prefix);
  net.settle();
  net.cut_link(server, first);
  net.advance(3s);
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{400}));

  net.node(server).stall_kernel(25s);
  net.originate(provider, prefix);
  net.advance(20s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{400}));
}

TEST(StalledServer, AClientsReplacedRouteHasItsFullTimeThoughAnOwnRouteFollowsAtOnce) {
  for (const bool is_second_choice : {false, true}) {
    SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
    const auto [server, best, origin, reader] =
        net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400});
    net.node(server).temper.kernel_time = 1ms;
    for (const RouterIndex client : {best, origin, reader}) {
      net.connect(server, client, Relationship::route_server_client);
      net.edit(client, server).route_groups = false;
    }
    for (const RouterIndex client : {origin, reader})
      net.edit(server, client).exports = {{.path_contains = Asn{200}, .reject = true}};
    net.edit(server, best).exports = {{.path_contains = Asn{300}, .reject = true}};
    if (is_second_choice) net.originate(best, prefix);
    net.originate(origin, prefix);
    net.settle();

    net.node(server).stall_kernel(25s);
    net.pause(server, 1s);
    net.originate(origin, prefix, {community(1, 1)});
    net.originate(server, prefix);
    net.advance(8s);
    EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{300}));
    net.advance(7s);
    EXPECT_FALSE(net.route(reader, prefix));
    net.settle();
  }
}

TEST(StalledServer, AClientLosesASecondChoiceInTimeWhileAnOwnRouteWaits) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [server, best, origin, reader] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400});
  net.node(server).temper.kernel_time = 1ms;
  for (const RouterIndex client : {best, origin, reader})
    net.connect(server, client, Relationship::route_server_client);
  net.edit(server, reader).exports = {{.path_contains = Asn{200}, .reject = true}};
  for (const RouterIndex client : {best, origin}) net.originate(client, prefix);
  net.settle();

  net.node(server).stall_kernel(25s);
  net.originate(server, prefix);
  net.advance(1s);
  net.withdraw(origin, prefix);
  net.advance(14s);
  EXPECT_FALSE(net.route(reader, prefix));
  EXPECT_THAT(net.path(origin, prefix), ElementsAre(Asn{200}));
  net.settle();
}

TEST(StalledServer, AClientThatRefusesTheWaitingRouteLosesItsLastOtherAtOnce) {
  SimulatedExchange net{Seed{7}, {.hold_time = 9s}};
  const auto [server, customer, first, second, reader] =
      net.add_members(Asn{100}, Asn{200}, Asn{300}, Asn{400}, Asn{500});
  net.node(server).temper.kernel_time = 1ms;
  net.sell_transit(server, customer);
  for (const RouterIndex client : {first, second, reader})
    net.connect(server, client, Relationship::route_server_client);
  net.edit(server, reader).exports = {{.path_contains = Asn{200}, .reject = true}};
  for (const RouterIndex client : {first, second}) net.originate(client, prefix);
  net.settle();
  ASSERT_THAT(net.path(reader, prefix), ElementsAre(Asn{300}));

  net.node(server).stall_kernel(25s);
  net.originate(customer, prefix);
  for (const RouterIndex client : {first, second}) {
    net.advance(500ms);
    net.withdraw(client, prefix);
  }
  net.advance(100ms);
  EXPECT_FALSE(net.route(reader, prefix));
  net.originate(second, prefix);
  net.settle();
}

// The hub has lost the reader's route, and its kernel will not take the backup for a long time.
struct LongHoldTime : testing::Test {
  static constexpr std::uint32_t others = 1400;
  static constexpr Seconds hold_time{others};

  LongHoldTime() {
    net.node(hub).temper.kernel_time = 1ms;
    for (const RouterIndex customer : {first, second, reader}) net.sell_transit(hub, customer);
    for (std::uint32_t number = 0; number < others; ++number) net.originate(first, other(number));
    net.originate(first, prefix);
    net.advance(10s);
    net.node(hub).stall_kernel(2 * hold_time);
    net.originate(second, prefix);
    net.advance(1s);
    net.withdraw(first, prefix);
  }
  static std::string other(std::uint32_t number) {
    return fmt::format("11.{}.{}.0/24", number / 256, number % 256);
  }
  void expect_last_resort_after_hold_time() {
    net.advance(2500ms);
    EXPECT_TRUE(net.route(reader, prefix));
    net.advance(2500ms);
    EXPECT_FALSE(net.route(reader, prefix));
  }

  SimulatedExchange net{Seed{7}, {.hold_time = hold_time}};
  RouterIndex hub = net.add_router(Asn{100});
  RouterIndex first = net.add_router(Asn{200});
  RouterIndex second = net.add_router(Asn{300});
  RouterIndex reader = net.add_router(Asn{400});
};

TEST_F(LongHoldTime, ALastResortWaitsForAllOfIt) {
  net.advance(hold_time);
  expect_last_resort_after_hold_time();
}

// Each of them has another deadline, so the hub must throw old ones away meanwhile.
TEST_F(LongHoldTime, ADeadlineOutlastsThoseOfManyOtherLosses) {
  for (std::uint32_t number = 0; number < others; ++number) {
    net.withdraw(first, other(number));
    net.advance(1s);
  }
  expect_last_resort_after_hold_time();
}

}  // namespace
}  // namespace kestrel::sim::deadlines_test
