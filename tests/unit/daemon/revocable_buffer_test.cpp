#include "shell/kestreld/revocable_buffer.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "unit/daemon/tcp_pair.hpp"

namespace kestrel {
namespace {

TEST(RevocableBuffer, LeavesTheSocketsCountFinalWhereverTheCallIs) {
  const TcpPair pair;
  const std::vector<std::uint8_t> bytes(20'000);
  RevocableBuffer buffer;
  for (int round = 0; round < 100; ++round) {
    const Bytes copy = buffer.fill(bytes);
    const std::uint64_t before = bytes_written(pair.ours.get());
    std::jthread sender{[&] {
      std::vector<std::uint8_t> sink(bytes.size());
      while (send(pair.ours.get(), copy.data(), copy.size(), 0) > 0 || errno == EAGAIN)
        recv(pair.theirs.get(), sink.data(), sink.size(), 0);
      EXPECT_EQ(errno, EFAULT);
    }};
    while (bytes_written(pair.ours.get()) == before) std::this_thread::yield();
    buffer.revoke();
    const std::uint64_t count = bytes_written(pair.ours.get());
    sender.join();
    ASSERT_EQ(bytes_written(pair.ours.get()), count);
    buffer.restore();
  }
}

}  // namespace
}  // namespace kestrel
