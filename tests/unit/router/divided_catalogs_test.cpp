// A catalog whose entries go many different ways is decided as rows are, and in slices.

#include <ranges>

#include "core/base/effort.hpp"
#include "sim/random_routes.hpp"
#include "unit/router/catalog_stage.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim::divided_catalogs_test {
namespace {

constexpr std::uint32_t size = 4096;

// The first neighbor lists prefixes. The others speak standard BGP, two for each AS.
struct Divided {
  static Config config(std::uint32_t count) {
    Config config = customers(count);
    for (std::uint32_t at = 0; at < count; ++at) {
      config.neighbors[at].session.hold_time = Seconds{0};
      config.neighbors[at].session.asn = Asn{1 + (at + 1) / 2};
    }
    return config;
  }

  explicit Divided(const Config& config) : stage{config} {
    neighbors.emplace_back(stage, library, 0);
    for (std::size_t at = 1; at < config.neighbors.size(); ++at)
      neighbors.emplace_back(stage, library, at, stage.usual_open(at));
  }

  void list(std::uint16_t count) {
    for (std::uint16_t number = 0; number < count; ++number)
      ASSERT_TRUE(neighbors[0].supply(number, run_of(number * size, size)));
  }
  [[nodiscard]] Attributes route_of(std::size_t neighbor) const {
    return {.path = {stage.settings(neighbor).asn, Asn{1000}},
            .next_hop = stage.settings(neighbor).address};
  }
  // Each of the first prefixes with one of so many MEDs.
  void offer_with_meds(std::size_t neighbor, std::uint32_t count, std::uint32_t meds, Dice& dice) {
    std::vector<std::vector<Prefix>> by_med(meds);
    for (std::uint32_t at = 0; at < count; ++at) by_med[dice.below(meds)].push_back(numbered(at));
    Attributes route = route_of(neighbor);
    for (std::uint32_t med = 0; med < meds; ++med) {
      route.med = med;
      for (std::span rest{by_med[med]}; !rest.empty();) {
        const auto some = rest.first(std::min(rest.size(), 500UZ));
        neighbors[neighbor].write(MessageType::update,
                                  update_body(route, {some.begin(), some.end()}));
        rest = rest.subspan(some.size());
      }
    }
    neighbors[neighbor].flush();
  }
  // Without the turns that ScriptedRouter would give the router until it is idle.
  void announce_all(std::uint16_t count, const Attributes& route) {
    Body records;
    for (std::uint16_t number = 0; number < count; ++number)
      catalogs::append(records, announcement(route, number));
    ScriptedRouter::append_message(catalog_message_type, records, input);
    read();
  }
  void read() {
    input.drop_front(stage.router.receive_step(neighbors[0].line, input.bytes(), stage.now));
  }
  void settle() {
    while (!input.empty()) {
      read();
      stage.router.run(stage.now);
    }
    for (int second = 0; second < 3; ++second) {
      stage.advance(Seconds{1});
      for (PlayedNeighbor& neighbor : neighbors) neighbor.listen();
    }
  }
  [[nodiscard]] Slot installed(std::uint32_t number) const {
    return stage.router.selection().find(numbered(number)).value().installed().value().slot();
  }

  ScriptedRouter stage;
  catalogs::Library library;
  std::deque<PlayedNeighbor> neighbors;
  Buffer input;
};

TEST(DividedCatalogs, MedsDecideAsTheyDoInRows) {
  for_each_seed(4, [](Dice& dice) {
    Divided listed{Divided::config(8)};
    Divided loose{Divided::config(8)};
    listed.list(1);
    for (int step = 0; step < 12; ++step) {
      const std::size_t neighbor = 1 + dice.below(6);
      const std::uint32_t count = step == 0 ? size : dice.between(1, size);
      const std::uint32_t meds = dice.pick(std::array{1, 3, 20, 60, 90});
      Dice same = dice;
      listed.offer_with_meds(neighbor, count, meds, dice);
      loose.offer_with_meds(neighbor, count, meds, same);
      for (std::uint32_t at = 0; at < size; ++at)
        ASSERT_EQ(listed.installed(at), loose.installed(at)) << at;
    }
    listed.settle();
    loose.settle();
    EXPECT_TRUE(listed.neighbors.back().told.routes() == loose.neighbors.back().told.routes());
  });
}

// Its own route is the best. The backups are divided by their MEDs.
struct ManyMeds : testing::Test, Divided {
  static constexpr std::uint16_t count = 8;

  ManyMeds() : Divided{config(5)} {
    list(count);
    announce_all(count, route_from(1));
    Dice dice{Seed{1}};
    for (std::size_t at = 1; at < neighbors.size(); ++at)
      offer_with_meds(at, count * size, 50, dice);
    settle();
  }
};

TEST_F(ManyMeds, ALossCostsLessThanARowForEachPrefix) {
  const effort::Meter meter;
  stage.hang_up(neighbors[0].line);
  stage.run();
  EXPECT_NE(installed(0), neighbors[0].neighbor().slot());
  EXPECT_LT(meter.rows(), count * size);
}

// Twelve neighbors take different halves, so no two prefixes go alike. The second has a backup.
struct ManyHalves : testing::Test, Divided {
  static constexpr std::uint16_t count = 8;
  static constexpr std::size_t first_taker = 3;

  static Config halving() {
    Config halving = config(first_taker + 12);
    for (unsigned at = first_taker; at < halving.neighbors.size(); ++at)
      halving.neighbors[at].export_filter = std::make_shared<HalvingFilter>(at - first_taker);
    return halving;
  }

  ManyHalves() : Divided{halving()} {
    list(count);
    announce_all(count, route_from(1));
    Dice dice{Seed{1}};
    offer_with_meds(1, count * size, 1, dice);
    settle();
  }

  effort::Steps longest_turn() {
    effort::Steps longest = 0;
    for (int turn = 0; turn < 1000; ++turn, stage.now += Milliseconds{1}) {
      const effort::Meter meter;
      if (!input.empty()) read();
      stage.router.run(stage.now);
      longest = std::max(longest, meter.steps());
    }
    return longest;
  }
  void expect_all_to_go_by(std::vector<Asn> path) {
    settle();
    path.insert(path.begin(), stage.router.config().asn);
    for (const PlayedNeighbor& taker : neighbors | std::views::drop(first_taker)) {
      const auto& routes = taker.told.routes();
      EXPECT_EQ(routes.size(), count * size / 2);
      EXPECT_TRUE(std::ranges::all_of(
          routes, [&](const auto& route) { return std::ranges::equal(route.second.path, path); }));
    }
  }
};

TEST_F(ManyHalves, ALossIsRepairedInShortTurns) {
  stage.router.closed(neighbors[0].line, "cut", stage.now);
  EXPECT_LT(longest_turn(), steps_in_10_ms);
  expect_all_to_go_by({Asn{2}, Asn{1000}});
}

TEST_F(ManyHalves, ANewPathIsPassedOnInShortTurns) {
  Attributes other = route_from(1);
  other.origin = Origin::egp;
  announce_all(count, other);
  EXPECT_LT(longest_turn(), steps_in_10_ms);
  expect_all_to_go_by({Asn{1}});
}

}  // namespace
}  // namespace kestrel::sim::divided_catalogs_test
