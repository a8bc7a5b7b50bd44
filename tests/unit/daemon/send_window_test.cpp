#include "shell/kestreld/send_window.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

using namespace std::chrono_literals;

// A sender that always has more to say, on a link with a queue of any length.
class WindowedLink : public testing::Test {
 public:
  // Returns how many bytes were delivered.
  std::uint64_t flood(std::size_t bytes_a_second, Duration time) {
    const std::uint64_t before = figures.acknowledged;
    for (const Instant end = now + time; now < end; now += 10ms) {
      const std::size_t delivered = std::min(figures.queued, bytes_a_second / 100);
      figures.queued -= delivered;
      figures.acknowledged += delivered;
      window.look(figures, now);
      figures.queued += window.room(now);
      window.note_written(window.room(now));
    }
    return figures.acknowledged - before;
  }

  // Each round is acknowledged as a whole. Returns the size of the last.
  std::size_t send_rounds(int count, Duration length) {
    for (int round = 0; round < count; ++round, now += length) {
      figures.acknowledged += std::exchange(figures.queued, 0);
      window.look(figures, now);
      figures.queued = window.room(now);
      window.note_written(figures.queued);
    }
    return figures.queued;
  }

  Instant now = Instant{} + 1h;
  SendWindow::Figures figures{.neighbors_window = 1 << 30, .segment_size = 1448};
  SendWindow window;
};

TEST_F(WindowedLink, ASlowLinkIsKeptBusyWithTwoSecondsOfBytes) {
  EXPECT_GE(flood(6000, 20s), 119'000);
  EXPECT_LE(figures.queued, 11'000);
}

TEST_F(WindowedLink, AFastLinkIsFilledInAFewRoundTrips) {
  flood(100'000'000, 120ms);
  EXPECT_EQ(flood(100'000'000, 1s), 100'000'000);
}

TEST_F(WindowedLink, ACutLinkIsGivenThreeSegments) {
  flood(0, 10s);
  EXPECT_EQ(figures.queued, 3 * 1448);
  EXPECT_EQ(window.room(now), 0);
}

TEST_F(WindowedLink, AnOldMeasurementEarnsNothing) {
  flood(100'000'000, 1s);
  figures.acknowledged += std::exchange(figures.queued, 0);
  window.look(figures, now);
  now += 10s;
  EXPECT_EQ(window.room(now), 3 * 1448);
  flood(0, 1s);
  EXPECT_EQ(figures.queued, 3 * 1448);
}

// As for a sender that lacks processor time, or behind a long queue of other traffic.
TEST_F(WindowedLink, RoundsOfSecondsStillGrow) { EXPECT_GE(send_rounds(8, 2s), 128 << 10); }

TEST_F(WindowedLink, ATrickleEarnsNothing) {
  for (int message = 0; message < 100; ++message, now += 1s) {
    window.look(figures, now);
    window.note_written(3000);
    figures.acknowledged += 3000;
  }
  window.look(figures, now);
  EXPECT_EQ(window.room(now), 3 * 1448);
}

TEST_F(WindowedLink, AClosedWindowIsLeftToTheKernel) {
  figures.neighbors_window = 0;
  figures.queued = 20'000;
  window.look(figures, now);
  EXPECT_GE(window.room(now), 1 << 20);
}

}  // namespace
}  // namespace kestrel
