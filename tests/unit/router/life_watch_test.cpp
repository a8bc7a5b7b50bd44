#include "core/router/life_watch.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/wire/message.hpp"

namespace kestrel::life_watch_test {
namespace {

using namespace std::chrono_literals;

constexpr LifeWatch::Terms terms{.hold_time = 60s, .keepalive_interval = 20s};

// When the routes go, if they do within 100 s. Each arrival is one keepalive.
std::optional<Duration> verdict(const std::vector<Duration>& outages,
                                const std::vector<Duration>& arrivals,
                                std::optional<Duration> bfd_detection_time = {}) {
  const Instant start{1h};
  LifeWatch watch;
  ConnectionHealth health{.segment_size = 1448};
  for (Instant now = start; now < start + 100s; now += 100ms, health.silence += 100ms) {
    if (std::ranges::count(arrivals, now - start) > 0) {
      health.silence = {};
      health.bytes_received += header_size;
      ++health.segments_received;
    }
    if (std::ranges::count(outages, now - start) > 0) watch.note_outage(now, health, terms, now);
    if (bfd_detection_time) watch.note_was_alive(now - *bfd_detection_time, terms);
    if (now >= watch.deadline()) watch.look(health, terms, now);
    if (watch.is_lifeless()) return now - start;
  }
  return std::nullopt;
}

TEST(LifeWatch, BytesThatAreResentAfterAnOutageEarnNoWholeHoldTime) {
  EXPECT_EQ(verdict({0s}, {50s, 50200ms}), 62400ms);
}

TEST(LifeWatch, LaterBytesShowThatTheNeighborOutlivedTheOutage) {
  EXPECT_EQ(verdict({0s}, {50s, 53s}), std::nullopt);
}

TEST(LifeWatch, KeepalivesCountThoughEachIsTheFirstAfterAnOutage) {
  EXPECT_EQ(verdict({0s, 20s, 40s, 60s, 80s}, {10s, 30s, 50s, 70s, 90s}), std::nullopt);
}

TEST(LifeWatch, TheLastOfThoseCountsOnlyFromTheOneBefore) {
  EXPECT_EQ(verdict({0s, 20s}, {10s, 30s}), 70s);
}

TEST(LifeWatch, BfdThatStaysUpVouchesForTheNeighborUnlessItIsSlowerThanTheHoldTimer) {
  EXPECT_EQ(verdict({0s}, {50s}, 7500ms), std::nullopt);
  EXPECT_EQ(verdict({0s}, {50s}, 90s), 62400ms);
}

struct Arrival {
  std::uint64_t bytes;     // new and in order
  std::uint32_t segments;  // including repeated ones
};

// BFD stops with a cut of 6 s, and does not return. After the cut, each look finds the next
// arrival.
bool is_lifeless_after_a_cut(std::uint32_t segment_size, const std::vector<Arrival>& arrivals) {
  constexpr LifeWatch::Terms usual{.hold_time = 9s, .keepalive_interval = 3s};
  const Instant start{1h};
  LifeWatch watch;
  ConnectionHealth health{.is_awaiting_ack = true, .segment_size = segment_size};
  watch.set_bfd_silence(start, health, usual, start);
  auto next = arrivals.begin();
  for (Instant now = start; now < start + 12s; now += 200ms, health.silence += 200ms) {
    if (now >= start + 6s && next != arrivals.end()) {
      if (next->bytes > 0) health.silence = {};
      health.bytes_received += next->bytes;
      health.segments_received += next->segments;
      ++next;
    }
    if (now >= watch.deadline()) watch.look(health, usual, now);
  }
  return watch.is_lifeless();
}

TEST(LifeWatch, FullSegmentsWithASignatureAreNotShortThoughSomeAreRepeated) {
  std::vector<Arrival> backlog(20, {1440, 2});
  backlog[8] = {1428, 2};  // with a selective acknowledgement too
  backlog[12] = {2880, 3};
  EXPECT_TRUE(is_lifeless_after_a_cut(1460, backlog));
}

TEST(LifeWatch, TheShortSegmentsThatEndABacklogAreNoSignOfLife) {
  std::vector<Arrival> backlog(20, {2856, 2});
  backlog.insert(backlog.end(), {{2090, 2}, {19, 1}});
  EXPECT_TRUE(is_lifeless_after_a_cut(1428, backlog));
}

TEST(LifeWatch, ShortSegmentsThatKeepComingAreASignOfLife) {
  for (const Arrival updates : {Arrival{60, 1}, Arrival{2000, 30}})
    EXPECT_FALSE(is_lifeless_after_a_cut(1448, std::vector(5, updates)));
}

TEST(LifeWatch, AKeepaliveAfterABacklogIsASignOfLife) {
  std::vector<Arrival> arrivals(20, {2856, 2});
  arrivals.insert(arrivals.end(), {{2090, 2}, {0, 0}, {0, 0}, {19, 1}});
  EXPECT_FALSE(is_lifeless_after_a_cut(1428, arrivals));
}

}  // namespace
}  // namespace kestrel::life_watch_test
