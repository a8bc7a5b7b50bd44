#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim {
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
  void start(bool listener_takes_catalogs) {
    for (std::size_t neighbor = 0; neighbor < 5; ++neighbor) {
      const bool takes_catalogs = neighbor == 3 && listener_takes_catalogs;
      lines.push_back(script.establish(neighbor, takes_catalogs
                                                     ? script.open_with_catalogs(neighbor)
                                                     : script.usual_open(neighbor)));
    }
    for (std::uint32_t index = 0; index < count; ++index) {
      const Prefix prefix{Family::ipv4, std::uint64_t{0x010000 + index} << 40, 0, 24};
      for (const std::uint32_t number : {1, 2, 3}) {
        Attributes route;
        route.path = {Asn{number}, Asn{100'000 + index}};
        route.next_hop = Address::ipv4(number);
        script.announce(lines.at(number - 1), prefix, route);
      }
    }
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
      script.router.received(id, keepalive.bytes(), false, script.now);
    }
  }
  // The router gets one turn in two seconds, and so misses deadlines.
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

  ScriptedRouter script{config()};
  std::vector<ConnectionId> lines;
};

TEST_F(ASlowRepair, EndsInWithdrawalsThatTheReplacementsFollow) {
  start(false);
  lose(0);
  starve_for(200s);
  EXPECT_GT(last_resorts(), 0);
  EXPECT_EQ(listener().advertised(), count);
  EXPECT_TRUE(script.router.output().is_settled());
}

TEST_F(ASlowRepair, NeedsNoWithdrawalWithRouteGroups) {
  start(true);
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
  EXPECT_GT(last_resorts(), 0);
}

TEST_F(ASlowRepair, KeepsItsDeadlinesThroughALongPause) {
  start(false);
  lose(0);
  starve_for(8s);
  pass(25s);
  starve_for(6s);
  ASSERT_FALSE(script.line(lines[1]).is_closed);
  EXPECT_GT(last_resorts(), 0);
}

}  // namespace
}  // namespace kestrel::sim
