// A link that answers again is used once its neighbor has caught up: see docs/links.md.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::return_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

struct ReturningLink : Multihomed {
  void cut_for(Duration length) {
    net.cut_link(north, shop);
    net.advance(length);
    net.restore_link(north, shop);
  }
  [[nodiscard]] bool is_in_use() const { return net.path(north, prefix).size() == 1; }
};

TEST_F(ReturningLink, IsUsedAfterOneExchange) {
  cut_for(3s);
  ASSERT_FALSE(is_in_use());
  net.advance(600ms);
  EXPECT_TRUE(is_in_use());
  EXPECT_EQ(net.total().sessions_lost, 0);
}

TEST_F(ReturningLink, BringsBackNoRouteThatWasWithdrawnMeanwhile) {
  net.cut_link(north, shop);
  net.advance(2s);
  net.withdraw(shop, prefix);
  net.advance(1s);
  net.restore_link(north, shop);
  for (int step = 0; step < 2000; ++step) {
    net.advance(1ms);
    ASSERT_FALSE(is_in_use()) << step;
  }
}

TEST_F(ReturningLink, IsWaitedForAsEverIfTheNeighborCannotReply) {
  net.cut_link(north, shop);
  net.advance(2s);
  net.pause(shop, 3s);
  net.restore_link(north, shop);
  net.advance(900ms);
  EXPECT_FALSE(is_in_use());
  net.advance(3s);
  EXPECT_TRUE(is_in_use());
}

TEST_F(ReturningLink, MustAlsoLastASecondAfterARelapse) {
  cut_for(2s);
  net.advance(10s);  // any sooner, and the link would be poor
  cut_for(2s);
  net.advance(900ms);
  EXPECT_FALSE(is_in_use());
  net.advance(1s);
  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));
}

// A queue that has just formed looks the same, since TCP measures nothing by bytes that it resent.
TEST_F(ReturningLink, IsNotPoorForFailingOnceMoreBeforeItIsInUse) {
  net.cut_link(north, shop);
  net.advance(700ms);
  net.pause(shop, 3s);
  net.restore_link(north, shop);
  net.advance(600ms);
  ASSERT_FALSE(is_in_use());
  cut_for(1s);
  net.advance(6s);
  EXPECT_THAT(net.path(north, prefix), ElementsAre(Asn{300}));
}

}  // namespace
}  // namespace kestrel::sim::return_test
