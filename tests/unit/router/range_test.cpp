#include <gtest/gtest.h>

#include "sim/scripted_router.hpp"
#include "unit/router/customers.hpp"

namespace kestrel::sim::range_test {
namespace {

using namespace std::chrono_literals;

class Range : public testing::Test {
 protected:
  static Config config() {
    Config config = customers(1);
    config.neighbors[0].session.hold_time = 0s;
    config.neighbors[0].range = Prefix{Address::ipv4(0), 24};
    return config;
  }

  ScriptedRouter rig{config()};
  ConnectionId line = rig.establish(0);
};

TEST_F(Range, ForgetsACallerOnlyAfterTwoMinutesAway) {
  rig.advance(1h);
  rig.hang_up(line);
  rig.advance(119s);
  ASSERT_EQ(rig.router.neighbors().size(), 1);
  line = rig.establish(0);
  EXPECT_EQ(rig.router.neighbors()[0]->history().established_count, 2);

  rig.hang_up(line);
  rig.advance(131s);
  EXPECT_TRUE(rig.router.neighbors().empty());
}

TEST_F(Range, KeepsRefusingADisabledCaller) {
  rig.router.neighbors()[0]->disable({ErrorCode::administrative_shutdown}, rig.now);
  rig.advance(1h);
  EXPECT_TRUE(rig.line(rig.call(0)).is_closed);
}

TEST_F(Range, KeepsRefusingACallerUntilItsRestartTime) {
  Config limited = config();
  limited.neighbors[0].max_prefixes_restart = 900s;
  rig.router.reconfigure(std::make_shared<const Config>(limited), rig.now);
  rig.router.neighbors()[0]->session().reset({ErrorCode::prefix_limit_reached}, rig.now);
  rig.advance(899s);
  EXPECT_TRUE(rig.line(rig.call(0)).is_closed);
  rig.advance(1s);
  EXPECT_FALSE(rig.line(rig.call(0)).is_closed);
}

TEST(RangeByReload, KeepsANeighborWhoseOpenHasBeenAccepted) {
  Config config = customers(1);
  ScriptedRouter rig{config};
  const ConnectionId line = rig.call(0);
  Buffer open;
  encode(rig.usual_open(0), open);
  rig.send(line, open.bytes());

  config.neighbors[0].range = Prefix{Address::ipv4(0), 24};
  config.neighbors[0].name = "0.0.0.0/24";
  rig.router.reconfigure(std::make_shared<const Config>(config), rig.now);
  rig.send(line, MessageType::keepalive, {});

  ASSERT_EQ(rig.router.neighbors().size(), 1);
  EXPECT_TRUE(rig.router.neighbors()[0]->is_established());
}

TEST(RangeOfClients, ACallerIsANextHopForItsAsUntilItIsForgotten) {
  Config config = customers(3);
  config.server = std::make_shared<const ServerPolicy>();
  for (NeighborConfig& client : config.neighbors) {
    client.session.relationship = Relationship::route_server_client;
    client.session.hold_time = 0s;
  }
  config.neighbors[2].session.asn = Asn{1};
  config.neighbors[2].range = Prefix{Address::ipv4(0), 24};
  ScriptedRouter rig{config};
  const auto accepted = [&](std::size_t at) { return rig.router.neighbors()[at]->accepted(); };
  for (const std::size_t at : {0, 1}) {
    rig.announce(rig.establish(at), Prefix{Address::ipv4(0x0a000000), 24},
                 {.path = {rig.settings(at).asn}, .next_hop = Address::ipv4(3)});
  }
  EXPECT_EQ(accepted(0), 0);

  const ConnectionId line = rig.establish(2);
  EXPECT_EQ(accepted(0), 1);
  rig.router.reconfigure(std::make_shared<const Config>(config), rig.now);
  rig.run();
  EXPECT_EQ(accepted(0), 1);
  EXPECT_EQ(accepted(1), 0) << "it is in another AS";

  rig.hang_up(line);
  rig.advance(131s);
  EXPECT_EQ(accepted(0), 0);
}

}  // namespace
}  // namespace kestrel::sim::range_test
