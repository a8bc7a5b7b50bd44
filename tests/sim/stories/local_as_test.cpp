#include "sim/stories/configured_routers.hpp"

namespace kestrel::sim::local_as_test {
namespace {

using testing::ElementsAre;

constexpr auto ours = "192.0.2.0/24";
constexpr auto theirs = "198.51.100.0/24";

// AS 100 has bought AS 999, whose provider still knows it by that number.
struct Merger : testing::Test {
  Merger() {
    net.sell_transit(old_provider, border, "\nasn = 999", "local_as = 999");
    net.sell_transit(old_provider, new_provider);
    net.sell_transit(new_provider, internal);
    net.connect(border, "", internal, "");
    net.start();
  }
  Rejection verdict_at_internal_neighbor() {
    const Slot slot = net[internal].neighbors().front()->slot();
    const auto choice = net[internal].selection().find(Prefix::parse(ours).value());
    return choice.value().offered_by(slot).value().assessment().rejection;
  }

  ConfiguredRouters net;
  unsigned border = net.add(100, fmt::format("originate = '{}'", ours));
  unsigned old_provider = net.add(200, fmt::format("originate = '{}'", theirs));
  unsigned new_provider = net.add(300);
  unsigned internal = net.add(100);
};

TEST_F(Merger, OnlyThatNeighborSeesTheOldNumberAndNoRouteOfOursHasIt) {
  EXPECT_THAT(net.route(old_provider, ours).value().path, ElementsAre(Asn{999}));
  EXPECT_THAT(net.route(new_provider, ours).value().path, ElementsAre(Asn{100}));
  EXPECT_THAT(net.route(internal, theirs).value().path, ElementsAre(Asn{200}));
}

TEST_F(Merger, AnInternalNeighborThatIsToldOfTheOldNumberRejectsOurRouteWhenItComesBack) {
  net[border].neighbors().back()->disable({ErrorCode::administrative_shutdown}, net.now());
  net.advance(Seconds{2});
  ASSERT_EQ(verdict_at_internal_neighbor(), Rejection::none);

  net.reload(internal, "other_asns = [999]");

  EXPECT_EQ(verdict_at_internal_neighbor(), Rejection::own_as);
  EXPECT_FALSE(net.route(internal, ours));
}

}  // namespace
}  // namespace kestrel::sim::local_as_test
