#include <fstream>

#include "sim/stories/configured_routers.hpp"

namespace kestrel::sim::blackhole_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr auto target = "11.0.0.7/32";

// A victim buys transit at one border. The other has two providers, of which one takes blackholes.
struct Attack : testing::Test {
  Attack() {
    const std::string list = fmt::format("{}allowed-{}.txt", testing::TempDir(), getpid());
    std::ofstream{list} << "11.0.0.0/24\n";
    const auto may_ask = fmt::format("blackhole = true\nallow_prefixes_file = '{}'", list);
    net.sell_transit(edge, victim, may_ask, "blackhole = true");
    net.connect(edge, "", reflector, "reflector_client = true");
    net.connect(exit, "", reflector, "reflector_client = true");
    const auto* asks_unbidden = "export = [{add_communities = 'blackhole'}]";
    net.sell_transit(taker, exit, asks_unbidden, "blackhole = true");
    net.sell_transit(other_provider, exit);
    net.sell_transit(exit, other_customer, "", asks_unbidden);
    net.start();
    std::filesystem::remove(list);
  }

  void announce(unsigned router, std::string_view prefix, Attributes attributes) {
    attributes.add(Community::blackhole);
    net[router].live_routes().announce(Prefix::parse(prefix).value(), attributes, never);
    net.advance(Seconds{2});
  }
  std::vector<unsigned> those_who(std::string_view prefix, const auto& holds) {
    std::vector<unsigned> found;
    for (unsigned router = edge; router <= other_customer; ++router) {
      const auto choice = net[router].selection().find(Prefix::parse(prefix).value());
      if (choice && choice->installed() && holds(*choice->installed())) found.push_back(router);
    }
    return found;
  }
  auto holders(std::string_view prefix = target) {
    return those_who(prefix, [](kestrel::Route) { return true; });
  }
  auto discarders(std::string_view prefix = target) {
    return those_who(prefix,
                     [](kestrel::Route route) -> bool { return route.assessment().discards; });
  }

  ConfiguredRouters net;
  unsigned victim = net.add(700);
  unsigned edge = net.add(100, "internet_baseline = true");
  unsigned reflector = net.add(100);
  unsigned exit = net.add(100, "internet_baseline = true");
  unsigned taker = net.add(200);
  unsigned other_provider = net.add(300);
  unsigned other_customer = net.add(400);
};

TEST_F(Attack, AllOurRoutersDiscardAndOnlyTheProviderThatTakesItHears) {
  announce(victim, target, {});

  EXPECT_THAT(discarders(), ElementsAre(edge, reflector, exit));
  EXPECT_THAT(holders(), ElementsAre(edge, reflector, exit, taker));
  EXPECT_THAT(net.route(taker, target).value().communities, ElementsAre(Community::blackhole));
  EXPECT_THAT(net.route(taker, target).value().large_communities, IsEmpty());

  net[victim].live_routes().withdraw(Prefix::parse(target).value());
  net.advance(Seconds{2});
  EXPECT_THAT(holders(), IsEmpty());
}

TEST_F(Attack, ACustomerCannotBlackholeWhatIsNotItsOwn) {
  for (const char* prefix : {"11.0.1.7/32", "11.0.0.0/23"}) {
    announce(victim, prefix, {});
    EXPECT_THAT(holders(prefix), IsEmpty());
  }
}

TEST_F(Attack, NobodyElseCanAskEvenWithOurTags) {
  for (const unsigned stranger : {taker, other_customer}) {
    const std::string prefix = fmt::format("12.0.{}.0/24", stranger);
    net[stranger].live_routes().announce(
        Prefix::parse(prefix).value(), {.large_communities = {{100, 1, 1}, {100, 1, 666}}}, never);
    net.advance(Seconds{2});
    ASSERT_TRUE(net.route(edge, prefix).value().has(Community::blackhole));
    EXPECT_THAT(discarders(prefix), IsEmpty());
    EXPECT_EQ(holders(prefix).size(), 4);  // itself and our three
  }
}

TEST_F(Attack, OurOwnRequestGoesTheSameWayFromAnyOfOurRouters) {
  for (const unsigned router : {edge, reflector, exit}) {
    const std::string prefix = fmt::format("13.0.0.{}/32", router);
    announce(router, prefix, {});
    EXPECT_THAT(holders(prefix), ElementsAre(edge, reflector, exit, taker));
    EXPECT_EQ(discarders(prefix).size(), 2);
  }
}

TEST_F(Attack, ARouterWithoutTheKeyAsksNobody) {
  announce(other_provider, target, {});

  EXPECT_THAT(holders(), ElementsAre(other_provider));
}

TEST_F(Attack, ARequestWithNoExportStaysInside) {
  announce(edge, target, {.communities = {Community::no_export}});

  EXPECT_THAT(holders(), ElementsAre(edge, reflector, exit));
  EXPECT_THAT(discarders(), ElementsAre(reflector, exit));
}

}  // namespace
}  // namespace kestrel::sim::blackhole_test
