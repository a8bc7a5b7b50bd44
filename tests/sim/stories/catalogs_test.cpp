#include "sim/campaign/campaign.hpp"
#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::catalogs_test {
namespace {

using namespace multihomed;
using testing::ElementsAre;

TEST(Catalogs, TheSameFaultsEndInTheSameTablesWithThemAndWithout) {
  Tally total;
  for (const Weather weather : {Weather::ordinary, Weather::overlapping}) {
    for (std::uint64_t seed = 1; seed <= 15; ++seed) {
      const auto run = [&](CatalogUse use) {
        return run_campaign(Seed{seed},
                            {.weather = weather, .catalogs = use, .records_tables = true});
      };
      const Outcome with = run(CatalogUse::all);
      const Outcome without = run(CatalogUse::none);
      ASSERT_EQ(first_difference(with, without), std::nullopt) << "seed " << seed;
      ASSERT_EQ(without.total.announced_by_name, 0);
      total += with.total;
    }
  }
  EXPECT_GT(total.refusals, 0);
  EXPECT_GT(total.announced_by_name, total.announced / 4);
  EXPECT_GT(total.bodies, 0);
}

Prefix numbered(std::uint32_t number) { return {Address::ipv4(0x20000000 + (number << 8)), 24}; }

// The shop has a thousand prefixes, each with a community of its own.
struct LabeledShop : Multihomed {
  static constexpr std::uint32_t table_size = 1000;

  LabeledShop() { originate_from(0); }

  void originate_from(std::uint32_t first) {
    auto& originated = net.node(shop).edit().originated;
    originated.clear();
    for (std::uint32_t number = first; number < first + table_size; ++number) {
      originated[numbered(number)] = {community(2, number)};
    }
    net.settle();
  }
};

TEST_F(LabeledShop, ARepairTakesAMessageForItsPathAndNoBody) {
  const Tally before = net.tally(north);
  net.set_configured(north, shop, false);
  net.settle();

  EXPECT_THAT(net.path(reader, "32.0.0.0/24"), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
  EXPECT_EQ(net.tally(north).announced_by_name - before.announced_by_name, table_size);
  EXPECT_EQ(net.tally(north).bodies, before.bodies);
  EXPECT_LE(net.tally(north).messages - before.messages, 4);
}

TEST_F(LabeledShop, EndlessNewPrefixesStillGoByNameAndOldNamesAreForgotten) {
  constexpr std::uint32_t generations = 8;
  const std::uint64_t before = net.tally(shop).announced_by_name;
  for (std::uint32_t next = 1; next <= generations; ++next) originate_from(next * table_size);

  EXPECT_EQ(net.tally(shop).announced_by_name - before, 2 * generations * table_size);
  EXPECT_GE(net.tally(shop).forgotten, 2 * (generations - 3));
}

// Each router drops a catalog only once its neighbors have forgotten it, on clocks of their own.
TEST_F(LabeledShop, TheirMemoryIsBackAboutTwoMinutesAfterTheLastRoute) {
  for (Duration phase{}; phase < Seconds{60}; phase += Seconds{7}) {
    net.advance(phase);
    net.node(shop).edit().originated.clear();
    net.advance(Seconds{132});  // the table is tidied 10 s after the change
    for (const RouterIndex router : {north, south, shop, reader})
      ASSERT_LT(net.node(router).monitor().ids_in_use(), table_size) << phase / Seconds{1};
    originate_from(0);
  }
}

// An origin and its provider, whose table has been in use for two minutes.
struct PackedPair : testing::Test {
  static constexpr std::uint32_t table_size = 2000;

  PackedPair() {
    net.sell_transit(provider, origin);
    originate_from(0);
  }

  void originate_from(std::uint32_t first) {
    auto& originated = net.node(origin).edit().originated;
    originated.clear();
    for (std::uint32_t at = 0; at < table_size; ++at) originated[numbered(first + at)];
    net.advance(Seconds{130});
  }

  SimulatedExchange net{Seed{1}, {.temper = {.sizes = Order::Sizes::on_a_packed_host()}}};
  RouterIndex origin = net.add_router(Asn{100});
  RouterIndex provider = net.add_router(Asn{200});
};

TEST_F(PackedPair, NoCatalogIsFetchedAgainAfterALongCut) {
  const std::uint64_t bodies = net.total().bodies;
  net.cut_link(origin, provider);
  net.advance(Seconds{600});
  ASSERT_FALSE(net.route(provider, to_string(numbered(0))));
  net.restore_link(origin, provider);
  net.settle();

  EXPECT_TRUE(net.route(provider, to_string(numbered(0))));
  EXPECT_EQ(net.total().bodies, bodies);
}

TEST_F(PackedPair, CatalogsThatOthersHaveReplacedStillGo) {
  for (std::uint32_t next = 1; next <= 8; ++next) originate_from(next * table_size);
  net.advance(Seconds{130});

  EXPECT_LT(net.node(provider).monitor().ids_in_use(), 2 * table_size);
}

TEST(Catalogs, MemoryStaysFlatAlongAChainUnderEndlessNewPrefixes) {
  constexpr RouterIndex routers = 5;
  constexpr std::uint32_t table_size = 2000;
  SimulatedExchange net{Seed{1}};
  for (RouterIndex router = 0; router < routers; ++router) {
    net.add_router(Asn{100 + router});
    if (router > 0) net.sell_transit(router, router - 1);
  }
  std::vector<std::size_t> most_ids(2);  // at the far end, in each half of the time
  constexpr std::uint32_t generations = 40;
  for (std::uint32_t generation = 0; generation < generations; ++generation) {
    auto& originated = net.node(0).edit().originated;
    originated.clear();
    for (std::uint32_t at = 0; at < table_size; ++at)
      originated[numbered(generation * table_size + at)];
    net.advance(Seconds{20});  // an unused catalog stays for up to two minutes
    std::size_t& most = most_ids[generation / (generations / 2)];
    most = std::max(most, net.node(routers - 1).monitor().ids_in_use());
  }
  EXPECT_LE(most_ids[1], most_ids[0] + table_size);
}

// The monitor knows which of them fit in an UPDATE at each hop, and wants exactly those.
TEST_F(Multihomed, RoutesNearTheMessageLimitGoJustAsFarInCatalogs) {
  constexpr std::uint32_t shortest = 16'355;
  constexpr std::uint32_t lengths = 20;
  Communities communities;
  for (std::uint32_t count = 1; count < shortest + lengths; ++count) {
    communities.push_back(community(2, count));
    if (count >= shortest)
      net.node(shop).edit().originated[numbered(count - shortest)] = communities;
  }
  net.settle();

  EXPECT_TRUE(net.route(reader, to_string(numbered(0))));
  EXPECT_FALSE(net.route(north, to_string(numbered(lengths - 1))));
}

}  // namespace
}  // namespace kestrel::sim::catalogs_test
