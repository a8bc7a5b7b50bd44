#include <gtest/gtest.h>

#include "core/session/connection.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

class StatedHealth : public Host {
 public:
  ConnectionId dial(const SessionConfig& /*neighbor*/) override { return {}; }
  bool adopt(ConnectionId /*connection*/, const SessionConfig& /*neighbor*/) override {
    return true;
  }
  std::size_t write(ConnectionId /*connection*/, Bytes bytes) override { return bytes.size(); }
  void close(ConnectionId /*connection*/) override {}
  ConnectionHealth health(ConnectionId /*connection*/) override { return stated; }
  void log(std::string_view /*line*/) override {}

  ConnectionHealth stated;
};

TEST(HoldTimer, SilenceBehindOurOwnFullBufferIsExcusedUntilWeHaveReadIt) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);

  host.stated = {.silence = 20s, .has_unread = true, .is_backed_up = true};
  EXPECT_EQ(connection.check_hold_timers(start + 20s), std::nullopt);
  EXPECT_EQ(connection.next_hold_check(), start + 20500ms);

  host.stated = {.silence = 20500ms};
  EXPECT_EQ(connection.check_hold_timers(start + 20500ms), std::nullopt);
  host.stated = {.silence = 21s};
  EXPECT_EQ(connection.check_hold_timers(start + 21s), ErrorCode::hold_timer_expired);
}

TEST(HoldTimer, BytesThatOurFullBufferDroppedGetThreeSecondsToBeResent) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);

  host.stated = {.silence = 20s, .has_unread = true, .is_backed_up = true, .has_dropped = true};
  EXPECT_EQ(connection.check_hold_timers(start + 20s), std::nullopt);
  host.stated = {.silence = 22500ms, .has_dropped = true};
  EXPECT_EQ(connection.check_hold_timers(start + 22500ms), std::nullopt);
  host.stated = {.silence = 23s, .has_dropped = true};
  EXPECT_EQ(connection.check_hold_timers(start + 23s), ErrorCode::hold_timer_expired);
}

TEST(HoldTimer, TcpGetsThreeSecondsMoreToResendAfterACut) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);

  Instant now = start;
  do {
    now = connection.next_hold_check();
    host.stated = {.silence = now - start, .may_be_backing_off = true};
  } while (!connection.check_hold_timers(now) && now < start + 1min);
  EXPECT_EQ(now, start + 12s);
}

// When the session ends, if a cut began at the start and the neighbor's bytes arrive at these
// times.
Duration end_after_outage(const std::vector<Duration>& arrivals) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);
  connection.note_outage(start, start + 500ms);
  for (;;) {
    const Instant now = connection.next_hold_check();
    Instant heard = start;
    for (const Duration arrival : arrivals) {
      if (start + arrival <= now) heard = start + arrival;
    }
    host.stated = {.silence = now - heard, .has_unread = true};
    if (connection.check_hold_timers(now)) return now - start;
  }
}

TEST(HoldTimer, BytesThatAreResentAfterAnOutageEarnNoWholeHoldTime) {
  EXPECT_EQ(end_after_outage({}), 9s);
  EXPECT_EQ(end_after_outage({1s}), 10s);
  EXPECT_EQ(end_after_outage({8s, 8100ms}), 11300ms);
}

TEST(HoldTimer, LaterBytesShowThatTheNeighborOutlivedTheOutage) {
  EXPECT_EQ(end_after_outage({8s, 11s}), 20s);
}

TEST(SendHoldTimer, RunsWhileTheKernelHoldsBytesAndStartsAgainWithEachAcknowledgement) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);
  Instant now = start;
  std::optional<ErrorCode> expired;
  while (!expired && now < start + 1h) {
    now = connection.next_hold_check();
    const auto delivered = static_cast<std::uint32_t>(std::min<Duration>(now - start, 200s) / 50s);
    host.stated = {.delivered = delivered, .has_unread = true, .has_unsent = true};
    expired = connection.check_hold_timers(now);
  }
  EXPECT_EQ(expired, ErrorCode::send_hold_timer_expired);
  EXPECT_EQ(now, start + 260s);
}

}  // namespace
}  // namespace kestrel
