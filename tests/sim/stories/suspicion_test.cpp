#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::suspicion_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

struct Suspicion : Multihomed {
  [[nodiscard]] bool uses_the_backup() const { return net.path(north, prefix).size() == 2; }

  void expect_no_session_lost_and_the_route_back() {
    net.settle();
    EXPECT_EQ(net.total().sessions_lost, 0);
    EXPECT_EQ(net.total().last_resorts, 0);
    EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{300}));
  }
};

TEST_F(Suspicion, ACutThatHealsMovesTheTrafficAndBackWithoutTheNeighborSendingAnything) {
  const std::uint64_t announced = net.tally(shop).announced;
  net.cut_link(north, shop);
  net.advance(1s);
  EXPECT_THAT(net.path(reader, prefix), ElementsAre(Asn{100}, Asn{200}, Asn{300}));
  net.advance(2s);
  net.restore_link(north, shop);
  net.advance(3s);
  EXPECT_FALSE(uses_the_backup());
  expect_no_session_lost_and_the_route_back();
  EXPECT_EQ(net.tally(shop).announced, announced);
}

TEST_F(Suspicion, WithoutBfdTcpFindsACutInTwoSeconds) {
  net.filter_bfd(north, shop, true);
  net.settle();
  ASSERT_EQ(net.total().suspicions, 0);
  net.cut_link(north, shop);
  net.advance(2s);
  EXPECT_TRUE(uses_the_backup());
}

TEST_F(Suspicion, BothEndsNoticeAOneWayCut) {
  net.cut_one_way(north, shop);
  net.advance(1s);
  EXPECT_EQ(net.tally(north).suspicions, 1);
  EXPECT_EQ(net.tally(shop).suspicions, 1);
}

TEST_F(Suspicion, APausedNeighborKeepsItsRoutes) {
  net.pause(shop, 4s);
  expect_no_session_lost_and_the_route_back();
  EXPECT_EQ(net.total().suspicions, 0);
}

TEST_F(Suspicion, ACutJustAfterAPauseIsNoticedWithinTheTimeOfARestingBfd) {
  net.rest_bfd(north, shop);
  for (int trial = 0; trial < 20; ++trial) {
    net.pause(shop, 4s);
    net.advance(100ms);
    net.cut_link(north, shop);
    net.advance(3200ms);
    EXPECT_TRUE(uses_the_backup());
    net.restore_link(north, shop);
    net.settle();
    net.advance(50ms);  // the monitor looks once a second
  }
}

TEST_F(Suspicion, AFlappingLinkStaysOutOfUseUntilItIsSteady) {
  for (int flap = 0; flap < 20; ++flap) {
    net.cut_link(north, shop);
    net.advance(1500ms);
    net.restore_link(north, shop);
    net.advance(2500ms);
  }
  EXPECT_TRUE(uses_the_backup());
  EXPECT_LE(net.tally(north).suspicions, 4);
  expect_no_session_lost_and_the_route_back();
}

TEST_F(Suspicion, LongCutsAreNoFlapping) {
  for (int cut = 0; cut < 4; ++cut) {
    net.cut_link(north, reader);
    net.advance(1s);
    EXPECT_TRUE(net.path(reader, prefix).empty()) << cut;
    net.advance(4s);
    net.restore_link(north, reader);
    net.advance(8s);
  }
  expect_no_session_lost_and_the_route_back();
}

TEST_F(Suspicion, AnOnlyLinkThatFlapsStaysInUse) {
  for (int flap = 0; flap < 20; ++flap) {
    net.cut_link(north, reader);
    net.advance(2s);
    EXPECT_EQ(net.path(reader, prefix).empty(), flap < 2) << flap;
    net.restore_link(north, reader);
    net.advance(1200ms);
    EXPECT_FALSE(net.path(reader, prefix).empty()) << flap;
    net.advance(2s);
  }
}

// Each would rather go through the other, and only one can.
TEST_F(Suspicion, TwoProvidersThatBothDoubtTheirCustomerComeToRest) {
  for (const RouterIndex provider : {north, south}) net.filter_bfd(provider, shop, true);
  net.settle();
  for (const RouterIndex provider : {north, south}) net.cut_link(provider, shop);
  net.advance(5s);
  const std::uint64_t announced = net.total().announced;
  net.advance(2s);
  EXPECT_EQ(net.total().announced, announced);
  EXPECT_FALSE(net.path(reader, prefix).empty());
}

TEST_F(Suspicion, ARouteThatWasWithdrawnDuringTheCutDoesNotDisplaceItsBackup) {
  net.originate(south, prefix);
  net.settle();
  net.cut_link(north, shop);
  net.withdraw(shop, prefix);
  net.advance(3s);
  const std::uint64_t announced = net.tally(north).announced;
  net.restore_link(north, shop);
  net.settle();
  EXPECT_EQ(net.tally(north).announced, announced);
}

TEST_F(Suspicion, AnOnlyRouteThatWasWithdrawnDuringTheCutIsGoneOnceTcpHasResent) {
  net.cut_link(north, shop);
  net.withdraw(shop, prefix);
  net.advance(3s);
  net.restore_link(north, shop);
  net.advance(600ms);
  const std::uint64_t announced = net.total().announced;
  EXPECT_FALSE(net.route(reader, prefix));
  net.settle();
  EXPECT_EQ(net.total().announced, announced);
}

}  // namespace
}  // namespace kestrel::sim::suspicion_test
