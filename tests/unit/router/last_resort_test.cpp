// Promise 2 on a router that gets one turn in two seconds.

#include <gtest/gtest.h>

#include "sim/played_neighbor.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::last_resort_test {
namespace {

using namespace std::chrono_literals;

// Three sources of the same prefixes, a listener, and a second one that may stop reading.
struct ASlowRepair : testing::Test {
  static constexpr std::uint32_t count = 30'000;

  static Config config() {
    Config config = customers(5);
    for (const std::size_t patient : {2, 3, 4}) config.neighbors[patient].session.hold_time = 90s;
    return config;
  }
  static Prefix prefix_at(std::uint32_t index) {
    return {Family::ipv4, std::uint64_t{0x010000 + index} << 40, 0, 24};
  }
  static Attributes route_at(std::uint32_t source, std::uint32_t index) {
    return {.path = {Asn{source}, Asn{100'000 + index}}, .next_hop = Address::ipv4(source)};
  }
  void start(bool listener_takes_catalogs) {
    for (std::size_t neighbor = 0; neighbor < 5; ++neighbor) {
      const bool takes_catalogs = neighbor == 3 && listener_takes_catalogs;
      lines.push_back(script.establish(neighbor, takes_catalogs
                                                     ? script.open_with_catalogs(neighbor)
                                                     : script.usual_open(neighbor)));
    }
    for (std::uint32_t index = 0; index < count; ++index) {
      for (const std::uint32_t number : {1, 2, 3}) {
        script.announce(lines.at(number - 1), prefix_at(index), route_at(number, index));
      }
    }
    ASSERT_EQ(listener().advertised(), count);
  }
  // The same routes, in catalogs of 60.
  void start_by_name() {
    constexpr std::uint32_t size = 60;
    catalogs::Library library;
    std::deque<sim::PlayedNeighbor> played;
    for (std::size_t neighbor = 0; neighbor < 5; ++neighbor) {
      lines.push_back(played.emplace_back(script, library, neighbor).line);
    }
    for (std::uint16_t number = 0; number < count / size; ++number) {
      std::vector<sim::Listing> listings(size);
      for (std::uint32_t at = 0; at < size; ++at) listings[at] = {prefix_at(number * size + at)};
      for (const std::uint32_t source : {1, 2, 3}) {
        ASSERT_TRUE(played[source - 1].supply(number, sim::catalog_of(listings)));
        for (std::uint32_t at = 0; at < size; ++at) {
          played[source - 1].say(sim::announcement(route_at(source, number * size + at), number,
                                                   {catalogs::Form::these, {at}}));
        }
      }
    }
    for (sim::PlayedNeighbor& neighbor : played) neighbor.listen();
    ASSERT_EQ(listener().advertised(), count);
  }
  void lose(std::size_t source) { script.router.closed(lines[source], "cut", script.now); }

  void pass(Duration time) {
    script.now += time;
    Buffer keepalive;
    encode_keepalive(keepalive);
    for (const ConnectionId id : lines) {
      if (script.line(id).is_closed) continue;
      script.line(id).last_arrival = script.now;
      script.router.received(id, keepalive.bytes(), script.now);
    }
  }
  void starve_for(Duration time) {
    for (const Instant end = script.now + time; script.now < end;) {
      pass(2s);
      script.router.run(script.now);
    }
  }
  void work_for(Duration time) {
    for (const Instant end = script.now + time; script.now < end;) {
      pass(100ms);
      script.run();
    }
  }
  [[nodiscard]] const Neighbor& listener() const { return *script.router.neighbors()[3]; }
  [[nodiscard]] std::uint64_t last_resorts() const {
    return script.router.output().last_resort_withdrawals();
  }
  // The listener's routes that pass that source, which counts from 0. Only after start().
  std::ptrdiff_t held_via(std::uint32_t source) {
    script.take_sent(lines[3], [this](const Message& message) {
      if (message.type == MessageType::update) told.read_update(message.body);
    });
    return std::ranges::count_if(told.routes(), [=](const auto& route) {
      return route.second.path.at(1) == Asn{source + 1};
    });
  }

  HeardRoutes told;
  ScriptedRouter script{config()};
  std::vector<ConnectionId> lines;
};

TEST_F(ASlowRepair, EndsByTheDeadline) {
  start(false);
  lose(0);
  starve_for(14s);
  EXPECT_EQ(held_via(1), count);
}

TEST_F(ASlowRepair, OfLooseRoutesEndsByTheDeadlineThoughTheListenerTakesCatalogs) {
  start(true);
  lose(0);
  starve_for(14s);
  EXPECT_EQ(held_via(1), count);
}

TEST_F(ASlowRepair, ReplacesAFewLostRoutesInTimeThoughManyOthersHaveChanged) {
  constexpr std::uint32_t few = 100;
  start(false);
  lose(2);
  lose(4);
  work_for(2s);
  Buffer input;
  for (std::uint32_t index = 0; index < count - few; ++index) {
    Attributes route = route_at(1, index);
    route.communities = {community(1, 1)};
    ScriptedRouter::append_message(MessageType::update, update_body(route, {prefix_at(index)}),
                                   input);
  }
  script.router.received(lines[0], input.bytes(), script.now);
  script.line(lines[3]).room = 0;
  script.run();
  Buffer nlri;
  for (std::uint32_t index = count - few; index < count; ++index) encode(prefix_at(index), nlri);
  input.clear();
  encode_withdrawals({Family::ipv4, nlri.bytes()}, input);
  script.send(lines[0], input.bytes());
  script.line(lines[3]).room = std::numeric_limits<std::size_t>::max();
  script.router.writable(lines[3], script.now);

  starve_for(14s);
  EXPECT_EQ(held_via(1), few);
  EXPECT_EQ(last_resorts(), 0);
  EXPECT_FALSE(script.router.selection().find(prefix_at(count - 1))->is_owed_to(listener().slot()));
  EXPECT_EQ(listener().advertised(), count);
}

TEST_F(ASlowRepair, PutsLostRoutesFirstThoughTheSocketFillsOnlyAfterTheirLoss) {
  constexpr std::uint32_t few = 100;
  start(false);
  lose(2);
  lose(4);
  work_for(2s);
  for (const std::uint32_t source : {1, 2}) {  // the backups are the newest routes, and sort last
    Buffer input;
    for (std::uint32_t index = 0; index < count; ++index) {
      if ((index < count - few) != (source == 1)) continue;
      Attributes route = route_at(source, index);
      route.communities = {community(1, 1)};
      ScriptedRouter::append_message(MessageType::update, update_body(route, {prefix_at(index)}),
                                     input);
    }
    script.line(lines[3]).room = 0;
    script.router.received(lines[source - 1], input.bytes(), script.now);
  }
  Buffer nlri;
  for (std::uint32_t index = count - few; index < count; ++index) encode(prefix_at(index), nlri);
  Buffer input;
  encode_withdrawals({Family::ipv4, nlri.bytes()}, input);
  script.send(lines[0], input.bytes());
  script.line(lines[3]).room = 2 * bytes_in_a_round;
  script.router.writable(lines[3], script.now);
  work_for(1s);
  EXPECT_EQ(held_via(1), few);
}

TEST_F(ASlowRepair, SendsAFewLostRoutesInTheNextRoundThoughABacklogEndedInASmallPiece) {
  constexpr std::uint32_t few = 400;
  constexpr std::uint32_t piece = 1500;
  start(false);
  lose(2);
  lose(4);
  work_for(2s);
  script.line(lines[3]).room = 0;
  std::uint32_t index = 0;
  for (const std::uint32_t end : {count - few - piece, count - few, count}) {
    Buffer nlri;
    for (; index < end; ++index) encode(prefix_at(index), nlri);
    Buffer input;
    encode_withdrawals({Family::ipv4, nlri.bytes()}, input);
    script.send(lines[0], input.bytes());
    work_for(2s);
  }
  script.line(lines[3]).room = 2 * bytes_in_a_round;  // one round is in its buffer already
  script.router.writable(lines[3], script.now);
  work_for(1s);
  EXPECT_GT(held_via(0), count / 2);
  for (index = count - few; index < count; ++index)
    ASSERT_EQ(told.routes().at(prefix_at(index)).path.at(1), Asn{2}) << index;
}

TEST_F(ASlowRepair, NeedsNoWithdrawalOfRoutesThatGoByName) {
  start_by_name();
  lose(2);
  lose(4);
  work_for(2s);
  lose(0);
  starve_for(200s);
  EXPECT_EQ(last_resorts(), 0);
  EXPECT_EQ(listener().advertised(), count);
  EXPECT_TRUE(script.router.output().is_settled());
}

TEST_F(ASlowRepair, GivesWhoeverGotTheBackupAWholeDeadlineWhenThatIsLostToo) {
  start(false);
  script.line(lines[4]).room = 0;
  lose(0);
  work_for(10s);
  lose(1);
  starve_for(10s);
  EXPECT_EQ(last_resorts(), 0);
  starve_for(4s);
  EXPECT_EQ(held_via(2), count);
}

TEST_F(ASlowRepair, KeepsItsDeadlinesThroughALongPause) {
  start(false);
  lose(0);
  starve_for(4s);
  ASSERT_GT(held_via(0), 0);
  pass(25s);
  starve_for(6s);
  ASSERT_FALSE(script.line(lines[1]).is_closed);
  EXPECT_EQ(held_via(1), count);
}

}  // namespace
}  // namespace kestrel::sim::last_resort_test
