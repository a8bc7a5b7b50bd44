// Customers with rules of their own share the work, and each gets just what it would get alone.
// However many they are, turns stay short.

#include <gtest/gtest.h>

#include <random>

#include "core/policy/business_rules.hpp"
#include "core/policy/rule_filter.hpp"
#include "core/router/storage.hpp"
#include "unit/router/busy_router.hpp"

namespace kestrel::sim::shared_rules_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;
using Dice = std::mt19937;

constexpr Asn own_asn{64500};
constexpr std::size_t providers = 2;

Config with_customers(std::span<const Rules> rules, Relationship kind = Relationship::customer) {
  Config config = customers(providers + rules.size());
  for (std::size_t at = 0; NeighborConfig & neighbor : config.neighbors) {
    neighbor.session.relationship = at < providers ? Relationship::provider : kind;
    if (neighbor.session.relationship == Relationship::internal) neighbor.session.asn = own_asn;
    if (at >= providers && !rules[at - providers].empty())
      neighbor.export_filter = make_filter(rules[at - providers], {own_asn, own_asn}).value();
    ++at;
  }
  return config;
}

std::shared_ptr<const Rule> shared(Rule rule) {
  return std::make_shared<const Rule>(std::move(rule));
}

Prefix numbered(std::uint32_t route, Family family = Family::ipv4) {
  if (family == Family::ipv4) return {Address::ipv4(0x0a000000 + (route << 8)), 24};
  std::array<std::uint8_t, 16> bytes{0x2a, 1};
  store_big_u32(&bytes[2], route);
  return {Address{Family::ipv6, bytes}, 48};
}

Condition::Test has_as(std::uint32_t asn) { return match::PathContains{AsnSet{{{asn, asn}}}}; }

Condition::Test has(Community community) {
  const std::uint32_t high = std::to_underlying(community) >> 16;
  const std::uint32_t low = std::to_underlying(community) & 0xffff;
  return match::HasCommunity{{.standard = {{{{high, high}, {low, low}}}}}};
}

Condition::Test is_one_of(std::uint32_t first, std::uint32_t count) {
  PrefixList::Builder list;
  for (std::uint32_t route = first; route < first + count; ++route) {
    for (const Family family : all_families)
      list.add(PrefixRange::exactly(numbered(route, family)));
  }
  return match::PrefixIn{std::make_shared<const PrefixList>(std::move(list))};
}

// The values are so few that rules often coincide, see each other's work, and add what is there.
struct Draws {
  static constexpr std::uint32_t routes = 120;

  std::uint32_t below(std::uint32_t end) { return dice() % end; }
  Community community() {
    return below(12) == 0 ? Community::graceful_shutdown : Community{below(9)};
  }
  LargeCommunity large() {
    return below(8) == 0 ? customer_tag(own_asn) : LargeCommunity{7, 7, below(6)};
  }

  ExtendedCommunity extended() { return ExtendedCommunity{0x0002'0001'0000'0000U + below(3)}; }

  void add_others(Attributes& route) {
    if (below(2) == 0) route.med = below(4);
    if (below(2) == 0) set_extended_communities(route.opaque, std::array{extended()});
  }

  Condition::Test other_test() {
    match::From from;
    from.any_of.at(std::to_underlying(Relationship::provider) - below(2)) = true;
    const std::array<Condition::Test, 3> tests{
        from, match::MedIn{{{below(2), 1 + below(2)}}},
        match::HasExtendedCommunity{{ExtendedPattern::exactly(extended())}}};
    return tests.at(below(tests.size()));
  }

  Changes other_changes() {
    const std::array<Changes, 5> changes{
        {{.add_med = 1},
         {.remove_med = true},
         {.origin = static_cast<Origin>(below(3))},
         {.remove_extended = {ExtendedPattern::exactly(extended())}},
         {.add_extended = {extended()}}}};
    return changes.at(below(changes.size()));
  }

  Condition::Test test() {
    if (has_other_words && below(2) == 0) return other_test();
    const std::uint32_t asn = 1000 + below(6);
    const auto [global, first, second] = large();
    const std::array<Condition::Test, 9> tests{
        has_as(asn),
        match::OriginAs{AsnSet{{{asn, asn + below(2)}}}},
        match::Path{{{{PathPattern::any_run, {asn, asn}}}}},
        has(community()),
        match::HasCommunity{{.standard = {{{{0, 0}, {0, below(3)}}}}}},
        match::HasCommunity{{.large = {{{{global, global}, {first, first}, {second, second}}}}}},
        match::PathLongerThan{3},
        is_one_of(below(routes), 1 + below(30)),
        is_one_of(60, below(16) == 0 ? 2100 : 1)};
    return tests.at(below(tests.size()));
  }

  std::shared_ptr<const Rule> rule() {
    Rule rule{.outcome = static_cast<Outcome>(below(4) % 3)};
    for (std::uint32_t count = below(3); count > 0; --count)
      rule.conditions.push_back({test(), below(4) != 0});
    const std::array<Changes, 6> changes{
        {{.med = below(2)},
         {.prepend = 1},
         {.remove_communities = {.standard = {{{{0, 0}, {0, 2}}}}}},
         {.add_communities = {community()}},
         {.add_communities = {Community{3}}},
         {.add_large_communities = {large()}}}};
    if (rule.outcome != Outcome::reject) rule.changes = changes.at(below(changes.size()));
    if (has_other_words && rule.outcome != Outcome::reject && below(2) == 0)
      rule.changes = other_changes();
    return shared(std::move(rule));
  }

  // Most have the same outline, with tags and a last rule of their own.
  std::vector<Rules> rules(std::size_t count) {
    const Rules common{rule()};
    std::vector<Condition> when;
    if (below(3) == 0) when.push_back({test()});
    const std::uint32_t kinds_of_tag = below(4);
    std::vector<Rules> all(count);
    for (Rules& its : all) {
      if (below(10) == 0) continue;
      if (common.front()->outcome != Outcome::reject || !common.front()->conditions.empty())
        its = common;
      Rule tags{.conditions = when};
      if ((kinds_of_tag & 1) != 0) tags.changes.add_communities = {community()};
      if ((kinds_of_tag & 2) != 0) tags.changes.add_large_communities = {large()};
      its.push_back(shared(std::move(tags)));
      for (std::uint32_t more = below(3); more > 0; --more) its.push_back(rule());
    }
    return all;
  }

  // Some just fit in a message, or would without a tag.
  Buffer table(std::uint32_t provider) {
    Buffer messages;
    for (std::uint32_t route = 0; route < routes;) {
      const Family family = below(3) == 0 ? Family::ipv6 : Family::ipv4;
      Attributes attributes{.path = {Asn{provider}},
                            .next_hop = family == Family::ipv4
                                            ? Address::ipv4(provider)
                                            : numbered(provider, family).address()};
      for (std::uint32_t count = below(4); count > 0; --count)
        attributes.path.push_back(Asn{1000 + below(6)});
      for (std::uint32_t count = below(3); count > 0; --count) attributes.add(community());
      if (below(3) == 0) attributes.add(large());
      if (has_other_words) add_others(attributes);
      if (below(8) == 0) {
        for (std::uint32_t count = 995 + below(12); count > 0; --count)
          attributes.communities.push_back(Community{0x10000 + count});
      }
      Buffer nlri;
      for (std::uint32_t count = 1 + below(4); count > 0; --count)
        encode(numbered(route++, family), nlri);
      UpdateTemplate update;
      update.set(attributes, family, true);
      if (update.size() + largest_encoded_prefix <= classic_message_limit)
        update.write(nlri.bytes(), classic_message_limit, messages);
    }
    return messages;
  }

  Dice dice;
  bool has_other_words = false;  // MEDs, givers, origins and extended communities
};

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

  std::vector<Routes> held;
  UpdateDecoder decoder;
};

class OwnRules : public testing::TestWithParam<Relationship> {
 protected:
  // With a new router for each, so that it neither shares nor compares anything.
  static void expect_as_if_alone(const WatchedRouter& router, std::span<const Rules> rules,
                                 std::span<const Buffer> tables) {
    for (std::size_t at = 0; at < rules.size(); ++at) {
      WatchedRouter alone{rules.subspan(at, 1), GetParam()};
      for (std::size_t provider = 0; provider < tables.size(); ++provider)
        alone.stage.send(alone.lines[provider], tables[provider].bytes());
      alone.settle();
      ASSERT_TRUE(router.held[at] == alone.held.front()) << "customer " << at;
    }
  }
};

TEST_P(OwnRules, GiveEachWhatItWouldGetAloneThroughReloadsAndAFailure) {
  // In seed 237, one customer's new tag sorts before a route's own large community, and its old one
  // after it. That must not make the route look changed for the others of its lot.
  for (const std::uint32_t seed :
       {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 237, 1001, 1002, 1003, 1004, 1005, 1006}) {
    if (HasFailure()) return;
    SCOPED_TRACE(seed);
    Draws draws{Dice{seed}, seed > 1000};
    std::vector rules = draws.rules(seed == 1 ? 70 : 20);
    const std::array tables{draws.table(1), draws.table(2)};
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
}

INSTANTIATE_TEST_SUITE_P(Neighbors, OwnRules,
                         testing::Values(Relationship::customer, Relationship::internal));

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

// One provider replaces its routes faster than they can be sent, and another has new ones.
TEST(TablesThatPourIn, LeaveNewRoutesOneTurnInEight) {
  constexpr std::uint32_t churning = 6000;
  constexpr std::uint32_t added = 20'000;
  MeteredRouter router{with_customers(own_rules(Kind::none, 128))};
  router.announce(BusyRouter::preferred, 0, churning, 1);
  router.steps_to_finish();
  for (std::uint32_t lap = 0; lap < 60; ++lap)
    router.announce(BusyRouter::preferred, 0, churning, 2 - lap % 2);
  for (int turn = 0; turn < 16; ++turn) router.take_metered_turn();
  router.announce(BusyRouter::backup, churning, added, 1);
  const Neighbor& customer = *router.stage.router.neighbors().back();
  int turns_with_new_routes = 0;
  for (int turn = 0; turn < 64; ++turn) {
    const std::size_t before = customer.advertised();
    router.take_metered_turn();
    turns_with_new_routes += customer.advertised() > before ? 1 : 0;
  }
  EXPECT_GE(turns_with_new_routes, 7);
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
