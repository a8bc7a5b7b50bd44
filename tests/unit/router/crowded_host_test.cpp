// After a partition, a router on a crowded host sends first what the deadline needs.

#include <gtest/gtest.h>

#include <ranges>

#include "unit/router/busy_router.hpp"

namespace kestrel::sim {
namespace {

using namespace std::chrono_literals;

// A colleague has routes through the preferred provider, which gives this router only others.
struct CrowdedHost : testing::Test, BusyRouter {
  static constexpr std::size_t colleague = 2;
  static constexpr std::size_t bystander = 3;
  static constexpr std::size_t small_provider = 5;
  static constexpr std::uint32_t table_size = 5000;
  static constexpr std::uint32_t count = 200;

  static Config with_colleague() {
    Config config = usual_config(6);
    SessionConfig& session = config.neighbors[colleague].session;
    session.relationship = Relationship::internal;
    session.asn = config.asn;
    return config;
  }

  CrowdedHost() : BusyRouter{with_colleague()} {
    announce(preferred, 1000, 10, 1);
    announce(small_provider, 2000, 10, 1);
    announce(bystander, 10'000, table_size, 100);
    announce(bystander + 1, 20'000, table_size, 100);
    announce(backup, 0, count, 1);
    offer_from_colleague(stage.settings(preferred).asn);
    finish();
    EXPECT_EQ(announced_via(stage.settings(preferred).asn), count + 10);
    stage.router.set_crowded(true);
  }

  void offer_from_colleague(Asn exit) {
    UpdateTemplate update;
    update.set({.path = {exit}, .next_hop = stage.settings(colleague).address}, Family::ipv4, true);
    Buffer bytes;
    update.write(nlri_of(0, count).bytes(), classic_message_limit, bytes);
    stage.router.received(lines[colleague], bytes.bytes(), false, stage.now);
  }
  void lose_two_networks() {
    lose(bystander);
    lose(bystander + 1);
  }
  void run_for(Duration time) {
    for (const Instant end = stage.now + time; stage.now < end;) take_turn(10ms);
  }
  std::ptrdiff_t announced_via(Asn neighbor) {
    return std::ranges::count(take_news().announced | std::views::values, neighbor);
  }
};

TEST_F(CrowdedHost, AfterOneNetworksCutNothingWaits) {
  lose(bystander);
  announce(backup, 3000, count, 1);
  run_for(100ms);
  EXPECT_EQ(take_news().announced.size(), count);
}

TEST_F(CrowdedHost, NorAfterCutsThatTakeFewRoutes) {
  lose(preferred);
  lose(small_provider);
  announce(backup, 3000, count, 1);
  run_for(100ms);
  EXPECT_EQ(announced_via(stage.settings(backup).asn), count);
}

TEST_F(CrowdedHost, AfterSeveralNetworksCutsNewRoutesWaitAFewSeconds) {
  lose_two_networks();
  announce(backup, 3000, count, 1);
  run_for(5s);
  const News news = take_news();
  EXPECT_EQ(news.withdrawn, 2 * table_size);
  EXPECT_EQ(news.announced.size(), 0);
  run_for(2s);
  EXPECT_EQ(take_news().announced.size(), count);
}

TEST_F(CrowdedHost, NewRoutesLeaveOnceTheCrowdHasGone) {
  lose_two_networks();
  announce(backup, 3000, count, 1);
  run_for(1s);
  stage.router.set_crowded(false);
  run_for(100ms);
  EXPECT_EQ(take_news().announced.size(), count);
}

TEST_F(CrowdedHost, AColleaguesRouteThroughTheLostNetworkGoesFirstIfItIsReplaced) {
  lose_two_networks();
  lose(preferred);
  run_for(100ms);
  offer_from_colleague(Asn{99});
  run_for(1s);
  EXPECT_EQ(announced_via(Asn{99}), count);
}

TEST_F(CrowdedHost, AColleaguesRouteThroughTheLostNetworkGoesFirstIfTheyNoticedBeforeUs) {
  lose_two_networks();
  withdraw(colleague, 0, count);
  run_for(100ms);
  lose(preferred);
  run_for(2s);
  EXPECT_EQ(announced_via(stage.settings(backup).asn), count);
}

TEST_F(CrowdedHost, AColleaguesRouteThroughTheLostNetworkGoesFirstIfOurLinkCarriedNothing) {
  withdraw(preferred, 1000, 10);
  announce(preferred, 0, count, 1);
  finish();
  lose_two_networks();
  lose(preferred);
  run_for(100ms);
  withdraw(colleague, 0, count);
  run_for(2s);
  EXPECT_EQ(announced_via(stage.settings(backup).asn), count);
}

}  // namespace
}  // namespace kestrel::sim
