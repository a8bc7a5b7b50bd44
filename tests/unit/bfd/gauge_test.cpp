#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "shell/bfd/speaker.hpp"

namespace kestrel::bfd::gauge_test {
namespace {

using namespace std::chrono_literals;

struct End {
  End(std::uint32_t number, const Instant& now)
      : address{Address::ipv4(0x0a000000 + number)},
        speaker{number,
                [this, &now](const Peer&, std::uint16_t, const Packet& packet) {
                  ++sent;
                  const bool is_large = packet.tally && packet.tally->is_large;
                  if (std::bernoulli_distribution{is_large ? large_loss : loss}(random)) return;
                  const Duration delay = 10ms + (random() % 100 < late_percent ? 12ms : 0ms);
                  if (busy_until > now + 250ms) return;  // the queue is full
                  busy_until = std::max(busy_until, now) + byte_time * (is_large ? 1500 : 80);
                  on_the_way.emplace(busy_until + delay, packet);
                },
                [this](const Change& change) {
                  if (!change.reading) return;
                  found.bits |= change.reading->found.bits;
                  measured = change.reading->loss;
                }},
        random{number} {}

  Address address;
  Speaker speaker;
  std::mt19937 random;
  // Of what it sends.
  double loss = 0;
  double large_loss = 0;
  unsigned late_percent = 0;
  Duration byte_time{};
  Instant busy_until;
  std::multimap<Instant, Packet> on_the_way;
  std::size_t sent = 0;

  std::uint32_t drops = 0;
  LinkFaults found;
  std::optional<float> measured;
};

// Like the daemon, each end reads its packets only when its timer wakes it.
struct Link {
  explicit Link(std::uint32_t seed = 1) : east{2 * seed, now}, west{2 * seed + 1, now} {
    for (auto [one, other] : {std::pair{&east, &west}, std::pair{&west, &east}}) {
      one->speaker.configure({{.name = "other",
                               .address = other->address,
                               .adjacent = true,
                               .timing = {170ms, 6},
                               .is_gauged = true,
                               .large_probe = 1500}},
                             now);
    }
    run(5s);
  }
  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      if (now >= east_due) east_due = wake(east, west);
      if (now >= west_due) west_due = wake(west, east);
      now = std::min({east_due, west_due, end});
    }
  }
  Instant wake(End& one, End& other) const {
    auto& packets = other.on_the_way;
    for (; !packets.empty() && packets.begin()->first <= now; packets.erase(packets.begin())) {
      const auto& [arrival, packet] = *packets.begin();
      std::vector<std::uint8_t> bytes;
      std::ranges::copy(packet.encode(), std::back_inserter(bytes));
      if (packet.tally) std::ranges::copy(packet.tally->encode(), std::back_inserter(bytes));
      one.speaker.receive({.source = {other.address, 50000},
                           .single_hop = true,
                           .ttl = full_ttl,
                           .drops = one.drops},
                          bytes, arrival);
    }
    return one.speaker.advance(now);
  }
  void set_loss(double loss) { east.loss = east.large_loss = west.loss = west.large_loss = loss; }
  [[nodiscard]] bool both_find(LinkFault fault) const {
    return east.found.has(fault) && west.found.has(fault);
  }
  [[nodiscard]] bool either_finds_any() const { return east.found.any() || west.found.any(); }

  Instant now = Instant{} + 100s;
  End east;
  End west;
  Instant east_due;
  Instant west_due;
};

TEST(Gauge, FivePercentOfLossIsNearlyAlwaysFoundWithinTenSeconds) {
  int found = 0;
  for (std::uint32_t seed = 1; seed <= 200; ++seed) {
    Link link{seed};
    link.set_loss(0.05);
    link.run(10s);
    found += link.both_find(LinkFault::lossy) ? 1 : 0;
  }
  EXPECT_GE(found, 196);
}

TEST(Gauge, BothEndsLearnOfLossInOneDirectionAndMeasureIt) {
  Link link;
  link.east.loss = 0.2;
  link.run(10s);
  EXPECT_TRUE(link.both_find(LinkFault::lossy));
  EXPECT_NEAR(link.east.measured.value_or(0), 0.2, 0.08);
  link.east.loss = 0;
  link.run(200s);
  EXPECT_LT(link.east.measured.value_or(1), 0.001);
}

TEST(Gauge, OnePercentOfLossIsNoFaultInTenHours) {
  Link link;
  link.set_loss(0.01);
  link.run(10h);
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, ASoundLinkGetsOnlyALargeProbeEveryTwoSeconds) {
  Link link;
  const std::size_t before = link.east.sent;
  link.run(100s);
  EXPECT_LE(link.east.sent - before, (100s / 127ms) + 50);
  EXPECT_EQ(link.east.measured, 0);
}

TEST(Gauge, PacketsThatAreOvertakenAreNotLost) {
  Link link;
  link.set_loss(0.01);
  link.east.late_percent = link.west.late_percent = 20;
  link.run(10min);
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, AnEndThatStallsLosesNothing) {
  Link link;
  link.set_loss(0.01);
  for (int times = 0; times < 300; ++times) {
    link.east_due = link.now + 600ms;
    link.run(1700ms);
  }
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, PacketsThatOurOwnSocketDroppedAreNotLost) {
  Link link;
  for (int times = 0; times < 100; ++times) {
    link.east.loss = 1;
    link.run(700ms);
    link.east.loss = 0;
    ++link.west.drops;
    link.run(700ms);
  }
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, OneShortCutIsNoFault) {
  Link link;
  link.set_loss(1);
  link.run(800ms);
  link.set_loss(0);
  link.run(20s);
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, FlapsThatAreTooShortForASuspicionAreFound) {
  for (const auto& [down, up] : {std::pair{50ms, 450ms}, std::pair{200ms, 800ms},
                                 std::pair{300ms, 2000ms}, std::pair{500ms, 500ms}}) {
    Link link;
    for (const Instant end = link.now + 10s; link.now < end;) {
      link.set_loss(1);
      link.run(down);
      link.set_loss(0);
      link.run(up);
    }
    EXPECT_TRUE(link.east.found.any() && link.west.found.any()) << down.count();
  }
}

TEST(Gauge, LargePacketsThatAreLostAreFoundUntilTheyPassAgain) {
  Link link;
  link.east.large_loss = 1;
  link.run(4s);
  EXPECT_TRUE(link.both_find(LinkFault::large_packets_lost));
  EXPECT_FALSE(link.west.found.has(LinkFault::lossy));
  link.east.large_loss = 0;
  link.run(2s);
  link.east.found = link.west.found = {};
  link.run(1min);
  EXPECT_FALSE(link.either_finds_any());
}

TEST(Gauge, ProbesThatOverloadASlowLinkDoNotKeepEachOtherGoing) {
  for (const Duration byte_time : {125us, 62us}) {  // 64 and 128 kbit/s
    for (std::uint32_t seed = 1; seed <= 20; ++seed) {
      Link link{seed};
      link.east.byte_time = link.west.byte_time = byte_time;
      link.set_loss(1);
      link.run(200ms);
      link.set_loss(0);
      link.run(15s);
      link.east.found = link.west.found = {};
      link.run(1min);
      EXPECT_FALSE(link.either_finds_any()) << seed;
    }
  }
}

TEST(Gauge, LossThatLastsIsFoundAgainBeforeItsPenaltyEnds) {
  Link link;
  link.set_loss(0.05);
  for (int times = 0; times < 60; ++times) {
    link.east.found = link.west.found = {};
    link.run(15s);
    EXPECT_TRUE(link.both_find(LinkFault::lossy));
  }
}

TEST(Gauge, ALinkThatRestsGetsNoProbes) {
  Gauge gauge;
  Gauge::Turns turns;
  const Instant now = Instant{} + 100s;
  Packet packet{.state = State::up};
  gauge.stamp(packet, now);
  gauge.receive(Tally{.wants_probes = true}, 0, now);
  EXPECT_FALSE(packet.tally);
  EXPECT_FALSE(gauge.poll_probe(turns, true, now));
}

TEST(Gauge, NeighborsThatAlwaysWantProbesShareEightPlacesAndAllGetATurn) {
  std::vector<Gauge> gauges(40);
  std::vector<int> probes(gauges.size());
  Gauge::Turns turns;
  Instant now = Instant{} + 100s;
  for (std::size_t tick = 0; tick < 60'000; ++tick, now += 1ms) {
    turns.begin_round();
    for (std::size_t i = 0; i < gauges.size(); ++i) {
      Packet packet{.state = State::up};
      gauges[i].set_on(true);
      gauges[i].stamp(packet, now);
      gauges[i].receive(Tally{.wants_probes = true}, 0, now);
      while (gauges[i].poll_probe(turns, false, now)) ++probes[i];
    }
  }
  EXPECT_LE(std::accumulate(probes.begin(), probes.end(), 0), 8 * 250 * 60);
  EXPECT_THAT(probes, testing::Each(testing::Gt(0)));
}

}  // namespace
}  // namespace kestrel::bfd::gauge_test
