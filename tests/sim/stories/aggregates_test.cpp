#include "sim/heard_routes.hpp"
#include "sim/stories/configured_routers.hpp"
#include "sim/world/dice.hpp"

namespace kestrel::sim::aggregates_test {
namespace {

constexpr auto block = "11.0.0.0/16";
constexpr auto half = "11.0.0.0/17";
constexpr auto part = "11.0.1.0/24";
constexpr auto beacon = "12.0.0.0/24";
constexpr auto spare = "13.0.0.0/24";
constexpr auto everything = "0.0.0.0/0";

Prefix prefix_of(std::string_view text) { return Prefix::parse(text).value(); }

std::string table(std::string_view prefix, std::string_view keys) {
  return fmt::format("[[originate]]\nprefixes = '{}'\n{}\n", prefix, keys);
}
std::string while_learned(std::string_view prefix, std::string_view range) {
  return table(prefix, fmt::format("while_learned = '{}'", range));
}
std::string unless_learned(std::string_view prefix, std::string_view range) {
  return table(prefix, fmt::format("unless_learned = '{}'", range));
}
std::string hiding_aggregate() {
  return while_learned(block, "11.0.0.0/16 le 32") + "hide_specifics = true\n";
}

// With a customer and a provider.
Config border_config(const std::string& tables) {
  const auto* neighbors =
      "[[neighbor]]\naddress = '10.0.0.2'\nasn = 200\nrelationship = 'customer'\npassive = true\n"
      "[[neighbor]]\naddress = '10.0.0.3'\nasn = 300\nrelationship = 'provider'\npassive = true\n";
  return parse_config(
             "[router]\nasn = 100\nid = '10.0.0.1'\nhold_time = 3600\n" + tables + neighbors,
             "story.toml")
      .value();
}
Attributes from_the_customer() {
  return {.path = {Asn{200}}, .next_hop = Address::parse("10.0.0.2").value()};
}
constexpr CatalogBook::Terms terms{.dialect = {.four_byte_as = true}};

struct Conditions : testing::Test {
  void offer(unsigned router, std::string_view prefix, bool is_offered = true) {
    LiveRoutes& live = net[router].live_routes();
    is_offered ? live.announce(prefix_of(prefix), {}, never) : live.withdraw(prefix_of(prefix));
    net.advance(Seconds{3});
  }
  bool originates(unsigned router, std::string_view prefix) {
    const auto choice = net[router].selection().find(prefix_of(prefix));
    return choice && choice->installed() && choice->installed()->is_own();
  }
  bool is_quiet(unsigned router) {
    const std::uint64_t before = net[router].change_count();
    net.advance(Seconds{5});
    return net[router].change_count() == before;
  }

  ConfiguredRouters net;
};

TEST_F(Conditions, AnAggregateStandsForItsPartsOnlyAtNeighborsThatGetIt) {
  const unsigned border = net.add(100, hiding_aggregate());
  const unsigned shop = net.add(200);
  const unsigned other_shop = net.add(201);
  const unsigned carrier = net.add(300);
  const unsigned fussy_carrier = net.add(301);
  net.sell_transit(border, shop);
  net.sell_transit(border, other_shop);
  net.sell_transit(carrier, border);
  net.sell_transit(fussy_carrier, border, "",
                   "export = [{if.prefix = '11.0.0.0/16', then = 'reject'}]");
  net.start();
  EXPECT_FALSE(net.route(carrier, block));

  offer(shop, part);
  EXPECT_EQ(net.route(carrier, block).value().large_communities.size(), 0);
  EXPECT_FALSE(net.route(carrier, part));
  EXPECT_TRUE(net.route(other_shop, part));
  EXPECT_TRUE(net.route(fussy_carrier, part));

  offer(shop, part, false);
  EXPECT_FALSE(net.route(carrier, block));
}

TEST_F(Conditions, AnInnerAggregateTakesOverWithoutShowingItsParts) {
  const unsigned border =
      net.add(100, while_learned(block, beacon) + "hide_specifics = true\n" +
                       while_learned(half, "11.0.0.0/17 le 32") + "hide_specifics = true\n");
  const unsigned shop = net.add(200);
  const unsigned carrier = net.add(300);
  net.sell_transit(border, shop);
  net.sell_transit(carrier, border);
  net.start();
  offer(shop, beacon);
  offer(shop, part);
  EXPECT_FALSE(net.route(carrier, half));

  const std::uint64_t before = net[carrier].change_count();
  offer(shop, beacon, false);
  EXPECT_TRUE(net.route(carrier, half));
  EXPECT_EQ(net[carrier].change_count() - before, 3);  // the beacon and the two aggregates
}

TEST_F(Conditions, AggregatesDoNotKeepEachOtherAlive) {
  const unsigned wide = net.add(100, while_learned(block, "11.0.0.0/16 le 32"));
  const unsigned twin = net.add(100, while_learned(block, "11.0.0.0/16 le 32"));
  const unsigned narrow = net.add(200, while_learned(half, "11.0.0.0/16 le 32"));
  const unsigned shop = net.add(300);
  net.connect(wide, "", twin, "");
  net.sell_transit(wide, narrow);
  net.sell_transit(wide, shop);
  net.start();
  offer(shop, part);
  EXPECT_TRUE(originates(wide, block) && originates(twin, block) && originates(narrow, half));

  offer(shop, part, false);
  EXPECT_FALSE(originates(wide, block) || originates(twin, block) || originates(narrow, half));
}

TEST_F(Conditions, OneOfTwoStandbysTakesOverAndGivesThePrefixBack) {
  const unsigned first = net.add(100, unless_learned(spare, spare));
  const unsigned second = net.add(100, unless_learned(spare, spare));
  const unsigned border = net.add(100);
  const unsigned shop = net.add(200);
  net.connect(first, "", second, "");
  net.connect(first, "", border, "");
  net.connect(second, "", border, "");
  net.sell_transit(border, shop);
  net.start();
  EXPECT_TRUE(originates(first, spare));
  EXPECT_FALSE(originates(second, spare));
  EXPECT_TRUE(is_quiet(border));

  offer(shop, spare);
  EXPECT_FALSE(originates(first, spare) || originates(second, spare));
  offer(shop, spare, false);
  EXPECT_TRUE(originates(first, spare));
}

TEST_F(Conditions, ARouteIsNotWithdrawnForItsOwnConsequence) {
  const unsigned one = net.add(100, unless_learned(spare, beacon));
  const unsigned other = net.add(100, while_learned(beacon, spare));
  net.connect(one, "", other, "");
  net.start();
  EXPECT_TRUE(is_quiet(one));
  EXPECT_TRUE(originates(one, spare) && originates(other, beacon));
}

TEST_F(Conditions, RoutersThatGiveWayToEachOtherSettle) {
  const unsigned one = net.add(100, unless_learned(spare, beacon));
  const unsigned other = net.add(100, unless_learned(beacon, spare));
  net.connect(one, "", other, "");
  net.start();
  net.advance(Seconds{10});
  EXPECT_TRUE(is_quiet(one));
  EXPECT_NE(originates(one, spare), originates(other, beacon));
}

TEST(RestartedAggregate, AStandbyWaitsForTheTablesAndNoSpecificShows) {
  ScriptedRouter host{border_config(unless_learned(block, beacon) + "hide_specifics = true\n")};
  host.router.begin_recovery(host.now);
  const ConnectionId customer = host.establish(0);
  const ConnectionId provider = host.establish(1);
  host.announce(customer, prefix_of(part), from_the_customer());
  host.advance(Seconds{1});
  EXPECT_FALSE(host.router.selection().find(prefix_of(block)));

  host.advance(Seconds{100});
  HeardRoutes heard{terms};
  host.take_sent(provider, [&](const Message& message) {
    if (message.type == MessageType::update) heard.read_update(message.body);
    EXPECT_FALSE(heard.routes().contains(prefix_of(part)));
  });
  EXPECT_TRUE(heard.routes().contains(prefix_of(block)));
}

TEST(StartedStandby, WaitsForTheFirstTablesButNotForEver) {
  for (const bool has_primary : {true, false}) {
    ScriptedRouter host{border_config(unless_learned(spare, spare))};
    host.router.conditional_routes().await_first_tables(host.router, host.now);
    const ConnectionId provider = host.establish(1);
    host.advance(Seconds{3});
    EXPECT_FALSE(host.router.selection().find(prefix_of(spare)));
    EXPECT_FALSE(host.router.is_settled());

    if (has_primary) host.announce(host.establish(0), prefix_of(spare), from_the_customer());
    host.advance(Seconds{3});
    HeardRoutes heard{terms};
    host.take_sent(provider, [&](const Message& message) {
      if (message.type == MessageType::update) heard.read_update(message.body);
      for (const auto& [prefix, route] : heard.routes())
        EXPECT_EQ(route.path.size(), has_primary ? 2 : 1);
    });
    EXPECT_TRUE(heard.routes().contains(prefix_of(spare)));
    EXPECT_TRUE(host.router.is_settled());
  }
}

TEST_F(Conditions, StandbysSettleThoughTheirMarksAreRemoved) {
  const unsigned one = net.add(100, unless_learned(spare, spare));
  const unsigned other = net.add(200, unless_learned(spare, spare));
  const auto* keys = "relationship = 'peer'\nimport = [{remove_communities = '*:*:*'}]";
  net.connect(one, keys, other, keys);
  net.start();
  net.advance(Seconds{10});
  EXPECT_TRUE(is_quiet(one));
  EXPECT_NE(originates(one, spare), originates(other, spare));
}

TEST(LostAggregate, AStuckReaderKeepsNoAggregateAlive) {
  ScriptedRouter host{border_config(while_learned(block, beacon) + "hide_specifics = true\n")};
  const ConnectionId customer = host.establish(0);
  const ConnectionId provider = host.establish(1);
  host.announce(customer, prefix_of(beacon), from_the_customer());
  host.router.live_routes().announce(prefix_of(part), {}, never);
  host.run();
  host.advance(Seconds{1});
  host.make_room(provider, 0);
  host.announce(customer, prefix_of(spare), from_the_customer());
  host.hang_up(customer);
  const auto has_aggregate = [&] {
    return host.router.selection().find(prefix_of(block)).has_value();
  };
  host.advance(Seconds{1});
  EXPECT_TRUE(has_aggregate());
  host.advance(Seconds{2});
  EXPECT_FALSE(has_aggregate());
}

TEST_F(Conditions, AFeedsRouteIsNoWitness) {
  const unsigned border = net.add(100, while_learned(spare, beacon));
  const unsigned feed = net.add(200);
  net.connect(border, "relationship = 'feed'", feed, "relationship = 'collector'");
  net.start();
  offer(feed, beacon);
  EXPECT_TRUE(net.route(border, beacon));
  EXPECT_FALSE(originates(border, spare));
}

// Each router's prefix rests on some of the others', or on the beacon. Whatever circles that makes,
// the routers settle, and exactly those announce that have a chain down to the beacon.
TEST(RandomConditions, HoldOnlyWhileTheyRestOnARealRoute) {
  constexpr unsigned size = 5;
  const auto prefix = [](unsigned router) { return fmt::format("14.0.{}.0/24", router); };
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Dice dice{Seed{seed}};
    ConfiguredRouters net;
    std::map<unsigned, std::array<unsigned, 2>> needs;
    const unsigned root = net.add(100);
    for (unsigned router = root + 1; router <= size; ++router) {
      const auto another = [&] { return 1 + (router + dice.below(size - 1)) % size; };
      const auto [one, other] = needs[router] = {another(), another()};
      net.add(100, table(prefix(router),
                         fmt::format("while_learned = ['{}', '{}']", prefix(one), prefix(other))));
      for (unsigned earlier = root; earlier < router; ++earlier)
        net.connect(earlier, "", router, "");
    }
    net.start();
    for (const bool has_beacon : {true, false}) {
      LiveRoutes& live = net[root].live_routes();
      has_beacon ? live.announce(prefix_of(prefix(root)), {}, never)
                 : live.withdraw(prefix_of(prefix(root)));
      net.advance(Seconds{1});
      std::array<bool, size + 1> holds{false, has_beacon};
      for (unsigned round = 0; round < size; ++round) {
        for (const auto& [router, its] : needs)
          holds.at(router) = holds.at(its[0]) || holds.at(its[1]);
      }
      for (unsigned router = root; router <= size; ++router)
        ASSERT_EQ(net.route(root, prefix(router)).has_value(), holds.at(router)) << "seed " << seed;
    }
  }
}

TEST_F(Conditions, AGeneratedDefaultFollowsTheProvidersOfItsOwnRouter) {
  const unsigned east = net.add(100);
  const unsigned west = net.add(100);
  const unsigned east_carrier = net.add(300);
  const unsigned west_carrier = net.add(301);
  const auto* follows = "default_route = 'while-provider'";
  net.connect(east, follows, west, follows + std::string{"\nimport = [{set_preference = 500}]"});
  net.sell_transit(east_carrier, east);
  net.sell_transit(west_carrier, west);
  net.start();
  EXPECT_FALSE(net.route(east, everything));

  offer(east_carrier, beacon);
  EXPECT_TRUE(originates(east, everything));
  EXPECT_TRUE(net.route(west, everything) && !originates(west, everything));
  EXPECT_FALSE(net.route(west, "::/0") || net.route(west_carrier, everything));

  offer(west_carrier, spare);
  EXPECT_TRUE(originates(east, everything) && originates(west, everything));
  offer(east_carrier, beacon, false);
  EXPECT_EQ(net.route(east, everything).value().local_pref, 0);
  offer(west_carrier, spare, false);
  EXPECT_FALSE(net.route(east, everything) || net.route(west, everything));
}

TEST_F(Conditions, EachCustomerGetsTheDefaultThatItIsSetTo) {
  const unsigned border = net.add(100);
  const unsigned carrier = net.add(300);
  const unsigned careful = net.add(200);
  const unsigned trusting = net.add(201);
  net.sell_transit(carrier, border);
  net.sell_transit(border, careful, "default_route = 'while-provider'");
  net.sell_transit(border, trusting, "default_route = true");
  net.start();
  for (const bool has_provider : {false, true, false}) {
    offer(carrier, beacon, has_provider);
    EXPECT_EQ(net.route(careful, everything).has_value(), has_provider);
    EXPECT_TRUE(net.route(trusting, everything));
  }
}

// One router between a customer and a provider that reads a little at a time.
class Hiding {
 public:
  explicit Hiding(Seed seed) : dice_{seed} {}

  void step() {
    if (dice_.one_in(5)) {
      hides_ = !hides_;
      host_.router.reconfigure(std::make_shared<const Config>(config()), host_.now);
      host_.run();
    } else if (dice_.one_in(12)) {
      host_.hang_up(provider_);
      host_.advance(Seconds{1});
      provider_ = host_.establish(1);
      heard_ = HeardRoutes{terms};
      reached_.clear();
    } else {
      toggle(prefix_of(dice_.one_in(2) ? beacon : fmt::format("11.0.{}.0/24", dice_.below(4))));
    }
    for (unsigned reads = dice_.one_in(3) ? 40 : dice_.below(4); reads > 0; --reads) read();
  }
  void expect_final_routes() {
    for (unsigned reads = 0; reads < 150; ++reads) read();
    const bool has_aggregate = hides_ && offered_.contains(prefix_of(beacon));
    std::set<Prefix> held;
    for (const auto& [prefix, attributes] : heard_.routes()) held.insert(prefix);
    EXPECT_EQ(held, has_aggregate ? (std::set{prefix_of(beacon), prefix_of(block)}) : offered_);
    EXPECT_TRUE(host_.router.is_settled());
  }

 private:
  [[nodiscard]] Config config() const {
    return border_config(hides_ ? while_learned(block, beacon) + "hide_specifics = true\n" : "");
  }
  void toggle(const Prefix& prefix) {
    if (offered_.insert(prefix).second) {
      host_.announce(customer_, prefix, from_the_customer());
      return;
    }
    offered_.erase(prefix);
    reached_.erase(prefix);
    Buffer body;
    body.u16(4);
    encode(prefix, body);
    body.u16(0);
    host_.send(customer_, MessageType::update, body.bytes());
  }
  void read() {
    host_.make_room(provider_, dice_.between(20, 60));
    host_.advance(Milliseconds{20});
    host_.take_sent(provider_, [&](const auto& message) {
      if (message.type != MessageType::update) return;
      heard_.read_update(message.body);
      for (const Prefix& prefix : reached_) {
        EXPECT_TRUE(heard_.routes().contains(prefix) || heard_.routes().contains(prefix_of(block)))
            << "a gap for " << to_string(prefix);
      }
    });
    if (host_.router.is_settled()) reached_ = offered_;
  }

  Dice dice_;
  bool hides_ = true;
  ScriptedRouter host_{config()};
  ConnectionId customer_ = host_.establish(0);
  ConnectionId provider_ = host_.establish(1);
  HeardRoutes heard_{terms};
  std::set<Prefix> offered_;
  std::set<Prefix> reached_;  // by the provider when all had settled, and offered ever since
};

TEST(RandomHiding, NeverLeavesAProviderWithoutARouteToAPart) {
  for (std::uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Hiding hiding{Seed{seed}};
    for (unsigned steps = 0; steps < 40; ++steps) hiding.step();
    hiding.expect_final_routes();
  }
}

}  // namespace
}  // namespace kestrel::sim::aggregates_test
