// A swap of prefixes never passes through more of them, and no churn keeps new routes back.

#include <gtest/gtest.h>

#include <set>

#include "core/policy/rule_filter.hpp"
#include "unit/router/busy_router.hpp"

namespace kestrel::sim::swap_test {
namespace {

using kestrel::Rule;
using namespace std::chrono_literals;

constexpr std::uint32_t half = 1 << 14;
constexpr Community spare{7};

std::shared_ptr<const Filter> filter_of(Rule rule) {
  return make_filter({std::make_shared<const Rule>(std::move(rule))}, {Asn{64500}, Asn{64500}})
      .value();
}

std::shared_ptr<const Filter> rejecting(const std::function<bool(std::uint32_t)>& is_rejected) {
  PrefixList::Builder list;
  for (std::uint32_t route = 0; route < 2 * half; ++route) {
    if (is_rejected(route))
      list.add(PrefixRange::exactly({Address::ipv4(0x0a000000 + (route << 8)), 24}));
  }
  const match::PrefixIn listed{std::make_shared<const PrefixList>(std::move(list))};
  return filter_of({.conditions = {{listed}}, .outcome = Outcome::reject});
}

Condition is_spare() {
  return {match::HasCommunity{{.standard = {{NumberRange{0, 0}, NumberRange{7, 7}}}}}};
}

// The customer's spare routes lose to the peer's.
struct Swap : testing::Test, BusyRouter {
  static constexpr std::size_t customer = 0;
  static constexpr std::size_t peer = 1;
  static constexpr std::size_t provider = 2;

  static Config first_file() {
    Config config = customers(3);
    config.neighbors[customer].import_filter =
        filter_of({.conditions = {is_spare()}, .changes = {.preference = 80}});
    config.neighbors[peer].session.relationship = Relationship::peer;
    config.neighbors[provider].session.relationship = Relationship::provider;
    return config;
  }
  explicit Swap(Config config = first_file()) : BusyRouter{std::move(config)} {}

  void reload(std::size_t neighbor, std::shared_ptr<const Filter> filter) {
    auto config = std::make_shared<Config>(stage.router.config());
    NeighborConfig& its = config->neighbors[neighbor];
    (neighbor == customer ? its.import_filter : its.export_filter) = std::move(filter);
    stage.router.reconfigure(config, stage.now);
  }
  // The router reads it at once, but gets no turn. Four prefixes share a path.
  void offer(std::uint32_t first, std::uint32_t count, std::optional<Community> community = {}) {
    const SessionConfig& from = stage.settings(customer);
    Buffer bytes;
    UpdateTemplate update;
    for (std::uint32_t route = first; route < first + count; route += 4) {
      Attributes attributes{.path = {from.asn, Asn{100'000 + route}, Asn{9}},
                            .next_hop = from.address};
      if (community) attributes.add(*community);
      update.set(attributes, Family::ipv4, true);
      update.write(nlri_of(route, 4).bytes(), classic_message_limit, bytes);
    }
    stage.router.received(lines[customer], bytes.bytes(), stage.now);
  }

  void turn() {
    take_turn(10ms);
    UpdateDecoder decoder;
    stage.take_sent(lines[provider], [&](const Message& message) {
      if (message.type != MessageType::update) return;
      const Update& update = *decoder.decode(message.body, {}).value();
      for_each_prefix(update.withdrawn[0], [&](const Prefix& prefix) { held.erase(prefix); });
      for_each_prefix(update.announced[0].nlri,
                      [&](const Prefix& prefix) { repeats += held.insert(prefix).second ? 0 : 1; });
      most_held = std::max(most_held, held.size());
    });
  }
  void settle() {
    for (int turns = 0; turns == 0 || !is_done(); ++turns) {
      ASSERT_LT(turns, 3000);
      turn();
    }
  }
  [[nodiscard]] bool holds(std::uint32_t route) const {
    return held.contains(decode_prefix(Family::ipv4, nlri_of(route, 1).data()));
  }

  void swap_by_a_reload(std::size_t neighbor, std::uint32_t run) {
    reload(neighbor, rejecting([=](std::uint32_t route) { return (route & run) == 0; }));
    offer(0, 2 * half);
    settle();
    reload(neighbor, rejecting([=](std::uint32_t route) { return (route & run) != 0; }));
  }
  void swap_parts_of_rows() {
    reload(provider, rejecting([](std::uint32_t route) { return route % 2 == 0 && route < half; }));
    offer(0, 2 * half);
    settle();
    reload(provider,
           rejecting([](std::uint32_t route) { return route % 2 == 0 && route >= half; }));
    expect_only_the_first(half + half / 2);
    EXPECT_EQ(repeats, 0);
    EXPECT_EQ(stage.router.neighbors()[provider]->advertised(), held.size());
  }
  void expect_only_the_first(std::uint32_t count) {
    settle();
    EXPECT_TRUE(holds(0));
    EXPECT_EQ(held.size(), count);
    EXPECT_EQ(most_held, count);
  }

  // The provider's.
  std::set<Prefix> held;
  std::size_t most_held = 0;
  std::size_t repeats = 0;
};

// Whose rules change, and how many prefixes in a row have one fate.
struct SwapByAReload : Swap, testing::WithParamInterface<std::tuple<std::size_t, std::uint32_t>> {};

TEST_P(SwapByAReload, PassesThroughNoMorePrefixes) {
  swap_by_a_reload(std::get<0>(GetParam()), std::get<1>(GetParam()));
  expect_only_the_first(half);
  EXPECT_EQ(repeats, 0);
}

INSTANTIATE_TEST_SUITE_P(Rules, SwapByAReload,
                         testing::Combine(testing::Values(Swap::customer, Swap::provider),
                                          testing::Values(1, 4, half)));

struct SwapAtAServer : Swap {
  static Config with_clients() {
    Config config = customers(3);
    config.server = std::make_shared<const ServerPolicy>();
    for (NeighborConfig& neighbor : config.neighbors)
      neighbor.session.relationship = Relationship::route_server_client;
    return config;
  }
  SwapAtAServer() : Swap{with_clients()} {}
};

TEST_F(Swap, OfPrefixesBesideSomeThatStay) { swap_parts_of_rows(); }
TEST_F(SwapAtAServer, OfPrefixesBesideSomeThatStay) { swap_parts_of_rows(); }

// Bug 1230. The new prefixes are a lone change, so they are written before the withdrawals.
TEST_F(SwapAtAServer, ByACommunityAndThenAFewNewPrefixes) {
  offer(4, 900);
  settle();
  offer(4, 900, Community::no_export);
  offer(0, 4);
  settle();
  EXPECT_TRUE(holds(0));
  EXPECT_EQ(held.size(), 4);
  EXPECT_EQ(most_held, 900);
}

TEST_F(Swap, ANewPrefixGoesAsSoonAsAnOldOneHas) {
  swap_by_a_reload(provider, 4);
  turn();
  turn();
  EXPECT_TRUE(holds(0));
  EXPECT_TRUE(holds(2 * half - 1)) << "the walk is over";
}

TEST_F(Swap, ByACommunityThatTheExportRulesRefuse) {
  reload(provider, filter_of({.conditions = {is_spare()}, .outcome = Outcome::reject}));
  offer(0, 4 * half, spare);
  offer(8 * half, 8 * half);
  settle();
  offer(0, 8 * half);  // the provider was refused half of these, and the others are new
  offer(8 * half, 8 * half, spare);
  expect_only_the_first(8 * half);
}

TEST_F(Swap, ByAPreferenceWhileTheOldRoutesStay) {
  announce(peer, 0, 16, 4);
  offer(0, 8, spare);
  offer(8, 8);
  settle();
  offer(8, 8, spare);
  turn();
  ASSERT_TRUE(holds(8));
  offer(0, 8);
  expect_only_the_first(8);
}

TEST_F(Swap, NewRoutesGoThoughSomeRouteAlwaysStays) {
  announce(peer, 0, 4000, 4);
  offer(0, 4000);
  settle();
  offer(0, 4, spare);
  turn();
  offer(half, half);
  for (std::uint32_t route = 4; route < 4000 && !holds(2 * half - 1); route += 4) {
    offer(route, 4, spare);
    turn();
  }
  EXPECT_GT(held.size(), half + 2000);
}

TEST_F(Swap, NewRoutesGoThoughReplacementsNeverLetUp) {
  reload(provider, filter_of({.conditions = {is_spare()}, .outcome = Outcome::reject}));
  offer(0, half);
  settle();
  stage.line(lines[provider]).room = 0;
  offer(0, half, Community{100});
  offer(half, 400);
  const Neighbor& recipient = *stage.router.neighbors()[provider];
  for (std::uint32_t lap = 1; lap < 100 && recipient.advertised() < half + 400; ++lap) {
    offer(0, half, Community{100 + lap});
    stage.line(lines[provider]).room = 60'000;
    stage.router.writable(lines[provider], stage.now);
    take_turn(10ms);
  }
  EXPECT_EQ(recipient.advertised(), half + 400);
}

// The second policy lets out more of the rows that the provider has yet to read.
TEST_F(Swap, RightAfterAnOverdueWalk) {
  const auto only = [](const std::vector<std::uint32_t>& routes) {
    PrefixList::Builder list;
    for (const std::uint32_t route : routes)
      list.add(PrefixRange::exactly(decode_prefix(Family::ipv4, nlri_of(route, 1).data())));
    const match::PrefixIn listed{std::make_shared<const PrefixList>(std::move(list))};
    return filter_of({.conditions = {{listed, false}}, .outcome = Outcome::reject});
  };
  const auto read = [&](std::size_t bytes) {
    stage.line(lines[provider]).room = bytes;
    stage.router.writable(lines[provider], stage.now);
    turn();
  };
  reload(provider, only({}));
  offer(0, 12 * half);
  settle();
  std::vector<std::uint32_t> firsts;
  for (std::uint32_t step = 0; step < 10; ++step) {
    while (firsts.size() < half - 9 + step)
      firsts.push_back(4 * (3 * std::size_t{half} + firsts.size()));
    reload(provider, only(firsts));
    if (step == 1) offer(12 * half, 4 * half);
    read(5000);
  }
  ASSERT_TRUE(stage.router.output().is_walk_overdue());
  for (int turns = 0; held.size() < half * 6 / 10; ++turns) {
    ASSERT_LT(turns, 3000);
    read(5000);
  }
  ASSERT_FALSE(stage.router.output().is_walk_overdue());
  std::vector<std::uint32_t> unread;
  for (std::uint32_t route = 12 * half; unread.size() < half; ++route) {
    if (!holds(route / 4 * 4)) unread.push_back(route);
  }
  reload(provider, only(unread));
  read(100'000'000);
  settle();
  EXPECT_EQ(most_held, half);
}

TEST_F(Swap, ReloadsInARowRepeatNoRouteAndSoonHaveToWait) {
  offer(0, 2 * half);
  settle();
  for (std::uint32_t step = 1; step <= 30; ++step) {
    const auto filter = rejecting([=](std::uint32_t route) { return route % 1000 < step; });
    reload(provider, filter);
    if (step % 2 == 0) reload(peer, filter);
    turn();
    if (step == 1) {
      EXPECT_FALSE(stage.router.output().is_walk_overdue()) << "a mistake cannot be taken back";
    }
  }
  EXPECT_TRUE(stage.router.output().is_walk_overdue());
  settle();
  EXPECT_FALSE(stage.router.output().is_walk_overdue());
  EXPECT_EQ(held.size(), 2 * half - 33 * 30);
  EXPECT_EQ(repeats, 0);
}

}  // namespace
}  // namespace kestrel::sim::swap_test
