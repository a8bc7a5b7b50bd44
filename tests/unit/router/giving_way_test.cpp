// After a large loss on an overloaded host, only what promise 2 covers goes out at once (bug 720).

#include "unit/router/catalog_stage.hpp"

namespace kestrel::sim::giving_way_test {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t count = 600;
// The first customer's prefixes, and the second's.
constexpr std::uint32_t with_backups = 0;
constexpr std::uint32_t without_backups = count;
constexpr std::uint32_t bystanders = 2 * count;

struct GivingWay : testing::Test {
  explicit GivingWay(Seconds first_hold_time = 9s) : stage{config(first_hold_time)} {
    offer(first, 1, with_backups, 1);
    offer(first, 1, without_backups, 1);
    offer(second, 2, with_backups, 2);
    offer(second, 2, bystanders, 1);
    run_for(20s, {});
  }

  // Each prefix has a path of its own, and so a row.
  static void offer(PlayedNeighbor& from, std::uint32_t customer, std::uint32_t start,
                    unsigned length) {
    for (std::uint32_t number = start; number < start + count; ++number) {
      Attributes route = route_from(customer);
      route.path.insert(route.path.end(), length, Asn{10'000 + number});
      Buffer nlri;
      encode(numbered(number), nlri);
      UpdateTemplate update;
      update.set(route, Family::ipv4, true);
      Buffer message;
      update.write(nlri.bytes(), extended_message_limit, message);
      from.write(MessageType::update, message.bytes().subspan(header_size));
    }
    from.flush();
  }

  // Each of its turns follows such a wait for a processor.
  void run_for(Duration span, Duration wait) {
    for (const Instant end = stage.now + span; stage.now < end;) {
      stage.router.crowding().sample(waited += wait, stage.now);
      for (const PlayedNeighbor* from : talking) stage.send(from->line, MessageType::keepalive, {});
      stage.advance(wait == Duration{} ? 500ms : wait - 1ms);
    }
    reader.listen();
  }
  void wait_for_a_processor() { stage.router.crowding().sample(waited += 450ms, stage.now); }

  // Of the prefixes from `start` on, as the reader has them.
  [[nodiscard]] std::size_t with_path(std::uint32_t start, std::uint32_t customer,
                                      unsigned length) const {
    std::size_t found = 0;
    for (std::uint32_t number = start; number < start + count; ++number) {
      const auto route = reader.told.routes().find(numbered(number));
      if (route != reader.told.routes().end() && route->second.path.at(1) == Asn{customer} &&
          route->second.path.size() == 2 + length)
        ++found;
    }
    return found;
  }
  void fail_while_overloaded() {
    wait_for_a_processor();
    stage.hang_up(first.line);
    offer(second, 2, bystanders, 3);
  }

  static Config config(Seconds first_hold_time) {
    Config config = CatalogStage::usual_config();
    for (NeighborConfig& neighbor : config.neighbors) neighbor.session.hold_time = 9s;
    config.neighbors.front().session.hold_time = first_hold_time;
    return config;
  }

  ScriptedRouter stage;
  catalogs::Library library;
  PlayedNeighbor first{stage, library, 0, stage.usual_open(0)};
  PlayedNeighbor second{stage, library, 1, stage.usual_open(1)};
  PlayedNeighbor reader{stage, library, 2, stage.usual_open(2)};
  std::vector<const PlayedNeighbor*> talking{&first, &second, &reader};
  Duration waited{};
};

TEST_F(GivingWay, OnlyTheLostLinksRoutesChangeUntilTheHostHasRoom) {
  fail_while_overloaded();
  run_for(2s, 450ms);
  EXPECT_EQ(with_path(without_backups, 1, 1), 0);
  EXPECT_EQ(with_path(with_backups, 2, 2), count);
  EXPECT_EQ(with_path(bystanders, 2, 1), count);
  run_for(500ms, {});
  EXPECT_EQ(with_path(bystanders, 2, 3), count);
}

TEST_F(GivingWay, EndsThoughTheHostStaysOverloaded) {
  fail_while_overloaded();
  run_for(11s, 450ms);
  EXPECT_EQ(with_path(bystanders, 2, 3), count);
}

TEST_F(GivingWay, WithdrawsTheFailoversThatALateReaderHasNoTimeFor) {
  stage.make_room(reader.line, 0);
  stage.announce(second.line, numbered(3 * count), route_from(2));
  fail_while_overloaded();
  run_for(9s, 450ms);
  stage.make_room(reader.line, 1 << 20);
  reader.listen();
  EXPECT_EQ(with_path(with_backups, 1, 1), 0);
  EXPECT_EQ(stage.router.output().last_resort_withdrawals(), count);
  run_for(1s, {});
  EXPECT_EQ(with_path(with_backups, 2, 2), count);
}

struct GivingWayWithoutAHoldTime : GivingWay {
  GivingWayWithoutAHoldTime() : GivingWay{0s} {}
};

TEST_F(GivingWayWithoutAHoldTime, ReplacesTheRoutesOfASourceThatWasLongSilent) {
  std::erase(talking, &first);
  run_for(20s, {});
  ASSERT_EQ(with_path(with_backups, 1, 1), count);
  fail_while_overloaded();
  run_for(2s, 450ms);
  EXPECT_EQ(with_path(with_backups, 2, 2), count);
  EXPECT_EQ(stage.router.output().last_resort_withdrawals(), 0);
}

TEST_F(GivingWay, TakesMoreBadNewsThanGood) {
  wait_for_a_processor();
  offer(second, 2, 3 * count, 1);
  offer(second, 2, bystanders, 3);
  reader.listen();
  EXPECT_EQ(with_path(bystanders, 2, 3), count);
}

TEST_F(GivingWay, TakesAnOverloadedHost) {
  stage.router.crowding().sample(waited += 100ms, stage.now);
  stage.hang_up(first.line);
  offer(second, 2, bystanders, 3);
  reader.listen();
  EXPECT_EQ(with_path(bystanders, 2, 3), count);
}

TEST_F(GivingWay, DelaysNoLoneChange) {
  fail_while_overloaded();
  stage.announce(second.line, numbered(3 * count), route_from(2));
  reader.listen();
  EXPECT_EQ(with_path(3 * count, 2, 0), 1);
}

}  // namespace
}  // namespace kestrel::sim::giving_way_test
