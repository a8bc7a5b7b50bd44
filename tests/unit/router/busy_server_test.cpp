// What a route server does in one turn is bounded, however many clients have rules of their own.

#include <gtest/gtest.h>

#include <ranges>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim::busy_server_test {
namespace {

using namespace std::chrono_literals;

// Refuses the routes of some neighbors, and counts how often it is asked.
class CountedFilter final : public Filter {
 public:
  CountedFilter(std::uint64_t number, Asn refuses_up_to, std::size_t& calls)
      : number_{number}, refuses_up_to_{refuses_up_to}, calls_{&calls} {}

  [[nodiscard]] bool depends_on_prefix() const override { return true; }
  [[nodiscard]] bool uses_rpki() const override { return false; }
  [[nodiscard]] bool touches_communities() const override { return false; }
  [[nodiscard]] bool depends_on_label() const override { return false; }
  [[nodiscard]] std::optional<std::uint64_t> classify(LabelParts /*label*/) const override {
    return 0;
  }
  [[nodiscard]] PrefixClass classify(const Prefix& /*prefix*/, const Attributes& /*route*/,
                                     const RoaTable* /*roas*/) const override {
    ++*calls_;
    return {};
  }
  void prefetch(std::span<const Prefix> /*prefixes*/, const RoaTable* /*roas*/) const override {}
  Verdict apply(Attributes& route, PrefixClass /*prefix_class*/) const override {
    ++*calls_;
    return {route.path.front() > refuses_up_to_};
  }
  [[nodiscard]] std::uint64_t fingerprint() const override { return number_; }
  [[nodiscard]] std::optional<AffectedRoutes> differences_from(
      const Filter& /*before*/) const override {
    return std::nullopt;
  }

 private:
  std::uint64_t number_;
  Asn refuses_up_to_;
  std::size_t* calls_;
};

// Each client has rules of its own, which refuse nothing.
struct BusyServer : testing::Test, BusyRouter {
  static constexpr std::uint32_t clients = 70;
  static constexpr std::uint32_t table_size = 32'000;
  static constexpr std::uint32_t set_size = 500;
  // A turn that knows no bound asks over two million times.
  static constexpr std::size_t most_calls_in_a_turn = 1'000'000;

  static Config config(std::uint32_t count, Seconds hold_time) {
    Config config = customers(count);
    config.server = std::make_shared<const ServerPolicy>();
    for (NeighborConfig& client : config.neighbors) {
      client.session.relationship = Relationship::route_server_client;
      client.session.hold_time = hold_time;
      client.export_filter =
          std::make_shared<CountedFilter>(std::to_underlying(client.session.asn), Asn{0}, calls);
    }
    return config;
  }

  explicit BusyServer(std::uint32_t count = clients, Seconds hold_time = 0s)
      : BusyRouter{config(count, hold_time)} {}

  void load(std::size_t members, std::uint32_t in_a_set = set_size) {
    for (std::size_t member = 0; member < members; ++member)
      announce(member, 0, table_size, in_a_set);
    finish();
    take_news();
    calls = 0;
  }
  void let_the_last_refuse_up_to(Asn asn) {
    auto next = std::make_shared<Config>(stage.router.config());
    next->neighbors.back().export_filter =
        std::make_shared<CountedFilter>(500 + std::to_underlying(asn), asn, calls);
    stage.router.reconfigure(next, stage.now);
  }
  void take_short_turns() {
    do {
      const std::size_t before = calls;
      take_turn(1ms);
      EXPECT_LT(calls - before, most_calls_in_a_turn);
    } while (!is_done());
  }
  News finish_in_short_turns() {
    take_short_turns();
    return take_news();
  }

  // For each client but the source, the prefixes that it is sent with GRACEFUL_SHUTDOWN.
  std::vector<std::size_t> drained_at_a_stop(bool needs_short_turns = true) {
    for (const ConnectionId line : lines) stage.line(line).sent.clear();
    stage.router.announce_departure(stage.now);
    needs_short_turns ? take_short_turns() : finish();
    std::vector<std::size_t> counts;
    for (std::size_t client = 1; client < lines.size(); ++client)
      counts.push_back(take_news(lines[client]).drained);
    return counts;
  }

  static inline std::size_t calls = 0;
};

TEST_F(BusyServer, WithdrawsALostMembersRoutesWithoutAskingAnyRule) {
  load(1);
  lose(0);
  EXPECT_EQ(finish_in_short_turns().withdrawn, table_size);
  EXPECT_EQ(calls, 0);
}

TEST_F(BusyServer, AsksNoRuleAboutALostRouteThatNobodyHolds) {
  load(3);
  lose(2);
  EXPECT_TRUE(finish_in_short_turns().announced.empty());
  EXPECT_EQ(calls, 0);
}

TEST_F(BusyServer, ReplacesALostMembersRoutesInShortTurns) {
  load(2);
  lose(0);
  const News news = finish_in_short_turns();
  EXPECT_EQ(news.announced.size(), table_size);
  EXPECT_EQ(news.withdrawn, 0);
}

TEST_F(BusyServer, FollowsAMembersLinkInShortTurns) {
  using enum SourceState;
  load(2);
  for (const SourceState state : {doubted, usable, suspect, usable}) {
    stage.router.rib().set_state(stage.router.neighbors()[0]->slot(), state);
    EXPECT_EQ(finish_in_short_turns().announced.size(), table_size);
  }
}

TEST_F(BusyServer, AnswersEveryClientsRefreshInShortTurns) {
  load(1);
  Buffer request;
  encode_route_refresh(Family::ipv4, request);
  for (const ConnectionId line : lines) stage.router.received(line, request.bytes(), stage.now);
  EXPECT_EQ(finish_in_short_turns().announced.size(), table_size);
}

TEST_F(BusyServer, AppliesANewRuleToManyOffersInShortTurns) {
  load(40);
  let_the_last_refuse_up_to(Asn{40});
  EXPECT_EQ(finish_in_short_turns().withdrawn, table_size);
}

TEST_F(BusyServer, KnowsThatAClientHoldsItsSecondChoice) {
  load(3);
  let_the_last_refuse_up_to(Asn{1});
  EXPECT_EQ(finish_in_short_turns().announced.size(), table_size);
  lose(1);
  EXPECT_EQ(finish_in_short_turns().announced.size(), table_size);
  lose(0);
  EXPECT_TRUE(finish_in_short_turns().announced.empty());
}

TEST_F(BusyServer, AsksNoRuleWhileItReadsABetterTable) {
  announce(1, 0, table_size, set_size);
  finish();
  take_news();
  calls = 0;
  announce(0, 0, table_size, set_size);
  read_all(0);
  EXPECT_EQ(calls, 0);
  EXPECT_EQ(finish_in_short_turns().announced.size(), table_size);
}

TEST_F(BusyServer, RepeatsNothingToAClientThatRefusesTheNewcomer) {
  let_the_last_refuse_up_to(Asn{1});
  announce(1, 0, table_size, set_size);
  finish();
  take_news();
  announce(0, 0, table_size, set_size);
  EXPECT_TRUE(finish_in_short_turns().announced.empty());
}

TEST_F(BusyServer, TellsEveryClientOfAStop) {
  load(1);
  EXPECT_EQ(drained_at_a_stop(), std::vector<std::size_t>(clients - 1, table_size));
}

// A round cannot serve all its banks, and the forms of a table do not all fit in memory.
struct LargeServer : BusyServer {
  LargeServer() : BusyServer{330} {}
};

TEST_F(LargeServer, SendsLoneChangesToEveryBankInEachTurnOfALoad) {
  announce(0, 0, 2000, 1);
  for (std::uint32_t turn = 0; turn < 10; ++turn) {
    announce(1, table_size + turn, 1, 1);
    take_turn(1ms);
    ASSERT_FALSE(is_done());
    EXPECT_EQ(std::ranges::count(take_news().announced | std::views::values,
                                 Asn{100'000 + table_size + turn}),
              1);
  }
}

TEST_F(LargeServer, TellsEveryClientOfAStop) {
  load(1);
  EXPECT_EQ(drained_at_a_stop(false), std::vector<std::size_t>(lines.size() - 1, table_size));
}

TEST_F(LargeServer, TellsThemInShortTurns) {
  load(1);
  EXPECT_EQ(drained_at_a_stop(), std::vector<std::size_t>(lines.size() - 1, table_size));
}

struct ServerWithDeadlines : BusyServer {
  ServerWithDeadlines() : BusyServer{clients, 9s} {}
};

TEST_F(ServerWithDeadlines, WithdrawsInTimeThoughEveryClientRefusesABetterRoute) {
  auto next = std::make_shared<Config>(stage.router.config());
  for (NeighborConfig& client : next->neighbors) {
    client.export_filter = std::make_shared<CountedFilter>(
        1000 + std::to_underlying(client.session.asn), Asn{1}, calls);
  }
  stage.router.reconfigure(next, stage.now);
  load(2);
  lose(1);
  for (const Instant deadline = stage.now + 14s; stage.now < deadline;) {
    take_turn(1ms);
    stage.now += std::exchange(calls, 0) * 10us;
  }
  EXPECT_EQ(take_news().withdrawn, table_size);
}

struct SmallServer : BusyServer {
  SmallServer() : BusyServer{3, 9s} {}
};

TEST_F(SmallServer, GivesASlowClientALostRoutesBackupAheadOfMereChanges) {
  constexpr std::uint32_t lost = 100;
  announce(0, table_size, lost, 1);
  announce(1, 0, table_size, set_size);
  finish();
  take_news();
  stage.line(lines.back()).room = 0;
  announce(1, 0, table_size + lost, 1);
  for (int turn = 0; turn < 100; ++turn) take_turn(1ms);
  lose(0);
  take_turn(1ms);
  stage.line(lines.back()).room = 2 * bytes_in_a_round;
  stage.router.writable(lines.back(), stage.now);
  take_turn(1ms);
  EXPECT_EQ(std::ranges::count_if(take_news().announced | std::views::values,
                                  [](Asn asn) { return asn >= Asn{100'000 + table_size}; }),
            lost);
}

TEST_F(SmallServer, CountsADeadlineFromTheRouteThatAClientHeldUnderItsOldRules) {
  let_the_last_refuse_up_to(Asn{1});
  load(2, 1);
  stage.line(lines.back()).room = 0;
  let_the_last_refuse_up_to(Asn{0});
  for (int turn = 0; turn < 200; ++turn) take_turn(1ms);
  lose(1);
  for (int turn = 0; turn < 200; ++turn) take_turn(1ms);
  stage.line(lines.back()).room = std::numeric_limits<std::size_t>::max();
  stage.router.writable(lines.back(), stage.now);
  for (int turn = 0; turn < 3; ++turn) take_turn(6s);
  EXPECT_GT(stage.router.output().last_resort_withdrawals(), 0);
}

}  // namespace
}  // namespace kestrel::sim::busy_server_test
