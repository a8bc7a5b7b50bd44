#include "shell/kestreld/stand_in.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "core/base/buffer.hpp"
#include "core/base/file_descriptor.hpp"
#include "core/wire/message.hpp"
#include "shell/io/main_thread.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

// The test's thread plays the router's. Spinning for a moment looks like waiting for a processor.
struct AStandIn : testing::Test {
  AStandIn() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    ours = FileDescriptor{ends[0]};
    theirs = FileDescriptor{ends[1]};
    encode_keepalive(keepalive);
  }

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

  FileDescriptor ours;
  FileDescriptor theirs;
  Buffer keepalive;
  Buffer heard;
  StandIn stand_in;
};

TEST_F(AStandIn, LeavesTheStreamWholeAroundProbes) {
  {
    StandIn::Line line{stand_in, ours.get(), 400ms};
    for (std::size_t at = 0; at < 5; ++at) line.send(keepalive.bytes().subspan(at, 1));
    spin_until([&] { return total_heard() > 5; }, 10s);
    line.send(keepalive.bytes().subspan(5));
  }
  ASSERT_GE(total_heard(), 2 * header_size);
  for (std::size_t at = 0; at < heard.size(); ++at) {
    ASSERT_EQ(heard.bytes()[at], keepalive.bytes()[at % header_size]) << at;
  }
  EXPECT_EQ(heard.size() % header_size, 0);
}

TEST_F(AStandIn, PutsNothingIntoAHalfWrittenMessage) {
  StandIn::Line line{stand_in, ours.get(), 200ms};
  const auto sent = line.send(std::vector<std::uint8_t>(16 << 20));
  spin_until([&] { return std::cmp_greater(total_heard(), sent); }, 300ms);
  EXPECT_EQ(total_heard(), sent);
}

TEST_F(AStandIn, DoesNotHideAThreadThatIsBlocked) {
  const StandIn::Line line{stand_in, ours.get(), 1s};
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(total_heard(), 0);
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
