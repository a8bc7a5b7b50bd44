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

// When the session ends, if our buffer overflows at the start, and nothing follows what it holds.
Duration end_after_overflow(Duration unread_for) {
  StatedHealth host;
  Connection connection{host, ConnectionId{1}};
  const Instant start{1h};
  connection.start_hold_timers(9s, start);
  Buffer backlog;
  while (backlog.size() < least_backlog) encode_keepalive(backlog);
  Instant now = start + unread_for;
  EXPECT_TRUE(connection.read_messages(backlog.bytes(), now, [](Message, Bytes&) { return true; }));
  for (;; now = connection.next_hold_check()) {
    host.stated = {.silence = now - start, .has_dropped = true};
    if (connection.check_hold_timers(now)) return now - start;
  }
}

TEST(HoldTimer, BytesThatOurFullBufferDroppedGetAsLongAgainToBeResentUpToAHoldTime) {
  EXPECT_EQ(end_after_overflow(2s), 9s);
  EXPECT_EQ(end_after_overflow(7s), 15s);
  EXPECT_EQ(end_after_overflow(20s), 29s);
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
