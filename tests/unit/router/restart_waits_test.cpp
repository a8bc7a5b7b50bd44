#include <gmock/gmock.h>

#include "sim/scripted_router.hpp"
#include "unit/router/catalog_stage.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::restart_waits_test {
namespace {

using namespace std::chrono_literals;

// Two customers, of which the first restarts gracefully. Their sessions need no keepalives.
class RestartWaits : public testing::Test {
 protected:
  RestartWaits() {
    for (NeighborConfig& entry : config.neighbors) entry.session.hold_time = 0s;
    config.neighbors[0].session.graceful_restart = GracefulRestart::on;
  }

  void use_a_range() {
    config.neighbors[0].range = Prefix{Address::ipv4(0), 24};
    config.neighbors[0].most_in_range = 1;
    config.neighbors.pop_back();
  }
  void start() { rig = std::make_unique<ScriptedRouter>(config); }
  void establish() {
    Open open = rig->usual_open(0);
    open.restart = {.covers_notifications = true,
                    .time = 30,
                    .families = {true, true},
                    .forwarding = {true, true}};
    line = rig->establish(0, open);
  }
  void start_with_a_route() {
    start();
    establish();
    rig->announce(line, Prefix{Address::ipv4(0x0b000000), 8}, route_from(1));
    rig->advance(1h);
  }
  [[nodiscard]] const Neighbor& first() const { return *rig->router.neighbors().at(0); }
  // Whom we call in that time. Nobody answers.
  std::set<Address> called_within(Duration span) {
    std::set<Address> called;
    std::size_t next = rig->line_count();
    rig->advance(span);
    for (; next < rig->line_count(); ++next) called.insert(rig->line(ConnectionId{next}).remote);
    return called;
  }
  void expect_calls_for_our_restart_time() {
    rig->advance(own_restart_time - 6s);
    EXPECT_THAT(called_within(6s), testing::ElementsAre(Address::ipv4(1)));
    EXPECT_THAT(called_within(1h), testing::IsEmpty());
  }

  Config config = customers(2);
  std::unique_ptr<ScriptedRouter> rig;
  ConnectionId line{};
};

TEST_F(RestartWaits, AStartCallsOnlyThosePassiveNeighborsThatMayHoldOurRoutes) {
  start();
  expect_calls_for_our_restart_time();
  EXPECT_EQ(first().session().state(rig->now), SessionState::active);
}

TEST_F(RestartWaits, AnApplicationOnTheLoopbackIsNeverCalled) {
  config.neighbors[0].session.address = Address::ipv4(0x7f000001);
  start();
  EXPECT_THAT(called_within(1h), testing::IsEmpty());
}

TEST_F(RestartWaits, APassiveNeighborIsCalledAfterALostConnection) {
  start_with_a_route();
  rig->hang_up(line);
  expect_calls_for_our_restart_time();
}

TEST_F(RestartWaits, SoIsOneFromARange) {
  use_a_range();
  start_with_a_route();
  rig->hang_up(line);
  expect_calls_for_our_restart_time();
  EXPECT_TRUE(rig->router.neighbors().empty());
}

TEST_F(RestartWaits, OneThatSendsAHardResetIsNot) {
  start_with_a_route();
  Buffer message;
  encode(Notification{ErrorCode::administrative_shutdown}.as_hard_reset(), message);
  rig->send(line, message.bytes());
  EXPECT_THAT(called_within(1h), testing::IsEmpty());
}

TEST_F(RestartWaits, TheNextRunCallsARangesLastCallers) {
  use_a_range();
  start_with_a_route();
  std::vector<Address> listed = rig->router.roster().callers_that_hold_our_routes(rig->now);
  listed.push_back(Address::ipv4(0x100));  // which is in no range
  listed.push_back(Address::ipv4(9));      // for which the range has no room
  start();
  rig->router.roster().call_back(listed, rig->now);
  rig->run();
  expect_calls_for_our_restart_time();
}

TEST_F(RestartWaits, APassiveNeighborsFirewallDoesNotEndOurHelp) {
  start_with_a_route();
  rig->hang_up(line);
  EXPECT_THAT(called_within(29s), testing::SizeIs(1));
  EXPECT_EQ(first().stale(), 1);
}

TEST_F(RestartWaits, AnEndOfRibMayTakeLongerThanTheRestartTime) {
  start_with_a_route();
  rig->hang_up(line);
  rig->advance(29s);
  establish();
  rig->advance(419s);
  EXPECT_EQ(first().stale(), 1);
  rig->advance(2s);
  EXPECT_EQ(first().received(), 0);
}

TEST_F(RestartWaits, ALateEndOfRibIsAwaitedAfterASecondLossButNotForEver) {
  start_with_a_route();
  for (int loss = 0; loss < 2; ++loss) {
    rig->hang_up(line);
    rig->advance(10s);
    establish();
  }
  rig->advance(400s);
  EXPECT_EQ(first().stale(), 1);
  rig->hang_up(line);
  rig->advance(1s);
  EXPECT_EQ(first().received(), 0);
}

TEST_F(RestartWaits, AFullRangeKeepsThePlaceOfANeighborThatIsRestarting) {
  use_a_range();
  start_with_a_route();
  rig->hang_up(line);
  const Link newcomer{.local = {Address::ipv4(100), bgp_port}, .remote = {Address::ipv4(9), 1}};
  EXPECT_FALSE(rig->router.roster().admit(newcomer, rig->now));
  EXPECT_EQ(first().stale(), 1);
  rig->advance(31s);
  EXPECT_TRUE(rig->router.roster().admit(newcomer, rig->now));
}

TEST_F(RestartWaits, SoDoesAnUnnumberedLink) {
  config.neighbors[0].is_unnumbered = true;
  config.neighbors[0].session.address = Address::parse("fe80::1").value();
  start_with_a_route();
  rig->hang_up(line);
  const Address newcomer = Address::parse("fe80::2").value();
  EXPECT_FALSE(rig->router.sighted("", newcomer, rig->now));
  EXPECT_EQ(first().stale(), 1);
  rig->advance(31s);
  EXPECT_TRUE(rig->router.sighted("", newcomer, rig->now));
}

TEST_F(RestartWaits, AReloadIntoARangeKeepsANeighborThatIsRestarting) {
  start_with_a_route();
  rig->hang_up(line);
  use_a_range();
  rig->router.reconfigure(std::make_shared<const Config>(config), rig->now);
  EXPECT_EQ(first().stale(), 1);
}

}  // namespace
}  // namespace kestrel::sim::restart_waits_test
