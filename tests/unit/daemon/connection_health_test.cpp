#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/tcp.h>

#include <thread>

#include "unit/daemon/tcp_pair.hpp"

namespace kestrel {
namespace {

using namespace std::chrono_literals;

// The neighbor reads nothing.
struct AFloodedConnection : testing::Test, TcpPair {
  AFloodedConnection() : TcpPair{16 << 10} { set_neighbor_options(ours.get(), SessionConfig{}); }

  void flood() const {
    const std::vector<std::uint8_t> bytes(1 << 20);
    ASSERT_GT(send(ours.get(), bytes.data(), bytes.size(), 0), 0);
  }
  void cut() const {
    sock_filter drop BPF_STMT(BPF_RET | BPF_K, 0);
    ASSERT_TRUE(set_option(theirs.get(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop}));
  }
  [[nodiscard]] tcp_info info() const {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(ours.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
  }
  [[nodiscard]] bool comes_to(bool is_awaiting_ack) const {
    for (const Instant end = Clock::now() + 30s; Clock::now() < end;) {
      if (health_of(ours.get()).is_awaiting_ack == is_awaiting_ack) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }
};

TEST_F(AFloodedConnection, AwaitsAnAnswerWhenCutWithLessThanASegmentOfWindow) {
  const std::vector<std::uint8_t> bytes(2000);
  while (info().tcpi_snd_wnd >= info().tcpi_snd_mss) {
    send(ours.get(), bytes.data(), bytes.size(), 0);
    ASSERT_TRUE(comes_to(false));
  }
  ASSERT_GT(info().tcpi_snd_wnd, 0);
  cut();
  flood();
  EXPECT_TRUE(comes_to(true));
}

TEST_F(AFloodedConnection, AwaitsAnAnswerBehindAClosedWindowOnlyOnceItIsCut) {
  flood();
  ASSERT_TRUE(comes_to(false));
  cut();
  EXPECT_TRUE(comes_to(true));
}

}  // namespace
}  // namespace kestrel
