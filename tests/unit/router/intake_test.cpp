// While many full tables arrive, their UPDATEs wait for jobs and their offers in the intake. That
// may change when a route appears, and nothing else.

#include <map>

#include "core/router/flow_router.hpp"
#include "sim/random_routes.hpp"
#include "unit/router/busy_router.hpp"
#include "unit/router/halving_filter.hpp"

namespace kestrel::sim::intake_test {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t table_size = 17'000;
constexpr std::uint32_t early = 27;  // providers whose tables make the rows wide
constexpr std::uint32_t providers = early + 3;
constexpr std::size_t large_read = 16 << 10;
constexpr std::size_t small_read = 1000;  // of which nothing waits

Config usual_config() {
  Config config = BusyRouter::usual_config(providers);
  for (NeighborConfig& neighbor : config.neighbors) {
    neighbor.session.graceful_restart = GracefulRestart::on;
    neighbor.session.hold_time = 240s;
  }
  return config;
}

// The routes of a neighbor that share a `variant` have the same attributes.
void announce(Buffer& out, std::uint32_t neighbor, std::uint32_t first, std::uint32_t count,
              std::uint32_t variant) {
  Attributes route{.path = {Asn{neighbor + 1}}, .next_hop = Address::ipv4(neighbor + 1)};
  for (std::uint32_t hop = 0; hop <= variant % 3; ++hop) route.path.push_back(Asn{1000 + variant});
  // Neighboring UPDATEs that differ only in these give their prefixes labels.
  if (variant % 5 == 0) route.communities = {Community{0x10000 + first / 16}};
  UpdateTemplate update;
  update.set(route, Family::ipv4, true);
  update.write(BusyRouter::nlri_of(first, count).bytes(), classic_message_limit, out);
}

Buffer table_of(std::uint32_t neighbor, std::uint32_t size = table_size, std::uint32_t set = 8) {
  Buffer out;
  for (std::uint32_t first = 0; first < size; first += set)
    announce(out, neighbor, first, std::min(set, size - first), 1 + first + neighbor);
  return out;
}

class WideRouter {
 public:
  explicit WideRouter(Config config = usual_config(), std::size_t read = large_read)
      : stage{std::move(config)}, read_{read} {
    for (std::uint32_t at = 0; at < stage.router.neighbors().size(); ++at) {
      lines.emplace_back();
      connect(at);
    }
    for (std::uint32_t at = 0; at < early; ++at) read_all(at, table_of(at, table_size, 64).bytes());
    stage.run();
  }

  // Only the last provider may restart gracefully.
  void connect(std::uint32_t neighbor) {
    Open open = stage.usual_open(neighbor);
    open.families = {true, false};
    open.flowspec = {true, false};
    if (neighbor == providers - 1)
      open.restart = {.time = 120, .families = {true, false}, .forwarding = {true, false}};
    lines[neighbor] = stage.establish(neighbor, open);
  }
  // The router gets no turn from these.
  void read_all(std::uint32_t neighbor, Bytes bytes) {
    for (std::size_t at = 0; at < bytes.size() && is_up(neighbor); at += read_) {
      const Bytes part = bytes.subspan(at, std::min(read_, bytes.size() - at));
      stage.line(lines[neighbor]).last_arrival = stage.now;
      stage.router.received(lines[neighbor], std::vector(part.begin(), part.end()), stage.now);
    }
  }
  void lose(std::uint32_t neighbor) { stage.router.closed(lines[neighbor], "hung up", stage.now); }
  void reload(Config config) {
    stage.router.decide();
    stage.router.reconfigure(std::make_shared<const Config>(std::move(config)), stage.now);
  }
  void take_turn(Duration length = 10ms) { stage.router.run(stage.now += length); }
  // Afterwards much of it is in the intake.
  void begin_table(std::uint32_t neighbor, std::uint32_t size = table_size) {
    read_all(neighbor, table_of(neighbor, size).bytes());
    take_turn();
    ASSERT_TRUE(stage.router.rib().intake().has_any_of(its(neighbor).slot()));
  }

  [[nodiscard]] const Neighbor& its(std::uint32_t neighbor) const {
    return *stage.router.neighbors()[neighbor];
  }
  [[nodiscard]] bool is_up(std::uint32_t neighbor) const { return its(neighbor).is_established(); }

  struct Offered {
    Slot slot = 0;
    bool is_accepted = false;
    bool is_installed = false;
    Attributes attributes;

    bool operator==(const Offered&) const = default;
  };
  [[nodiscard]] std::vector<Offered> offers_for(const Prefix& prefix) const {
    std::vector<Offered> all;
    const auto choice = stage.router.selection().find(prefix);
    if (!choice) return all;
    choice->for_each_offer([&](Route route) {
      const bool is_installed = choice->installed() && choice->installed()->id() == route.id();
      all.push_back({route.slot(), route.is_accepted(), is_installed});
      choice->unpack_received(route, all.back().attributes);
    });
    return all;
  }
  // By the last customer, as far as it has been told.
  const std::map<Prefix, Attributes>& held() {
    UpdateDecoder decoder;
    stage.take_sent(lines.back(), [&](Message message) {
      if (message.type != MessageType::update) return;
      const Update& update = *decoder.decode(message.body, {}).value();
      for_each_prefix(update.withdrawn[0], [&](const Prefix& prefix) { held_.erase(prefix); });
      for_each_prefix(update.announced[0].nlri,
                      [&](const Prefix& prefix) { held_[prefix] = update.attributes; });
    });
    return held_;
  }

  ScriptedRouter stage;
  std::vector<ConnectionId> lines;

 private:
  std::size_t read_;
  std::map<Prefix, Attributes> held_;
};

// Mostly announcements, of which some overlap and some are new, and a few of each other kind.
Buffer random_updates(Dice& dice, std::uint32_t neighbor) {
  Buffer out;
  const unsigned rarity = dice.one_in(2) ? 30 : 1000;
  const std::uint32_t range = dice.one_in(4) ? 150 : table_size + 500;
  for (unsigned updates = dice.between(1, 1500); updates > 0; --updates) {
    const auto first = static_cast<std::uint32_t>(table_size + 500 - dice.between(1, range));
    const auto count = static_cast<std::uint32_t>(dice.between(1, dice.one_in(20) ? 200 : 9));
    if (dice.one_in(rarity)) {
      encode_withdrawals({Family::ipv4, BusyRouter::nlri_of(first, count).bytes()}, out);
    } else if (dice.one_in(rarity)) {  // it lacks all attributes, and so counts as a withdrawal
      Buffer body;
      body.u32(0);
      body.append(BusyRouter::nlri_of(first, count).bytes());
      ScriptedRouter::append_message(MessageType::update, body.bytes(), out);
    } else {
      announce(out, neighbor, first, count, dice.between(1, dice.one_in(2) ? 6 : 5000));
    }
  }
  if (dice.one_in(25)) encode_end_of_rib(Family::ipv4, out);
  return out;
}

void expect_the_same(WideRouter& one, WideRouter& other) {
  for (std::uint32_t at = 0; at < providers; ++at) {
    EXPECT_EQ(one.its(at).received(), other.its(at).received()) << at;
    EXPECT_EQ(one.its(at).accepted(), other.its(at).accepted()) << at;
    EXPECT_EQ(one.its(at).stale(), other.its(at).stale()) << at;
    EXPECT_EQ(one.its(at).has_sent_its_table(), other.its(at).has_sent_its_table()) << at;
  }
  for_each_prefix(
      {Family::ipv4, BusyRouter::nlri_of(0, table_size + 700).bytes()}, [&](const Prefix& prefix) {
        if (testing::Test::HasFailure()) return;
        EXPECT_TRUE(one.offers_for(prefix) == other.offers_for(prefix)) << to_string(prefix);
      });
  EXPECT_TRUE(one.held() == other.held());
}

TEST(Intake, EndsAsARouterDoesThatStoresEachReadAtOnce) {
  for_each_seed(2, [](Dice& dice) {
    WideRouter bulk;
    WideRouter direct{usual_config(), small_read};
    const auto both = [&](const auto& step) { step(bulk), step(direct); };
    unsigned with_jobs = 0;
    unsigned with_intake = 0;
    for (int step = 0; step < 80; ++step) {
      const auto neighbor = static_cast<std::uint32_t>(dice.between(early - 1, providers - 1));
      if (!bulk.is_up(neighbor)) {
        both([&](WideRouter& router) {
          router.stage.advance(6s);
          router.connect(neighbor);
        });
      } else if (dice.one_in(12)) {
        both([&](WideRouter& router) { router.lose(neighbor); });
      } else if (dice.one_in(12)) {
        Config config = usual_config();
        config.neighbors[neighbor].import_filter = std::make_shared<HalvingFilter>(dice.below(8));
        both([&](WideRouter& router) { router.reload(config); });
      } else {
        const Buffer updates = random_updates(dice, neighbor);
        both([&](WideRouter& router) { router.read_all(neighbor, updates.bytes()); });
      }
      with_jobs += bulk.stage.router.rib().import_jobs().empty() ? 0 : 1;
      if (dice.one_in(2)) both([](WideRouter& router) { router.take_turn(300ms); });
      with_intake += bulk.stage.router.rib().intake().empty() ? 0 : 1;
      ASSERT_FALSE(direct.stage.router.rib().has_waiting_input());
    }
    EXPECT_GT(with_jobs, 0);
    EXPECT_GT(with_intake, 0);
    both([](WideRouter& router) {
      router.stage.run();
      router.stage.advance(15s);
    });
    expect_the_same(bulk, direct);
  });
}

TEST(Intake, ATableCountsAsSentOnlyOnceItIsInTheRows) {
  WideRouter router;
  router.begin_table(early);
  Buffer end;
  encode_end_of_rib(Family::ipv4, end);
  router.read_all(early, end.bytes());
  EXPECT_FALSE(router.its(early).has_sent_its_table());
  EXPECT_FALSE(router.stage.router.is_settled());
  router.stage.run();
  EXPECT_TRUE(router.its(early).has_sent_its_table());
  EXPECT_EQ(router.its(early).received(), table_size);
}

TEST(Intake, AnOfferWaitsNoLongerThanALapThoughTheInputNeverEnds) {
  WideRouter router;
  router.begin_table(early);
  const Buffer some = table_of(early + 1, 400);
  for (const Instant end = router.stage.now + Intake::longest_lap; router.stage.now < end;) {
    router.read_all(early + 1, some.bytes());
    router.take_turn(100ms);
  }
  EXPECT_FALSE(router.stage.router.rib().intake().empty());
  EXPECT_EQ(router.its(early).received(), table_size);
}

TEST(Intake, AnotherNeighborsChangeLeavesInTheNextTurn) {
  WideRouter router;
  router.begin_table(early);
  Buffer change;
  announce(change, 0, table_size + 1, 1, 1);
  router.read_all(0, change.bytes());
  router.take_turn();
  EXPECT_EQ(router.held().size(), table_size + 1);
}

TEST(Intake, ALimitEndsTheSessionWithinTheReadThatPassesIt) {
  Config config = usual_config();
  config.neighbors[early].max_prefixes = table_size - 1;
  WideRouter router{config, 2000};
  router.begin_table(early, table_size / 2);
  router.read_all(early, table_of(early).bytes());
  EXPECT_FALSE(router.is_up(early));
}

TEST(Intake, ALoweredLimitCountsTheOffersThatWait) {
  WideRouter router;
  router.begin_table(early);
  Config config = usual_config();
  config.neighbors[early].max_prefixes = table_size - 1;
  router.reload(config);
  EXPECT_FALSE(router.is_up(early));
}

TEST(Intake, AFatalFaultThatAJobFindsEndsTheSession) {
  WideRouter router;
  router.begin_table(early);
  Buffer updates = table_of(early, 400);
  ScriptedRouter::append_message(MessageType::update, std::vector<std::uint8_t>(20, 0xff), updates);
  updates.append(table_of(early, 400).bytes());
  router.read_all(early, updates.bytes());
  ASSERT_TRUE(router.is_up(early));
  router.stage.run();
  EXPECT_FALSE(router.is_up(early));
  EXPECT_EQ(router.stage.router.rib().table().sources[router.its(early).slot()].received, 0);
}

TEST(Intake, NoRouteThatANewPolicyRejectsIsAnnouncedAfterIt) {
  Config config = usual_config();
  WideRouter router{config};
  const std::uint32_t customer = providers;  // its routes beat the providers'
  router.begin_table(customer);
  const std::map<Prefix, Attributes> before = router.held();
  const auto filter = std::make_shared<HalvingFilter>(0);
  config.neighbors[customer].import_filter = filter;
  router.reload(config);
  const auto is_customers = [&](const Attributes& route) {
    return route.path.at(1) == Asn{customer + 1};
  };
  do {
    router.take_turn(500ms);
    for (const auto& [prefix, route] : router.held()) {
      ASSERT_TRUE(!is_customers(route) || filter->classify(prefix, route, nullptr).tests_passed ||
                  is_customers(before.at(prefix)));
    }
  } while (!router.stage.router.is_settled());
  EXPECT_EQ(std::ranges::count_if(router.held() | std::views::values, is_customers),
            table_size / 2);
}

// Some of the customer's routes wait in the intake, and some for a job, when `end` takes them away.
void expect_no_route_to_appear_after(const std::function<void(WideRouter&, std::uint32_t)>& end) {
  WideRouter router;
  const std::uint32_t customer = providers;
  router.begin_table(customer);
  const auto in_use = [&] {
    return std::ranges::count_if(router.held() | std::views::values, [&](const Attributes& route) {
      return route.path.at(1) == Asn{customer + 1};
    });
  };
  router.read_all(customer, table_of(customer, 4000, 4).bytes());
  ASSERT_FALSE(router.stage.router.rib().import_jobs().empty());
  std::ptrdiff_t before = in_use();
  ASSERT_LT(before, table_size / 2);
  const Slot slot = router.its(customer).slot();
  end(router, customer);
  for (int turn = 0; turn < 100; ++turn) {
    router.take_turn(100ms);
    const std::ptrdiff_t after = in_use();
    ASSERT_LE(after, std::exchange(before, after));
  }
  EXPECT_EQ(before, 0);
  EXPECT_EQ(router.stage.router.rib().table().sources[slot].received, 0);
}

TEST(Intake, NoRouteAppearsAfterItsWithdrawal) {
  expect_no_route_to_appear_after([](WideRouter& router, std::uint32_t neighbor) {
    Buffer all;
    encode_withdrawals({Family::ipv4, BusyRouter::nlri_of(0, table_size).bytes()}, all);
    router.read_all(neighbor, all.bytes());
  });
}

TEST(Intake, NoRouteAppearsAfterItsSessionIsLost) {
  expect_no_route_to_appear_after(&WideRouter::lose);
}

TEST(Intake, AFlowSpecRuleAmidATableIsKeptAndBecomesValidWithItsRoute) {
  const std::uint32_t customer = providers;
  Config config = usual_config();
  config.neighbors[customer].session.flowspec = true;
  WideRouter router{config};
  router.begin_table(customer, table_size / 2);

  const std::vector<std::uint8_t> rule{0,    0,  0,  27,                               // lengths
                                       0x40, 1,  1,  0,                                // ORIGIN
                                       0x40, 2,  6,  2,  1,  0,   0, 0, customer + 1,  // AS_PATH
                                       0x80, 14, 11, 0,  1,  133, 0, 0,  // MP_REACH_NLRI
                                       5,    1,  24, 10, 64, 0};         // towards 10.64.0.0/24
  Buffer updates = table_of(customer, 400);
  ScriptedRouter::append_message(MessageType::update, rule, updates);
  updates.append(table_of(customer).bytes());
  router.read_all(customer, updates.bytes());
  const flow::RuleTable::Entries& rules = router.stage.router.flows()->table().entries();
  ASSERT_TRUE(rules.empty()) << "it did not wait for a job";

  router.take_turn();
  ASSERT_EQ(rules.size(), 1);
  EXPECT_FALSE(rules.begin()->second.is_used);
  router.stage.run();
  EXPECT_TRUE(rules.begin()->second.is_used);
}

TEST(Intake, NothingWaitsWhileMemoryIsScarce) {
  WideRouter router;
  router.stage.router.rib().budget().settle(100 << 20, 0);
  router.read_all(early, table_of(early).bytes());
  EXPECT_EQ(router.its(early).received(), table_size);
}

}  // namespace
}  // namespace kestrel::sim::intake_test
