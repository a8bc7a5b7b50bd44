#include "sim/stories/multihomed.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

struct HeadStart : Multihomed {
  // The shop's last message is an UPDATE, so north's hold timer expires 9 s after this begins.
  void cut_off_the_shop(Duration lag_of_north) {
    net.originate(shop, "198.51.100.0/24");
    net.advance(50ms);
    net.node(north).temper.lag = lag_of_north;
    net.cut_link(north, shop);
  }
};

TEST_F(HeadStart, ALateRouterWithdrawsEarlyAndSendsTheBackupOnceTheSessionEnds) {
  cut_off_the_shop(400ms);
  net.advance(6500ms);
  EXPECT_TRUE(net.route(reader, prefix));
  net.advance(2s);
  EXPECT_FALSE(net.route(reader, prefix));
  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));
  net.advance(3s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
  net.settle();
}

TEST_F(HeadStart, APromptRouterWaitsForTheHoldTimer) {
  cut_off_the_shop(0ms);
  net.advance(8900ms);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.settle();
}

// Both ends must hear each other again in time, so both speak just before the cut.
TEST_F(HeadStart, TheRoutesComeBackIfTheLinkDoes) {
  net.originate(north, "203.0.113.0/24");
  cut_off_the_shop(400ms);
  net.advance(7700ms);
  ASSERT_FALSE(net.route(reader, prefix));
  net.restore_link(north, shop);
  net.advance(2s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  net.settle();
  EXPECT_EQ(net.tally(north).sessions_lost, 0);
}

TEST_F(HeadStart, TheNextSessionOnTheLinkIsBelieved) {
  cut_off_the_shop(400ms);
  net.advance(8500ms);
  ASSERT_FALSE(net.route(reader, prefix));
  net.settle();
  net.restore_link(north, shop);
  net.settle();
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
}

}  // namespace
}  // namespace kestrel::sim
