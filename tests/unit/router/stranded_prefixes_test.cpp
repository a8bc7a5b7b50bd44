#include <gtest/gtest.h>

#include "core/add_path/path_sender.hpp"
#include "unit/router/busy_router.hpp"

namespace kestrel::sim::stranded_prefixes_test {
namespace {

// A border with a table whose sweep takes several turns. The other border has an equal route for
// most prefixes, a worse one for some, and none for the last, which a second provider offers too.
class StrandedPrefixes : public testing::Test {
 protected:
  static constexpr std::uint32_t tied = 98'000;
  static constexpr std::uint32_t stranded = 1000;
  static constexpr std::uint32_t with_backup = 1000;

  static Config config() {
    Config config = BusyRouter::usual_config();
    NeighborConfig& other = config.neighbors.back();
    other.session.asn = config.asn;
    other.session.relationship = Relationship::internal;
    other.send_backup = true;
    return config;
  }

  void SetUp() override {
    net.announce(BusyRouter::preferred, 0, tied + stranded + with_backup, 1);
    net.finish();
    net.announce(BusyRouter::backup, tied + stranded, with_backup, 1);
    hear_from_other_border(0, tied, {.path = {Asn{70}, Asn{71}}});
    hear_from_other_border(tied, stranded, {.path = {Asn{70}, Asn{71}, Asn{72}}});
    net.finish();
    net.take_news();
  }

  void hear_from_other_border(std::uint32_t first, std::uint32_t count, Attributes route) {
    route.next_hop = net.stage.settings(net.lines.size() - 1).address;
    route.local_pref = 100;
    UpdateTemplate update;
    update.set(route, Family::ipv4, true);
    Buffer bytes;
    update.write(BusyRouter::nlri_of(first, count).bytes(), classic_message_limit, bytes);
    net.stage.router.received(net.lines.back(), bytes.bytes(), net.stage.now);
  }

  bool other_border_holds(std::uint32_t route) {
    Rib& rib = net.stage.router.rib();
    const PrefixId id = rib.table().prefixes.find({Address::ipv4(0x0a000000 + (route << 8)), 24});
    return rib.path_senders().find(net.stage.router.neighbors().back()->slot())->holds(id);
  }

  void judge_provider(SourceState state) {
    Router& router = net.stage.router;
    router.rib().set_state(router.neighbors()[BusyRouter::preferred]->slot(), state);
  }

  BusyRouter net{config()};
};

TEST_F(StrandedPrefixes, AreWithdrawnBeforeTheSweepReachesThem) {
  net.lose(BusyRouter::preferred);
  net.take_turn(Milliseconds{1});
  EXPECT_FALSE(other_border_holds(tied));
  EXPECT_FALSE(other_border_holds(tied + stranded - 1));
  EXPECT_TRUE(other_border_holds(tied - 1));
}

TEST_F(StrandedPrefixes, ARouteWithABackupIsOnlyReplaced) {
  net.lose(BusyRouter::preferred);
  net.finish();
  const BusyRouter::News news = net.take_news();
  EXPECT_EQ(news.withdrawn, tied + stranded);
  EXPECT_EQ(news.announced.size(), with_backup);
}

TEST_F(StrandedPrefixes, ReturnWithALinkThatRecoversDuringTheSweep) {
  judge_provider(SourceState::suspect);
  net.take_turn(Milliseconds{1});
  ASSERT_FALSE(other_border_holds(tied));
  judge_provider(SourceState::usable);
  net.finish();
  EXPECT_TRUE(other_border_holds(tied));
}

}  // namespace
}  // namespace kestrel::sim::stranded_prefixes_test
