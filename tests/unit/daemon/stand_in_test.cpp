#include "shell/kestreld/stand_in.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <csignal>
#include <functional>

#include "core/base/buffer.hpp"
#include "core/wire/message.hpp"
#include "core/wire/update_encoder.hpp"
#include "shell/io/main_thread.hpp"
#include "unit/daemon/tcp_pair.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

// The test's thread plays the router's.
struct AStandIn : testing::Test, TcpPair {
  AStandIn() { encode_keepalive(keepalive); }

  std::size_t total_heard() {
    std::array<std::uint8_t, 4096> bytes{};
    for (ssize_t count = 0; (count = read(theirs.get(), bytes.data(), bytes.size())) > 0;) {
      heard.append(Bytes{bytes}.first(count));
    }
    return heard.size();
  }
  template <typename Condition>
  static void spin_until(const Condition& holds, Duration longest) {
    for (const Instant end = Clock::now() + longest; !holds() && Clock::now() < end;) {
    }
  }

  // More than a socket takes.
  static Buffer flood() {
    Buffer messages;
    for (std::size_t filler = 1000; messages.size() < (4 << 20); ++filler) {
      const std::size_t start = begin_message(MessageType::update, messages);
      std::fill_n(messages.extend(filler), filler, filler % 200);
      finish_message(start, messages);
    }
    return messages;
  }
  // The whole messages heard, without the KEEPALIVEs, which are counted.
  Buffer updates_heard() {
    total_heard();
    keepalives_heard = 0;
    Buffer updates;
    for (Bytes rest = heard.bytes(); const auto message = frame_message(rest).value();) {
      if (message->type == MessageType::keepalive) ++keepalives_heard;
      if (message->type == MessageType::update) updates.append(rest.first(message->size()));
      rest = rest.subspan(message->size());
    }
    return updates;
  }
  void stall_until_keepalive() {
    for (const Instant end = Clock::now() + 30s; keepalives_heard == 0 && Clock::now() < end;) {
      std::this_thread::sleep_for(10ms);
      updates_heard();
    }
  }
  void expect_the_rest_to_arrive(StandIn::Line& line, Bytes all, std::size_t sent) {
    while (sent < all.size()) {
      sent += std::max<ssize_t>(line.send(all.subspan(sent)), 0);
      total_heard();
    }
    spin_until([&] { return updates_heard().size() >= all.size(); }, 30s);
    EXPECT_TRUE(std::ranges::equal(updates_heard().bytes(), all));
  }
  // The arrival of the bytes raises a signal, whose handler runs before send(2) returns.
  std::size_t send_and_interrupt(StandIn::Line& line, Bytes bytes, std::function<void()> handler) {
    static std::function<void()> on_arrival;
    on_arrival = std::move(handler);
    std::ignore = std::signal(SIGIO, [](int) {
      const int saved = errno;
      if (on_arrival) std::exchange(on_arrival, {})();
      errno = saved;
    });
    const f_owner_ex owner{F_OWNER_TID, gettid()};
    fcntl(theirs.get(), F_SETOWN_EX, &owner);
    fcntl(theirs.get(), F_SETFL, O_NONBLOCK | O_ASYNC);
    const std::size_t sent = line.send(bytes);
    spin_until([] { return !on_arrival; }, 30s);
    fcntl(theirs.get(), F_SETFL, O_NONBLOCK);
    return sent;
  }

  std::size_t keepalives_heard = 0;
  Buffer keepalive;
  Buffer heard;
  StandIn stand_in;
  StandIn for_the_starved{
      {.worked = [] { return Duration{}; }, .state = [] { return ThreadState::runnable; }}};
};

TEST_F(AStandIn, LeavesTheStreamWholeAroundProbes) {
  {
    StandIn::Line line{for_the_starved, ours.get(), 2s};
    for (std::size_t at = 0; at < 5; ++at) line.send(keepalive.bytes().subspan(at, 1));
    spin_until([&] { return total_heard() > 5; }, 10s);
    line.send(keepalive.bytes().subspan(5));
  }
  shutdown(ours.get(), SHUT_WR);
  char next = 0;
  spin_until([&] { return total_heard() > 0 && recv(theirs.get(), &next, 1, MSG_PEEK) == 0; }, 30s);
  ASSERT_GE(total_heard(), 2 * header_size);
  for (std::size_t at = 0; at < heard.size(); ++at) {
    ASSERT_EQ(heard.bytes()[at], keepalive.bytes()[at % header_size]) << at;
  }
  EXPECT_EQ(heard.size() % header_size, 0);
}

TEST_F(AStandIn, FinishesAHalfWrittenMessageAndGoesOn) {
  const Buffer updates = flood();
  StandIn::Line line{for_the_starved, ours.get(), 2s};
  const std::size_t sent = line.send(updates.bytes());
  ASSERT_LT(sent, updates.size());
  stall_until_keepalive();
  EXPECT_GT(keepalives_heard, 0);
  expect_the_rest_to_arrive(line, updates.bytes(), sent);
}

TEST_F(AStandIn, SaysWhatItHasSentOfTheLastBytes) {
  const Buffer updates = flood();
  StandIn::Line line{for_the_starved, ours.get(), 2s};
  const std::size_t sent = line.send(updates.bytes());
  stall_until_keepalive();
  EXPECT_EQ(sent + line.end_cover(), updates_heard().size());
}

TEST_F(AStandIn, CoversAThreadThatStallsAsItsWriteReturns) {
  const Buffer updates = flood();
  StandIn::Line line{for_the_starved, ours.get(), 2s};
  const std::size_t sent =
      send_and_interrupt(line, updates.bytes(), [this] { stall_until_keepalive(); });
  EXPECT_GT(keepalives_heard, 0);
  expect_the_rest_to_arrive(line, updates.bytes(), sent);
}

// A daemon that is stopped at that moment must not leave Linux to resend at leisure.
TEST_F(AStandIn, LowersTheLimitOnResendingBeforeAWriteReturns) {
  if (!limit_back_off(ours.get(), 1s)) GTEST_SKIP() << "this needs Linux 6.15";
  const auto limit = [this] {
    constexpr int tcp_rto_max_ms = 44;
    int value = 0;
    socklen_t size = sizeof(value);
    getsockopt(ours.get(), IPPROTO_TCP, tcp_rto_max_ms, &value, &size);
    return Milliseconds{value};
  };
  StandIn::Line line{stand_in, ours.get(), 270s};
  line.send(keepalive.bytes());
  spin_until([&] { return limit() == 30s; }, 30s);
  ASSERT_EQ(limit(), 30s);
  {
    const StandIn::Line waits_for_that_look_to_end{stand_in, theirs.get(), 270s};
  }

  Buffer update;
  encode_end_of_rib(Family::ipv4, update);
  Milliseconds at_the_return{};
  send_and_interrupt(line, update.bytes(), [&] { at_the_return = limit(); });
  EXPECT_EQ(at_the_return, 1800ms);
}

TEST_F(AStandIn, DoesNotHideAThreadThatIsBlocked) {
  const StandIn::Line line{stand_in, ours.get(), 2s};
  std::size_t heard_meanwhile = 1;
  std::jthread{[&] {
    std::this_thread::sleep_for(1200ms);
    heard_meanwhile = total_heard();
  }}.join();
  EXPECT_EQ(heard_meanwhile, 0);
}

TEST_F(AStandIn, CoversAThreadThatSleepsUntilItsWritersAreDone) {
  StandIn for_a_sleeper{
      {.worked = [] { return Duration{}; }, .state = [] { return ThreadState::asleep; }}};
  for_a_sleeper.note_wait_for_writers(true);
  const StandIn::Line line{for_a_sleeper, ours.get(), 3s};
  stall_until_keepalive();
  EXPECT_GT(keepalives_heard, 0);
}

TEST_F(AStandIn, DoesNotHideAThreadThatLoops) {
  const StandIn::Line line{stand_in, ours.get(), 2s};
  const Duration work = main_thread_worked();
  spin_until([&] { return main_thread_worked() > work + 600ms; }, 10s);
  const std::size_t before = total_heard();
  spin_until([&] { return total_heard() > before; }, 1s);
  EXPECT_EQ(total_heard(), before);
}

}  // namespace
}  // namespace kestrel
