// Customers with rules of their own share the work, and each gets just what it would get alone.
// However many they are, turns stay short.

#include <gtest/gtest.h>

#include "core/handover/digests.hpp"
#include "core/router/storage.hpp"
#include "unit/router/busy_router.hpp"
#include "unit/router/random_rules.hpp"

namespace kestrel::sim::shared_rules_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;
using namespace random_rules;
using random_rules::numbered;

constexpr std::size_t providers = 2;

Config with_customers(std::span<const Rules> rules, Relationship kind = Relationship::customer) {
  Config config = customers(providers + rules.size());
  const bool is_server = kind == Relationship::route_server_client;
  if (is_server) config.server = std::make_shared<const ServerPolicy>();
  for (std::size_t at = 0; NeighborConfig & neighbor : config.neighbors) {
    neighbor.session.relationship = at < providers && !is_server ? Relationship::provider : kind;
    if (neighbor.session.relationship == Relationship::internal) neighbor.session.asn = own_asn;
    if (is_server && at < providers)
      neighbor.next_hops = {numbered(at + 1, Family::ipv6).address()};
    if (at >= providers && !rules[at - providers].empty())
      neighbor.export_filter = make_filter(rules[at - providers], {own_asn, own_asn}).value();
    ++at;
  }
  return config;
}

// It keeps the table of each customer.
struct WatchedRouter : BusyRouter {
  using Routes = std::map<Prefix, Attributes>;

  WatchedRouter(std::span<const Rules> rules, Relationship kind)
      : BusyRouter{with_customers(rules, kind)}, held(rules.size()) {}

  // Returns how many routes were sent to a customer who had just those.
  std::size_t settle() {
    finish(50ms);
    std::size_t repeats = 0;
    for (std::size_t at = 0; at < held.size(); ++at) {
      stage.take_sent(lines[providers + at], [&](const Message& message) {
        EXPECT_LE(message.size(), classic_message_limit);
        if (message.type == MessageType::update) repeats += take(message, held[at]);
      });
    }
    return repeats;
  }

  std::size_t take(const Message& message, Routes& routes) {
    std::size_t repeats = 0;
    const Update& update = *decoder.decode(message.body, {}).value();
    for (const Nlri& nlri : update.withdrawn)
      for_each_prefix(nlri, [&](const Prefix& prefix) { EXPECT_EQ(routes.erase(prefix), 1); });
    for (const auto& announced : update.announced) {
      for_each_prefix(announced.nlri, [&](const Prefix& prefix) {
        repeats += std::exchange(routes[prefix], update.attributes) == update.attributes ? 1 : 0;
      });
    }
    return repeats;
  }

  // Of what each customer holds, for an upgrade.
  [[nodiscard]] std::vector<std::uint64_t> digests() const {
    const std::vector by_slot =
        handover::export_digests(stage.router.rib(), handover::Counted::held_routes);
    std::vector<std::uint64_t> found;
    for (const auto& neighbor : stage.router.neighbors() | std::views::drop(providers))
      found.push_back(by_slot[neighbor->slot()]);
    return found;
  }

  std::vector<Routes> held;
  UpdateDecoder decoder;
};

class OwnRules : public testing::TestWithParam<Relationship> {
 protected:
  // With a new router for each, so that it neither shares nor compares anything.
  static void expect_as_if_alone(const WatchedRouter& router, std::span<const Rules> rules,
                                 std::span<const Buffer> tables) {
    const std::vector digests = router.digests();
    for (std::size_t at = 0; at < rules.size(); ++at) {
      WatchedRouter alone{rules.subspan(at, 1), GetParam()};
      // Even a lone client's rules are indexed, unless memory is lacking.
      if (GetParam() == Relationship::route_server_client)
        Storage{alone.stage.router}.budget().allow_scratch(0);
      for (std::size_t provider = 0; provider < tables.size(); ++provider)
        alone.stage.send(alone.lines[provider], tables[provider].bytes());
      alone.settle();
      ASSERT_TRUE(router.held[at] == alone.held.front()) << "customer " << at;
      ASSERT_EQ(digests[at], alone.digests().front()) << "customer " << at;
    }
  }
};

// As at an exchange, they have one policy, and some have a rule about an AS as well.
void give_one_policy(std::vector<Rules>& rules, Draws& draws, bool only_rejects) {
  const Rules common = rules.back();
  for (Rules& its : rules) {
    Rule own = draws.below(2) == 0 ? *draws.rule() : Rule{.outcome = Outcome::reject};
    own.conditions.push_back({has_as(1000 + draws.below(60))});
    its = common;
    if (draws.below(4) == 0) continue;
    const std::uint32_t place = draws.below(its.size() + 1);
    if (!only_rejects || own.outcome == Outcome::reject)
      its.insert(its.begin() + place, shared(std::move(own)));
  }
}

TEST_P(OwnRules, GiveEachWhatItWouldGetAloneThroughReloadsAndAFailure) {
  std::size_t routes = 0;
  // In seed 237, one customer's new tag sorts before a route's own large community, and its old one
  // after it. That must not make the route look changed for the others of its lot.
  for (const std::uint32_t seed :
       {1,    2,    3,    4,    5,    6,    7,    8,    9,    10,   11,   12,  237,
        1001, 1002, 1003, 1004, 1005, 1006, 2001, 2002, 2003, 2006, 2010, 2014}) {
    if (HasFailure()) return;
    SCOPED_TRACE(seed);
    Draws draws{std::mt19937{seed}, seed > 1000};
    std::vector rules = draws.rules(seed == 1 ? 70 : 20);
    const std::array tables{draws.table(1), draws.table(2)};
    if (seed > 2000) give_one_policy(rules, draws, seed % 2 == 0);
    WatchedRouter router{rules, GetParam()};
    // Some runs have memory for only a part of the rules' index, and that part changes.
    const auto allow_memory = [&](std::size_t kibibytes) {
      if (seed % 4 == 0) Storage{router.stage.router}.budget().allow_scratch(kibibytes << 10);
    };
    allow_memory(200);
    for (std::size_t provider = 0; provider < providers; ++provider)
      router.stage.send(router.lines[provider], tables.at(provider).bytes());
    router.settle();
    expect_as_if_alone(router, rules, tables);
    for (const WatchedRouter::Routes& its : router.held) routes += its.size();

    const auto reload = [&] {
      router.stage.router.reconfigure(
          std::make_shared<const Config>(with_customers(rules, GetParam())), router.stage.now);
    };
    for (Rules& its : rules) {
      if (!its.empty() && draws.below(3) != 0) its[draws.below(its.size())] = draws.rule();
    }
    reload();
    EXPECT_EQ(router.settle(), 0);
    expect_as_if_alone(router, rules, tables);

    // Each tag moves on to the next customer.
    std::ranges::rotate(rules, rules.begin() + 1);
    allow_memory(20);
    reload();
    router.settle();
    expect_as_if_alone(router, rules, tables);

    rules = draws.rules(rules.size());
    reload();
    allow_memory(400);
    router.lose(1);
    router.settle();
    expect_as_if_alone(router, rules, std::span{tables}.first(1));
  }
  EXPECT_GT(routes, 10'000);
}

INSTANTIATE_TEST_SUITE_P(Neighbors, OwnRules,
                         testing::Values(Relationship::customer, Relationship::internal,
                                         Relationship::route_server_client));

enum class Kind : std::uint8_t { none, path, prefix, community, tag };

std::vector<Rules> own_rules(Kind kind, std::uint32_t count, std::uint32_t edition = 0) {
  std::vector<Rules> all(count);
  for (std::uint32_t number = edition; Rules & its : all) {
    const std::array tests{has_as(100'000 + 4 * number), is_one_of(4 * number, 3),
                           has(Community{number})};
    if (kind == Kind::tag) {
      its = {shared({.changes = {.add_communities = {Community{number}}}})};
    } else if (kind != Kind::none) {
      its = {shared(
          {.conditions = {{tests.at(std::to_underlying(kind) - 1)}}, .outcome = Outcome::reject})};
    }
    ++number;
  }
  return all;
}

// What is sent is thrown away.
struct MeteredRouter : BusyRouter {
  using BusyRouter::BusyRouter;

  effort::Steps steps_to_finish() {
    const effort::Meter all;
    for (int turns = 0; turns == 0 || !is_done(); ++turns) {
      if (turns > 10'000) throw std::logic_error{"the router does not settle"};
      take_metered_turn();
    }
    return all.steps();
  }
  void take_metered_turn() {
    const effort::Meter turn;
    take_turn(5ms);
    longest_turn = std::max(longest_turn, turn.steps());
    for (const ConnectionId line : lines) stage.line(line).sent.clear();
  }

  effort::Steps longest_turn = 0;
};

constexpr std::uint32_t many = 500;

std::array<effort::Steps, 3> steps_to_load_reload_and_fail_over(Kind kind) {
  MeteredRouter router{with_customers(own_rules(kind, many))};
  router.announce(BusyRouter::preferred, 0, 20'000, 4);
  const effort::Steps to_load = router.steps_to_finish();
  router.announce(BusyRouter::backup, 0, 20'000, 4);
  router.steps_to_finish();
  router.stage.router.reconfigure(
      std::make_shared<const Config>(with_customers(own_rules(kind, many, 1))), router.stage.now);
  const effort::Steps to_reload = router.steps_to_finish();
  router.lose(BusyRouter::preferred);
  return {to_load, to_reload, router.steps_to_finish()};
}

TEST(ManyOwnRules, CostLittleMoreThanNone) {
  const auto [plain_load, nothing, plain_failover] = steps_to_load_reload_and_fail_over(Kind::none);
  for (const Kind kind : {Kind::path, Kind::prefix, Kind::community, Kind::tag}) {
    SCOPED_TRACE(std::to_underlying(kind));
    const auto [load, reload, failover] = steps_to_load_reload_and_fail_over(kind);
    EXPECT_LT(load, plain_load * 3 / 2);
    EXPECT_LT(reload, kind == Kind::tag ? 2 * plain_load : plain_load / 2);
    EXPECT_LT(failover, plain_failover * 7 / 4);
  }
}

TEST(ManyOwnRules, CostAServersClientsNoEncodingForEachTag) {
  const auto steps_to_load = [](Kind kind) {
    MeteredRouter router{with_customers(own_rules(kind, many), Relationship::route_server_client)};
    router.announce(BusyRouter::preferred, 0, 20'000, 4);
    const effort::Steps steps = router.steps_to_finish();
    EXPECT_EQ(router.stage.router.neighbors().back()->advertised(), 20'000);
    return steps;
  };
  EXPECT_LT(steps_to_load(Kind::tag), 4 * steps_to_load(Kind::none));
}

TEST(ManyOwnRules, LeaveNoBufferWithACustomerWhoseSocketTakesAll) {
  MeteredRouter router{with_customers(own_rules(Kind::path, many))};
  router.announce(BusyRouter::preferred, 0, 20'000, 4);
  router.steps_to_finish();
  std::size_t bytes = 0;
  for (const auto& neighbor : router.stage.router.neighbors())
    bytes += neighbor->session().established()->output().capacity();
  EXPECT_LT(bytes, many * 4096);
}

// A step is about 10 ns, and the longest turns sort one bank's worklists. The customers stop
// reading, so each bank must also review all its rows.
TEST(ManyOwnRules, MakeNoTurnLongWhenAProviderFails) {
  constexpr std::uint32_t table_size = 300'000;
  MeteredRouter router{with_customers(own_rules(Kind::path, 800))};
  router.announce(BusyRouter::preferred, 0, table_size, 1000);
  router.steps_to_finish();
  router.announce(BusyRouter::backup, 0, table_size, 1);
  router.steps_to_finish();
  for (const ConnectionId line : router.lines | std::views::drop(providers))
    router.stage.line(line).room = 1000;
  router.lose(BusyRouter::preferred);
  router.longest_turn = 0;
  for (int turn = 0; turn < 400; ++turn) router.take_metered_turn();
  EXPECT_LT(router.longest_turn, 8'000'000);
}

// A step is about 10 ns. The peer gets only the customer's routes.
TEST(ALoss, LetsALoneChangePassWithinAFewMilliseconds) {
  constexpr std::uint32_t table_size = 300'000;
  Config config = with_customers(own_rules(Kind::none, 2));
  config.neighbors.back().session.relationship = Relationship::peer;
  MeteredRouter router{config};
  for (const std::size_t provider : {BusyRouter::preferred, BusyRouter::backup})
    router.announce(provider, 0, table_size, 1);
  router.announce(providers, table_size, 40, 1);
  router.steps_to_finish();
  router.lose(BusyRouter::preferred);
  for (std::uint32_t turn = 0; turn < 10; ++turn) {
    router.withdraw(providers, table_size + turn, 1);
    const effort::Meter meter;
    router.take_turn(2ms);
    EXPECT_LT(meter.steps(), 500'000);
    EXPECT_EQ(router.take_news().withdrawn, 1);
  }
}

TEST(ALoss, TakesTurnsWithLoneChangesThatNeverCease) {
  constexpr std::uint32_t table_size = 100'000;
  MeteredRouter router{with_customers(own_rules(Kind::none, 2))};
  for (const std::size_t provider : {BusyRouter::preferred, BusyRouter::backup})
    router.announce(provider, 0, table_size, 1);
  router.steps_to_finish();
  router.lose(BusyRouter::preferred);
  router.take_metered_turn();
  for (std::uint32_t turn = 0; router.stage.router.rib().has_dead_routes(); ++turn) {
    ASSERT_LT(turn, 40);
    router.announce(providers, table_size + turn, 1, 1);
    const effort::Meter meter;
    router.take_turn(2ms);
    EXPECT_EQ(meter.steps() < 20'000, turn % 2 == 0) << "in turn " << turn;
    EXPECT_TRUE(router.take_news().announced.contains(numbered(table_size + turn)));
  }
}

// The customers read nothing while a provider fails.
struct ABacklog : testing::Test {
  static constexpr std::uint32_t table_size = 300'000;

  ABacklog() {
    router.announce(BusyRouter::preferred, 0, table_size, 1);
    router.announce(BusyRouter::backup, 0, table_size, 4);
    pass(25s);
    give_room(0);
    router.announce(BusyRouter::backup, table_size, 1, 1);  // which fills the sockets
    router.take_metered_turn();
    router.lose(BusyRouter::preferred);
  }
  void pass(Duration time) {
    for (const Instant end = router.stage.now + time; router.stage.now < end;)
      router.take_metered_turn();
  }
  void give_room(std::size_t bytes) {
    for (const ConnectionId line : router.lines | std::views::drop(providers)) {
      router.stage.line(line).room = bytes;
      router.stage.router.writable(line, router.stage.now);
    }
  }

  MeteredRouter router{with_customers(own_rules(Kind::none, 2))};
};

// The backup's rows can merge, and a pass for that falls due 10 s after the first change.
TEST_F(ABacklog, IsSentBeforeRowsAreMerged) {
  pass(9990ms);
  const Rib& rib = router.stage.router.rib();
  const std::size_t rows = rib.table().rows.count();
  give_room(SIZE_MAX);
  pass(50ms);
  EXPECT_EQ(rib.table().rows.count(), rows);
  pass(15s);
  EXPECT_LT(rib.table().rows.count(), rows / 2);
}

// All holds end at one moment, so the backup's routes go on one worklist.
TEST(ALoss, HasNoLongTurnForItsWorklist) {
  constexpr std::uint32_t table_size = 400'000;
  MeteredRouter router{with_customers(own_rules(Kind::none, 2))};
  router.announce(BusyRouter::preferred, 0, table_size, 1);
  router.announce(BusyRouter::backup, 0, table_size, 4);
  router.steps_to_finish();
  router.lose(BusyRouter::preferred);
  while (router.stage.router.rib().has_dead_routes()) router.take_turn(0ms);
  router.longest_turn = 0;
  router.steps_to_finish();
  EXPECT_LT(router.longest_turn, 1'200'000);
}

// The worse table is a little ahead, so each of its routes could be sent and then replaced.
TEST(TablesThatPourIn, ReachManyCustomersLittleMoreThanOnce) {
  constexpr std::uint32_t table_size = 60'000;
  MeteredRouter router{with_customers(own_rules(Kind::none, many))};
  router.announce(BusyRouter::backup, 0, table_size, 1);
  router.announce(BusyRouter::preferred, table_size, table_size, 1);
  router.announce(BusyRouter::preferred, 0, table_size, 1);
  router.steps_to_finish();
  const Neighbor& customer = *router.stage.router.neighbors().back();
  EXPECT_EQ(customer.advertised(), 2 * table_size);
  EXPECT_LT(customer.history().sent.prefixes, 2.15 * table_size);
}

// One provider keeps replacing its routes, and another has new ones that fill four rounds.
int turns_for_new_routes(std::uint32_t customers, std::size_t bytes_in_a_read) {
  constexpr std::uint32_t churning = 12'000;
  constexpr std::uint32_t added = 4000;
  MeteredRouter router{with_customers(own_rules(Kind::none, customers))};
  const auto take_turn = [&] {
    router.take_turn(5ms, bytes_in_a_read);
    for (const ConnectionId line : router.lines) router.stage.line(line).sent.clear();
  };
  router.announce(BusyRouter::preferred, 0, churning, 1);
  router.steps_to_finish();
  for (std::uint32_t lap = 0; lap < 100; ++lap)
    router.announce(BusyRouter::preferred, 0, churning, 3 - lap % 2);
  for (int turn = 0; turn < 8; ++turn) take_turn();
  router.announce(BusyRouter::backup, churning, added, 1);
  const Neighbor& customer = *router.stage.router.neighbors().back();
  int turns = 0;
  for (; customer.advertised() < churning + added; ++turns) take_turn();
  return turns;
}

TEST(EndlessChurn, LeavesNewRoutesOneTurnInEight) {
  EXPECT_LT(turns_for_new_routes(500, 192 << 10), 5 * 8);  // replacements are always left over
  EXPECT_LT(turns_for_new_routes(300, 64 << 10), 5 * 8);   // they just fill each round
}

// They call one after another, while the table is on its way to the others.
TEST(LateCallers, JoinATransferThatIsUnderWay) {
  constexpr std::uint32_t table_size = 60'000;
  const auto steps_with_gaps_of = [&](int turns) {
    MeteredRouter router{with_customers(own_rules(Kind::none, 32))};
    for (std::size_t at = providers; at < router.lines.size(); ++at) router.lose(at);
    router.announce(BusyRouter::preferred, 0, table_size, 1);
    router.steps_to_finish();
    const effort::Meter meter;
    for (std::size_t at = providers; at < router.lines.size(); ++at) {
      router.lines[at] = router.stage.ring(at);
      router.stage.router.received(router.lines[at],
                                   ScriptedRouter::greeting(router.stage.usual_open(at)).bytes(),
                                   router.stage.now);
      for (int turn = 0; turn < turns; ++turn) router.take_metered_turn();
    }
    router.steps_to_finish();
    for (const auto& neighbor : router.stage.router.neighbors() | std::views::drop(providers))
      EXPECT_EQ(neighbor->advertised(), table_size);
    return meter.steps();
  };
  const effort::Steps together = steps_with_gaps_of(0);
  EXPECT_LT(steps_with_gaps_of(1), 3 * together);
}

}  // namespace
}  // namespace kestrel::sim::shared_rules_test
