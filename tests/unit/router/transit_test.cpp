#include <gmock/gmock.h>

#include "sim/scripted_router.hpp"

namespace kestrel::sim::transit_test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Config two_customers() {
  Config config{.asn = Asn{64500}, .id = RouterId{100}};
  for (const std::uint32_t number : {1, 2}) {
    config.neighbors.push_back({.name = std::to_string(number),
                                .session = {.address = Address::ipv4(number),
                                            .asn = Asn{number},
                                            .relationship = Relationship::customer},
                                .passive = true});
  }
  return config;
}

// Routes pass from the source through the router to the sink.
struct Transit : testing::Test {
  void announce(std::string_view prefix, std::size_t communities = 0) {
    stage.announce(source, Prefix::parse(prefix).value(),
                   {.path = {Asn{1}},
                    .next_hop = Address::ipv4(1),
                    .communities = std::vector<Community>(communities, Community{7})});
  }

  // What the sink has been sent since the last call.
  std::vector<std::string> news() {
    std::vector<std::string> items;
    const auto note = [&](const char* sign, Nlri nlri) {
      for_each_prefix(nlri, [&](const Prefix& it) { items.push_back(sign + to_string(it)); });
    };
    const Buffer sent = std::move(stage.line(sink).sent);
    UpdateDecoder decoder;
    for (Bytes rest = sent.bytes(); !rest.empty();) {
      const Message message = frame_message(rest).value().value();
      EXPECT_LE(message.size(), classic_message_limit);
      rest = rest.subspan(message.size());
      if (message.type != MessageType::update) continue;
      const Update& update = *decoder.decode(message.body, {}).value();
      note("-", update.withdrawn[0]);
      note("+", update.announced[0].nlri);
    }
    return items;
  }

  void keep_talking(Seconds span, std::size_t sink_reads_a_second) {
    Buffer keepalive;
    encode_keepalive(keepalive);
    for (; span > 0s; --span) {
      for (const ConnectionId id : {source, sink}) stage.send(id, keepalive.bytes());
      if (sink_reads_a_second > 0) stage.make_room(sink, sink_reads_a_second);
      stage.advance(1s);
    }
  }

  void expect_a_deaf_sink_to_last(Seconds span) {
    stage.make_room(sink, 0);
    announce("192.0.2.0/24");
    keep_talking(span - 1s, 0);
    EXPECT_FALSE(stage.line(sink).is_closed);
    keep_talking(2s, 0);
    EXPECT_TRUE(stage.line(sink).is_closed);
  }

  ScriptedRouter stage{two_customers()};
  ConnectionId source = stage.establish(0);
  ConnectionId sink = stage.establish(1);
};

TEST_F(Transit, ARouteThatNoLongerFitsIsWithdrawnAndOthersFlowOn) {
  announce("192.0.2.0/24");
  ASSERT_THAT(news(), ElementsAre("+192.0.2.0/24"));

  announce("192.0.2.0/24", 1011);  // 4,095 bytes as it arrives
  announce("198.51.100.0/24", 1011);
  announce("203.0.113.0/24");

  EXPECT_THAT(news(), ElementsAre("-192.0.2.0/24", "+203.0.113.0/24"));
  EXPECT_TRUE(stage.router.is_settled());
}

TEST_F(Transit, WhetherARouteFitsCanDependOnItsPrefix) {
  announce("10.0.0.0/8", 1009);  // 4,096 bytes as it leaves
  announce("192.0.2.0/24", 1009);

  EXPECT_THAT(news(), ElementsAre("+10.0.0.0/8"));
}

TEST_F(Transit, ANeighborThatTalksButDoesNotListenIsClosedAfterTheSendHoldTime) {
  expect_a_deaf_sink_to_last(60s);
  EXPECT_FALSE(stage.line(source).is_closed);
}

TEST_F(Transit, AKestrelThatTalksMayBeStarvedOfReadingForEightMinutes) {
  stage.hang_up(sink);
  sink = stage.establish(1, stage.open_with_catalogs(1));
  expect_a_deaf_sink_to_last(480s);
}

TEST_F(Transit, ANeighborThatReadsAByteASecondIsNotClosed) {
  stage.make_room(sink, 0);
  announce("192.0.2.0/24", 500);

  keep_talking(300s, 1);

  EXPECT_FALSE(stage.line(sink).is_closed);
}

TEST_F(Transit, AStalledNeighborSkipsToTheLatestState) {
  news();
  stage.make_room(sink, 0);
  for (std::size_t version = 0; version < 100; ++version) announce("192.0.2.0/24", version);
  ASSERT_THAT(news(), IsEmpty());

  stage.make_room(sink, 1'000'000);

  EXPECT_THAT(news(), ElementsAre("+192.0.2.0/24", "+192.0.2.0/24"));
}

}  // namespace
}  // namespace kestrel::sim::transit_test
