// A large change crosses the mesh in one wave, and nobody can hold that up: see docs/order.md.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <ranges>

#include "catalogs/writer.hpp"
#include "sim/exchange.hpp"

namespace kestrel::sim::order_test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Gt;
using testing::HasSubstr;
using testing::Le;
using testing::ThrowsMessage;

constexpr Order::Sizes all_is_large{.large = 0, .round_trips = 0};

std::string prefix_of(unsigned member, unsigned number = 0) {
  return fmt::format("11.{}.{}.0/24", member, number);
}

// Members of two routers, each of which buys transit from up to three of those just before it.
struct Ladder {
  static constexpr RouterIndex members = 14;
  static constexpr RouterIndex last = 2 * members - 1;

  Ladder(std::uint64_t seed, Order::Sizes sizes, Duration delay = 2ms)
      : net{Seed{seed}, {.cable = {.delay = delay}, .temper = {.sizes = sizes}}} {
    Dice dice{Seed{seed}};
    for (RouterIndex member = 0; member < members; ++member) {
      const auto [one, other] = net.add_members(Asn{100 + member}, Asn{100 + member});
      net.join(one, other);
      for (const RouterIndex router : {one, other}) net.originate(router, prefix_of(member));
      for (RouterIndex back = 1; back <= std::min(member, 3U); ++back) {
        if (back > 1 && dice.one_in(3)) continue;
        links.emplace_back(2 * (member - back) + dice.below(2), dice.one_in(2) ? one : other);
        net.connect(links.back().first, links.back().second,
                    back > 1 && dice.one_in(3) ? Relationship::peer : Relationship::customer);
      }
    }
  }

  // The last member has only one link left, and loses that too. Both ends know at once.
  Duration lose_the_last_member() {
    const auto is_its = [](const auto& link) { return link.second / 2 == last / 2; };
    const auto final_link = *std::ranges::find_if(links, is_its);
    for (const auto& link : links) {
      if (is_its(link) && link != final_link) net.cut_link(link.first, link.second);
    }
    net.settle();
    before = net.total();
    const Instant start = net.world().now();
    net.reset_link(final_link.first, final_link.second);
    net.cut_link(final_link.first, final_link.second);
    if (meanwhile) meanwhile();
    const auto is_gone = [&](RouterIndex router) {
      return !net.route(router, prefix_of(members - 1));
    };
    while (!std::ranges::all_of(std::views::iota(0U, last - 1), is_gone)) net.advance(10ms);
    const Duration took = net.world().now() - start;
    net.advance(5s);
    return took;
  }

  SimulatedExchange net;
  std::vector<std::pair<RouterIndex, RouterIndex>> links;
  std::function<void()> meanwhile;
  Tally before;
};

class EachSeed : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Order, EachSeed, testing::Range<std::uint64_t>(1, 9));

TEST_P(EachSeed, ALossCrossesEachSessionOnceAndNoRouteLeavesAfterDone) {
  Ladder mesh{GetParam(), all_is_large};
  mesh.net.settle();
  mesh.lose_the_last_member();

  const Tally after = mesh.net.total();
  EXPECT_GT(after.waves, mesh.before.waves + Ladder::members);
  EXPECT_LE(after.waves - mesh.before.waves, 2 * (mesh.links.size() + Ladder::members));
  EXPECT_EQ(after.unordered, mesh.before.unordered);
  EXPECT_EQ(after.questions, mesh.before.questions);
}

TEST_P(EachSeed, AShortRepairOverDistantLinksMakesNoWave) {
  Ladder mesh{GetParam(), {.large = 0}, 10ms};
  mesh.net.settle();
  mesh.lose_the_last_member();
  EXPECT_EQ(mesh.net.total().waves, mesh.before.waves);
}

TEST_P(EachSeed, ANeighborThatIsNeverDoneCostsAtMostTwoSeconds) {
  Ladder honest{GetParam(), all_is_large};
  Ladder mesh{GetParam(), all_is_large};
  for (Ladder* one : {&honest, &mesh}) one->net.settle();
  mesh.meanwhile = [&] { mesh.net.node(2 * GetParam() + 4).temper.conduct = Conduct::stalling; };

  const Duration delay = mesh.lose_the_last_member() - honest.lose_the_last_member();
  EXPECT_GT(delay, 500ms);
  EXPECT_LE(delay, 2s);
}

TEST_P(EachSeed, AnUpgradeInTheMiddleOfAWaveLeavesNobodyWaiting) {
  Ladder mesh{GetParam(), all_is_large};
  mesh.net.settle();
  unsigned upgrades = 0;
  mesh.meanwhile = [&] {
    for (RouterIndex router = 0; router < mesh.net.size(); ++router) {
      mesh.net.world().after(20ms + router * 5ms,
                             [&, router] { upgrades += mesh.net.node(router).upgrade() ? 1 : 0; });
    }
  };

  EXPECT_LT(mesh.lose_the_last_member(), 900ms);
  EXPECT_GT(upgrades, Ladder::members);
  mesh.net.settle();
}

TEST_P(EachSeed, ACycleOfProvidersCostsALargeLossAtMostTwoSeconds) {
  Ladder plain{GetParam(), all_is_large};
  Ladder mesh{GetParam(), all_is_large};
  mesh.net.sell_transit(20, 2);
  for (Ladder* one : {&plain, &mesh}) {
    for (unsigned number = 1; number <= 100; ++number) {
      for (const RouterIndex router : {Ladder::last - 1, Ladder::last})
        one->net.originate(router, prefix_of(Ladder::members - 1, number));
    }
    one->net.settle();
  }
  EXPECT_LE(mesh.lose_the_last_member() - plain.lose_the_last_member(), 2s);
}

TEST_P(EachSeed, AWaveInACycleOfProvidersEnds) {
  Ladder mesh{GetParam(), all_is_large};
  mesh.net.sell_transit(20, 2);
  mesh.net.settle();
  EXPECT_LE(mesh.lose_the_last_member(), 2s);

  mesh.net.advance(5s);
  const std::uint64_t waves = mesh.net.total().waves;
  mesh.net.settle();
  EXPECT_EQ(mesh.net.total().waves, waves);
}

TEST(Order, SmallChangesMakeNoWave) {
  Ladder mesh{1, Order::Sizes{}};
  mesh.net.settle();
  mesh.lose_the_last_member();
  EXPECT_EQ(mesh.net.total().waves, 0);
}

TEST(Order, StandardBgpHasNoMarkers) {
  Ladder mesh{1, all_is_large};
  for (RouterIndex router = 0; router < mesh.net.size(); ++router) {
    for (auto& [index, plan] : mesh.net.node(router).edit().neighbors) plan.route_groups = false;
  }
  mesh.net.settle();
  mesh.lose_the_last_member();
  EXPECT_EQ(mesh.net.total().waves, 0);
}

// A carrier with three customers and a provider, behind which is a reader.
struct Carrier : testing::Test {
  explicit Carrier(std::size_t large = 8)
      : Carrier{Order::Sizes{.large = large, .round_trips = 0}} {}
  explicit Carrier(Order::Sizes sizes) : net{Seed{3}, {.temper = {.sizes = sizes}}} {
    for (const RouterIndex customer : {shop, left, right}) net.sell_transit(carrier, customer);
    net.sell_transit(top, carrier);
    net.sell_transit(top, reader);
    for (const RouterIndex router : {shop, left, right}) net.originate(router, prefix_of(router));
    net.settle();
  }

  // Each has more communities than a label holds, and so a row of its own.
  void announce_many(RouterIndex router, unsigned round = 0, unsigned count = 40) {
    for (unsigned number = 1; number <= count; ++number) {
      Communities communities{community(round, number)};
      for (unsigned more = 0; more < 32; ++more)
        communities.push_back(community(1000 + number, more));
      net.node(router).announce(Prefix::parse(prefix_of(router, number)).value(), communities, {});
    }
  }
  Duration time_for_many(RouterIndex router) {
    announce_many(router);
    return time_until([&] { return net.route(reader, prefix_of(router, 1)).has_value(); });
  }
  Duration time_until(const std::function<bool()>& holds) {
    const Instant start = net.world().now();
    while (!holds() && net.world().now() < start + 60s) net.advance(1ms);
    return net.world().now() - start;
  }
  // Each customer says that it is busy, and never that it is done.
  void stall(auto... customers) {
    for (const RouterIndex customer : {customers...}) {
      net.node(customer).temper.conduct = Conduct::stalling;
      net.node(customer).temper.sizes = all_is_large;
      net.kill(customer);
    }
    net.advance(5s);
    (net.restart(customers), ...);
    time_until([&] { return (net.is_established(carrier, customers) && ...); });
    net.advance(20ms);
  }

  // Each of the two passes for progress while we wait for the other.
  void keep_gates_closed() {
    stall(left, right);
    for (const RouterIndex router : {left, right}) {
      for (unsigned round = 1; round < 200; ++round)
        net.world().after(round * 100ms, [=, this] { announce_many(router, round); });
    }
    net.advance(1s);
  }

  SimulatedExchange net;
  RouterIndex carrier = net.add_router(Asn{100});
  RouterIndex shop = net.add_router(Asn{200});
  RouterIndex left = net.add_router(Asn{300});
  RouterIndex right = net.add_router(Asn{400});
  RouterIndex top = net.add_router(Asn{500});
  RouterIndex reader = net.add_router(Asn{600});
};

TEST_F(Carrier, AnUnrelatedChangePassesClosedGates) {
  stall(left);
  announce_many(right);
  net.advance(20ms);
  net.withdraw(shop, prefix_of(shop));

  EXPECT_LT(time_until([&] { return !net.route(reader, prefix_of(shop)); }), 5ms);
  EXPECT_FALSE(net.route(reader, prefix_of(right, 1)));
  EXPECT_LE(time_until([&] { return net.route(reader, prefix_of(right, 1)).has_value(); }), 2s);
}

TEST_F(Carrier, ABusyNeighborThatIsPausedCostsAtMostTwoSeconds) {
  stall(left);
  net.pause(left, 4s);
  EXPECT_THAT(time_for_many(right), AllOf(Gt(900ms), Le(2s)));
}

TEST_F(Carrier, ABusyNeighborThatIsCutOffCostsAtMostTwoSeconds) {
  stall(left);
  net.cut_link(left, carrier);
  EXPECT_THAT(time_for_many(right), AllOf(Gt(100ms), Le(2s)));
}

TEST_F(Carrier, ANeighborGainsNoTimeBySendingRoutesForEver) {
  stall(left);
  for (unsigned round = 1; round < 200; ++round)
    net.world().after(round * 100ms, [this, round] { announce_many(left, round); });
  for (unsigned round = 0; round < 5; ++round) {
    announce_many(right, round);
    const auto has_arrived = [&] {
      const std::optional<Route> route = net.route(reader, prefix_of(right, 2));
      return route && route->attributes.has(community(round, 2));
    };
    EXPECT_LE(time_until(has_arrived), 2s);
    net.advance(700ms);
  }
}

TEST_F(Carrier, ADeadlinePassesGatesThatTwoNeighborsKeepClosed) {
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  net.kill(shop);

  const Duration took = time_until([&] { return !net.route(top, prefix_of(shop, 1)); });
  EXPECT_GT(took, 2s);
  EXPECT_LE(took, 5s);
}

struct OverloadedCarrier : Carrier {
  OverloadedCarrier() : Carrier{Order::Sizes{.large = 8, .round_trips = 0}.under_overload()} {}
};

TEST_F(OverloadedCarrier, NewRoutesWaitForAWaveThatLastsLong) {
  keep_gates_closed();
  EXPECT_THAT(time_for_many(shop), AllOf(Gt(15s), Le(45s)));
}

TEST_F(OverloadedCarrier, AWithdrawalWaitsNoLongerThanOnOtherHosts) {
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  for (unsigned number = 1; number <= 40; ++number)
    net.node(shop).withdraw(Prefix::parse(prefix_of(shop, number)).value());

  EXPECT_THAT(time_until([&] { return !net.route(top, prefix_of(shop, 1)); }),
              AllOf(Gt(2s), Le(10s)));
}

TEST_F(OverloadedCarrier, NoWaveKeepsRoutesThatHaveBecomeForbidden) {
  const RouterIndex peer = net.add_router(Asn{700});
  net.peer(carrier, peer);
  net.sell_transit(peer, shop);
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  net.edit(carrier, peer).imports = {{.preference = 1000}};

  EXPECT_LT(time_until([&] { return !net.route(top, prefix_of(shop, 1)); }), 500ms);
}

struct PackedCarrier : Carrier {
  PackedCarrier() : Carrier{Order::Sizes::on_a_packed_host().under_overload()} {}
};

TEST_F(PackedCarrier, AnUnrelatedRouteWaitsForAStuckNeighborOnlyUntilThatIsGivenUp) {
  stall(left);
  net.originate(shop, prefix_of(shop, 1));

  EXPECT_THAT(time_until([&] { return net.route(reader, prefix_of(shop, 1)).has_value(); }),
              AllOf(Gt(2s), Le(19s)));
}

TEST_F(PackedCarrier, TheOldRoutesOfANewSessionWaitAsLong) {
  const RouterIndex newcomer = net.add_router(Asn{700});
  stall(left);
  net.sell_transit(carrier, newcomer);

  EXPECT_THAT(time_until([&] { return net.route(newcomer, prefix_of(shop)).has_value(); }),
              AllOf(Gt(2s), Le(19s)));
}

TEST_F(PackedCarrier, AnUnrelatedWithdrawalPassesClosedGatesBeforeItsDeadline) {
  keep_gates_closed();
  net.withdraw(shop, prefix_of(shop));

  EXPECT_THAT(time_until([&] { return !net.route(top, prefix_of(shop)); }), AllOf(Gt(2s), Le(10s)));
}

TEST_F(PackedCarrier, TheWithdrawalOfAnOwnRouteWaitsForNoWave) {
  net.originate(carrier, prefix_of(carrier));
  net.settle();
  keep_gates_closed();
  net.withdraw(carrier, prefix_of(carrier));

  EXPECT_LT(time_until([&] { return !net.route(top, prefix_of(carrier)); }), 500ms);
}

TEST_F(PackedCarrier, NorDoesThatOfARouteWhoseSuccessorMayNotBeExported) {
  const RouterIndex peer = net.add_router(Asn{700});
  net.peer(carrier, peer);
  net.sell_transit(peer, shop);
  net.settle();
  keep_gates_closed();
  net.edit(carrier, peer).imports = {{.preference = 1000}};

  EXPECT_LT(time_until([&] { return !net.route(top, prefix_of(shop)); }), 500ms);
}

TEST_F(Carrier, NewRoutesPassGatesThatTwoNeighborsKeepClosed) {
  keep_gates_closed();
  EXPECT_THAT(time_for_many(shop), AllOf(Gt(2s), Le(12s)));
}

TEST_F(Carrier, ARouteThatWaitsTakesItsNextChangeAlong) {
  keep_gates_closed();
  announce_many(shop);
  net.advance(2s);
  announce_many(shop, 1, 1);
  net.advance(100ms);

  EXPECT_TRUE(net.route(carrier, prefix_of(shop, 1)).value().attributes.has(community(1, 1)));
  EXPECT_FALSE(net.route(top, prefix_of(shop, 1)));
}

TEST_F(Carrier, ADrainWaitsForNoWave) {
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  net.set_draining(carrier, top, true);

  const auto is_tagged = [&] {
    const std::optional<Route> route = net.route(top, prefix_of(shop, 1));
    return route && route->attributes.has(Community::graceful_shutdown);
  };
  EXPECT_LT(time_until(is_tagged), 500ms);
}

TEST_F(Carrier, AColleaguesRouteThroughANetworkThatWeHaveLostTooPassesAsSoon) {
  const RouterIndex colleague = net.add_router(Asn{100});
  net.join(carrier, colleague);
  net.sell_transit(colleague, shop);
  net.edit(colleague, shop).imports = {{.preference = 900}};
  net.settle();
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  net.kill(shop);

  EXPECT_THAT(time_until([&] { return !net.route(top, prefix_of(shop, 1)); }),
              AllOf(Gt(2s), Le(6s)));
}

TEST_F(Carrier, ALoneRouteTakesNoNeighborPastItsLimitWhileWithdrawalsWait) {
  announce_many(right);
  net.edit(top, carrier).max_prefixes = 43;
  net.settle();
  stall(left);
  net.node(right).withdraw_all();
  net.advance(100ms);
  ASSERT_TRUE(net.route(top, prefix_of(right, 1)));

  for (const unsigned number : {1, 2}) net.originate(shop, prefix_of(shop, number));
  EXPECT_LT(time_until([&] { return net.route(top, prefix_of(shop, 2)).has_value(); }), 20ms);
  net.settle();
  EXPECT_EQ(net.tally(top).sessions_lost, 0);
}

// A reflector has no part in the order, so it asks about its backups.
TEST_F(Carrier, NoAnswerVouchesForARouteWhoseWithdrawalWaits) {
  const auto [reflector, client] = net.add_members(Asn{700}, Asn{700});
  const RouterIndex watcher = net.add_router(Asn{800});
  net.join(reflector, client);
  net.edit(reflector, client).reflector_client = true;
  net.sell_transit(carrier, reflector);
  net.edit(carrier, reflector).imports = {{.reject = true}};
  for (const RouterIndex customer : {shop, watcher}) net.sell_transit(reflector, customer);
  net.settle();
  announce_many(shop);
  net.settle();
  stall(left);
  net.kill(shop);

  const auto has_changed = [&] { return net.path(watcher, prefix_of(shop, 1)).size() != 2; };
  EXPECT_GT(time_until(has_changed), 500ms);
  EXPECT_FALSE(net.route(watcher, prefix_of(shop, 1)));
}

// The carrier asks the reflector about its backup, and that asks the carrier's own provider.
TEST_F(Carrier, AQuestionThroughARouterWithNoPartKeepsNoProviderWaiting) {
  const auto [reflector, client] = net.add_members(Asn{700}, Asn{700});
  net.join(reflector, client);
  net.edit(reflector, client).reflector_client = true;
  net.sell_transit(top, reflector);
  net.sell_transit(reflector, carrier);
  net.sell_transit(top, shop);
  net.edit(carrier, top).imports = {{.preference = 1}};
  net.settle();
  announce_many(shop);
  net.settle();
  net.node(shop).withdraw_all();

  const auto is_gone = [&] {
    return !net.route(reader, prefix_of(shop, 1)) && !net.route(left, prefix_of(shop, 1));
  };
  EXPECT_LT(time_until(is_gone), 300ms);
}

// Routes from standard BGP leave in UPDATEs, which so many recipients share.
TEST_F(Carrier, MarkersKeepTheirPlacesAmongTheRoutesThatManyRecipientsShare) {
  std::vector<RouterIndex> customers;
  for (unsigned asn = 701; asn <= 712; ++asn) {
    customers.push_back(net.add_router(Asn{asn}));
    net.sell_transit(carrier, customers.back());
  }
  const RouterIndex plain = net.add_router(Asn{800});
  net.sell_transit(carrier, plain);
  net.edit(plain, carrier).route_groups = false;
  const RouterIndex far = net.add_router(Asn{900});
  net.sell_transit(customers.back(), far);
  net.settle();
  stall(left);
  announce_many(right);
  announce_many(plain, 0, 8);
  net.advance(100ms);
  EXPECT_TRUE(net.route(far, prefix_of(plain, 8)));
  ASSERT_FALSE(net.route(customers.back(), prefix_of(right, 40)));
  const std::uint64_t waves = net.total().waves;

  net.advance(2s);
  EXPECT_GE(net.total().waves, waves + customers.size());
  EXPECT_TRUE(net.route(far, prefix_of(right, 40)));
}

// Here a change of 40 rows is too small for a wave of its own.
struct Bystander : Carrier {
  static constexpr unsigned many = 120;

  Bystander() : Carrier{100} {}

  // It has the same two customers that can keep gates closed.
  RouterIndex add_colleague() {
    const RouterIndex colleague = net.add_router(Asn{100});
    net.join(carrier, colleague);
    for (const RouterIndex customer : {left, right, shop}) net.sell_transit(colleague, customer);
    return colleague;
  }
  // An honest customer has a short wave every 0.8 s.
  void churn() {
    const RouterIndex stub = net.add_router(Asn{900});
    net.sell_transit(right, stub);
    net.settle();
    for (unsigned round = 1; round < 40; ++round)
      net.world().after(round * 800ms, [=, this] { announce_many(stub, round, many); });
  }
  Duration time_for_a_large_change(unsigned round) {
    announce_many(shop, round, many);
    return time_until([&] {
      const std::optional<Route> route = net.route(top, prefix_of(shop, many));
      return route && route->attributes.has(community(round, many));
    });
  }
  Duration time_for_both_to_drop(RouterIndex colleague, unsigned count) {
    announce_many(shop, 0, count);
    net.settle();
    keep_gates_closed();
    net.node(shop).withdraw_all();
    return time_until([&] {
      return std::ranges::none_of(std::views::iota(1U, count + 1), [&](unsigned number) {
        return net.route(carrier, prefix_of(shop, number)) ||
               net.route(colleague, prefix_of(shop, number));
      });
    });
  }
};

TEST_F(Bystander, ItsChangePassesEveryRouterThatWaits) {
  keep_gates_closed();
  EXPECT_LT(time_for_many(shop), 50ms);
  net.node(shop).withdraw_all();
  EXPECT_LT(time_until([&] { return !net.route(reader, prefix_of(shop, 1)); }), 50ms);
  EXPECT_FALSE(net.route(top, prefix_of(left, 1)));
}

TEST_F(Bystander, RoutesFromStandardBgpNeverWait) {
  const RouterIndex plain = net.add_router(Asn{800});
  net.sell_transit(carrier, plain);
  net.edit(plain, carrier).route_groups = false;
  net.settle();
  keep_gates_closed();
  announce_many(plain, 0, many);
  EXPECT_LT(time_until([&] { return net.route(top, prefix_of(plain, many)).has_value(); }), 50ms);
}

TEST_F(Bystander, TakesNoNeighborPastItsLimitWhileWithdrawalsWait) {
  announce_many(right, 0, many);
  net.edit(top, carrier).max_prefixes = many + 10;
  net.settle();
  stall(left);
  net.node(right).withdraw_all();
  net.advance(100ms);
  ASSERT_TRUE(net.route(top, prefix_of(right, 1)));

  EXPECT_LT(time_for_many(shop), 1s);
  net.settle();
  EXPECT_EQ(net.tally(top).sessions_lost, 0);
}

TEST_F(Bystander, ItsLossPassesAWaveThatBeginsAtTheSameMoment) {
  const RouterIndex stub = net.add_router(Asn{900});
  net.sell_transit(carrier, stub);
  net.settle();
  announce_many(shop);
  net.settle();
  keep_gates_closed();
  announce_many(stub, 0, many);
  net.node(shop).withdraw_all();

  EXPECT_LT(time_until([&] { return !net.route(reader, prefix_of(shop, 1)); }), 50ms);
  EXPECT_FALSE(net.route(top, prefix_of(stub, many)));
}

TEST_F(Bystander, GetsItsBackupFromAColleagueThatWaits) {
  const RouterIndex colleague = net.add_router(Asn{100});
  const RouterIndex stub = net.add_router(Asn{900});
  net.join(carrier, colleague);
  for (const RouterIndex provider : {colleague, top}) net.sell_transit(provider, stub);
  net.settle();
  announce_many(stub);
  net.settle();
  keep_gates_closed();
  net.reset_link(colleague, stub);
  net.cut_link(colleague, stub);

  EXPECT_LT(time_until([&] { return net.path(colleague, prefix_of(stub, 1)).size() == 2; }), 100ms);
}

TEST_F(Bystander, TwoColleaguesThatWaitDoNotUseEachOthersLostRoutes) {
  EXPECT_LT(time_for_both_to_drop(add_colleague(), 40), 50ms);
}

TEST_F(Bystander, NorDoTheyIfTheLossIsAWaveItself) {
  EXPECT_LT(time_for_both_to_drop(add_colleague(), 2 * many), 50ms);
}

TEST_F(Bystander, NorDoTwoPeers) {
  const RouterIndex peer = net.add_router(Asn{700});
  net.peer(carrier, peer);
  for (const RouterIndex customer : {left, right, shop}) net.sell_transit(peer, customer);
  EXPECT_LT(time_for_both_to_drop(peer, 2 * many), 50ms);
}

TEST_F(Bystander, AStuckNeighborCostsAtMostTwoSecondsBesideHonestWaves) {
  churn();
  stall(left);
  EXPECT_THAT(time_for_a_large_change(0), AllOf(Gt(900ms), Le(2s)));
}

TEST_F(Bystander, AStuckNeighborIsWaitedForOnlyOnce) {
  churn();
  stall(left);
  net.advance(2s);
  for (unsigned round = 0; round < 20; ++round) {
    EXPECT_LT(time_for_a_large_change(round), 200ms);
    net.advance(700ms);
  }
}

TEST(Order, TheMonitorFindsARouterThatIsDoneTooSoon) {
  Ladder mesh{1, all_is_large};
  mesh.net.settle();
  const auto add_done = [](RouterIndex, std::vector<std::uint8_t>& bytes) {
    const catalogs::Body done = catalogs::marker_record(catalogs::last_stage);
    const auto message = frame_message(bytes).value_or(std::nullopt);
    if (!message || message->size() != bytes.size() || message->type != MessageType::catalogs ||
        message->body[0] != done[0])
      return;
    bytes.insert(bytes.end(), done.begin(), done.end());
    bytes[marker_size + 1] += done.size();
  };
  for (RouterIndex router = 0; router < mesh.net.size(); ++router)
    mesh.net.node(router).planted.in_writing = add_done;

  EXPECT_THAT([&] { mesh.lose_the_last_member(); },
              ThrowsMessage<BrokenPromise>(HasSubstr("that it is done")));
}

}  // namespace
}  // namespace kestrel::sim::order_test
