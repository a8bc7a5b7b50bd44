#include "shell/io/reader_watch.hpp"

#include <gtest/gtest.h>

#include "unit/daemon/tcp_pair.hpp"

namespace kestrel {
namespace {

Seconds time_until_lost(const TcpPair& pair) {
  ReaderWatch watch{pair.ours.get()};
  Seconds time = ReaderWatch::interval;
  while (time < Seconds{3600} && !watch.is_lost()) time += ReaderWatch::interval;
  return time;
}

TEST(ReaderWatch, KeepsAReaderThatHasNothingToRead) {
  EXPECT_EQ(time_until_lost(TcpPair{}), Seconds{3600});
}

TEST(ReaderWatch, GivesAClosedWindowEightMinutes) {
  const TcpPair pair{4096};
  const std::vector<char> bytes(1 << 20);
  while (send(pair.ours.get(), bytes.data(), bytes.size(), 0) > 0) {
  }
  const Seconds time = time_until_lost(pair);
  EXPECT_GE(time, Seconds{480});
  EXPECT_LT(time, Seconds{3600});  // a late acknowledgement starts the count again
}

}  // namespace
}  // namespace kestrel
