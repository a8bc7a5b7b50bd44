// A neighbor's own report of a loss shortens the waits: see docs/links.md.

#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::witness_test {
namespace {

using namespace std::chrono_literals;
using multihomed::prefix;
using testing::ElementsAre;

// The upstream prefers the shop's main provider, which therefore never sees the backup.
struct Witnessed : testing::TestWithParam<std::uint64_t> {
  Witnessed() {
    for (const auto& [provider, customer] : links) net.sell_transit(provider, customer);
    net.edit(shop, second).exports = {{.prepend = 2}};
    net.edit(shop, second).imports = {{.preference = 90}};
    net.originate(shop, prefix);
    net.originate(upstream, upstreams_prefix);
  }
  void start(bool is_quick = true) {
    net.advance(1ms);
    for (const auto& [provider, customer] : links) {
      if (is_quick) net.quicken_bfd(provider, customer);
    }
    net.settle();
  }
  [[nodiscard]] bool has_moved() const {
    return net.path(upstream, prefix).size() == 4 &&
           net.path(shop, upstreams_prefix) == std::vector{Asn{20}, Asn{1}};
  }

  static constexpr auto upstreams_prefix = "198.51.100.0/24";
  SimulatedExchange net{Seed{GetParam()}, {.cable = {.delay = 10ms}}};
  RouterIndex upstream = net.add_router(Asn{1});
  RouterIndex first = net.add_router(Asn{10});
  RouterIndex second = net.add_router(Asn{20});
  RouterIndex shop = net.add_router(Asn{30});
  std::vector<std::pair<RouterIndex, RouterIndex>> links{
      {upstream, first}, {upstream, second}, {first, shop}, {second, shop}};
};

TEST_P(Witnessed, ACutMovesBothDirectionsInAFifthOfASecond) {
  start();
  net.cut_link(first, shop);
  net.advance(200ms);
  EXPECT_TRUE(has_moved());
}

TEST_P(Witnessed, SoDoesACutOfEitherDirectionForAsLongAsItLasts) {
  start();
  for (const auto& [from, to] : {std::pair{first, shop}, std::pair{shop, first}}) {
    net.cut_one_way(from, to);
    for (int look = 0; look < 20; ++look) {
      net.advance(200ms);
      ASSERT_TRUE(has_moved()) << from << ' ' << look;
    }
    net.restore_link(first, shop);
    net.settle();
  }
}

TEST_P(Witnessed, WithoutQuickBfdTheWithdrawalComesWithTheSuspicion) {
  start(false);
  net.cut_one_way(first, shop);
  net.advance(700ms);
  EXPECT_TRUE(has_moved());
}

TEST_P(Witnessed, AProvidersRoutesStayAsALastResort) {
  net.originate(first, "203.0.113.0/24");
  net.edit(shop, second).imports = {
      {.within = Prefix::parse("203.0.113.0/24").value(), .reject = true}};
  start();
  net.cut_link(first, shop);
  net.advance(850ms);
  EXPECT_EQ(net.tally(shop).suspicions, 1);
  EXPECT_THAT(net.path(shop, "203.0.113.0/24"), ElementsAre(Asn{10}));
}

TEST_P(Witnessed, ASingleHomedCustomerKeepsItsRoutesAsLongAsEver) {
  net.set_configured(shop, second, false);
  start();
  net.cut_one_way(first, shop);  // so that its report arrives
  net.advance(850ms);
  EXPECT_THAT(net.path(upstream, prefix), ElementsAre(Asn{10}, Asn{30}));
}

TEST_P(Witnessed, SoDoesAPrefixThatTheOtherProviderIsNotSent) {
  net.originate(shop, "203.0.113.0/24");
  net.edit(shop, second).exports = {
      {.within = Prefix::parse("203.0.113.0/24").value(), .reject = true}};
  start();
  net.cut_link(first, shop);
  net.advance(850ms);
  EXPECT_THAT(net.path(upstream, "203.0.113.0/24"), ElementsAre(Asn{10}, Asn{30}));
}

TEST_P(Witnessed, AnAggregateAtTheOtherProviderWillDo) {
  net.originate(shop, "203.0.112.0/23");
  net.originate(shop, "203.0.113.0/24");
  net.edit(shop, second).exports = {
      {.within = Prefix::parse("203.0.113.0/24").value(), .reject = true}};
  start();
  net.cut_link(first, shop);
  net.advance(200ms);
  EXPECT_FALSE(net.route(upstream, "203.0.113.0/24"));
}

TEST_P(Witnessed, AShortBlipSendsNoLargeTableOnAgain) {
  const RouterIndex kiosk = net.add_router(Asn{40});
  net.sell_transit(shop, kiosk);
  for (int i = 0; i < 17'000; ++i)
    net.originate(upstream, fmt::format("20.{}.{}.0/24", i / 256, i % 256));
  start();
  net.cut_link(first, shop);
  net.advance(250ms);
  net.restore_link(first, shop);
  net.settle();
  EXPECT_EQ(net.tally(shop).suspicions, 0);
}

TEST_P(Witnessed, AHostThatStallsForAFifthOfASecondIsNotEvenSuspected) {
  start();
  for (const RouterIndex host : {shop, first}) {
    net.pause(host, 200ms);
    for (const auto& [one, other] : links) {
      if (one == host || other == host) net.cut_link(one, other);
    }
    net.advance(200ms);
    for (const auto& [one, other] : links) {
      if (one == host || other == host) net.restore_link(one, other);
    }
    net.settle();
  }
  EXPECT_EQ(net.total().suspicions, 0);
}

TEST_P(Witnessed, AReportDoesNothingToALinkThatAnswers) {
  const RouterIndex twin = net.add_router(Asn{30});
  net.join(shop, twin);
  net.sell_transit(first, twin);
  links.emplace_back(first, twin);
  start();
  net.filter_bfd(first, shop, true);
  net.cut_link(first, twin);
  net.advance(2s);
  EXPECT_EQ(net.tally(shop).suspicions, 0);
  EXPECT_EQ(net.tally(first).suspicions, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Witnessed, testing::Range<std::uint64_t>(1, 6));

}  // namespace
}  // namespace kestrel::sim::witness_test
