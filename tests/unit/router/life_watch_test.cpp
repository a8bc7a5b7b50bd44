#include "core/router/life_watch.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/wire/message.hpp"

namespace kestrel {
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

}  // namespace
}  // namespace kestrel
