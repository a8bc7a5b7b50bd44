#include "sim/stories/multihomed.hpp"

namespace kestrel::sim::hidden_backup_test {
namespace {

using namespace multihomed;
using namespace std::chrono_literals;
using testing::ElementsAre;

// Two borders have a way to the shop. The second prefers the first's, and so offers it none.
// The parameter says whether the shop's routes come in catalogs.
struct HiddenBackup : testing::TestWithParam<bool> {
  HiddenBackup() {
    net.join(first, second);
    net.sell_transit(first, shop);
    net.sell_transit(transit, shop);
    net.sell_transit(transit, second);
    net.edit(first, shop).route_groups = GetParam();
    net.originate(shop, prefix);
    net.advance(1ms);
    net.filter_bfd(first, shop, true);
    net.settle();
  }
  [[nodiscard]] std::uint32_t preference_at_second() const {
    return net.route(second, prefix).value().preference;
  }

  SimulatedExchange net{Seed{7}, {.hold_time = Seconds{9}}};
  RouterIndex first = net.add_router(Asn{100});
  RouterIndex second = net.add_router(Asn{100});
  RouterIndex transit = net.add_router(Asn{200});
  RouterIndex shop = net.add_router(Asn{300});
};

TEST_P(HiddenBackup, IsUsedWhileTheLinkIsDoubted) {
  net.cut_link(first, shop);
  net.advance(2500ms);
  EXPECT_THAT(net.path(first, prefix), ElementsAre(Asn{200}, Asn{300}));
  EXPECT_THAT(net.path(second, prefix), ElementsAre(Asn{200}, Asn{300}));

  net.restore_link(first, shop);
  net.settle();
  EXPECT_THAT(net.path(second, prefix), ElementsAre(Asn{300}));
  EXPECT_EQ(net.total().sessions_lost, 0);
}

TEST_P(HiddenBackup, WithoutOneTheRouteStaysAndRegainsItsPreference) {
  net.set_configured(transit, shop, false);
  net.settle();
  const std::uint32_t usual = preference_at_second();
  const Tally before = net.tally(first);

  net.cut_link(first, shop);
  net.advance(2500ms);
  EXPECT_EQ(preference_at_second(), 0);

  net.restore_link(first, shop);
  net.settle();
  EXPECT_EQ(preference_at_second(), usual);
  EXPECT_EQ(net.tally(first).announced, before.announced + 2);
  EXPECT_EQ(net.tally(first).withdrawn, before.withdrawn);
}

INSTANTIATE_TEST_SUITE_P(Catalogs, HiddenBackup, testing::Bool());

}  // namespace
}  // namespace kestrel::sim::hidden_backup_test
