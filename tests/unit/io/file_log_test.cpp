#include "shell/io/file_log.hpp"

#include <gtest/gtest.h>

#include <future>

namespace kestrel {
namespace {

TEST(FileLog, AFrozenDiskCostsOnlyTheLinesThatFindNoRoom) {
  std::promise<void> thaw;
  std::string taken;
  std::string written;
  {
    FileLog log{[&, thawed = thaw.get_future().share()](std::string_view lines) {
      thawed.wait();
      written += lines;
      return lines.size();
    }};
    for (int number = 0; taken.size() < 4 * FileLog::most_waiting_bytes; ++number) {
      const std::string line = std::to_string(number) + '\n';
      if (!log.add(line, Clock::now() + Milliseconds{1})) break;
      taken += line;
    }
    thaw.set_value();
  }
  EXPECT_GE(taken.size(), FileLog::most_waiting_bytes);
  EXPECT_LT(taken.size(), 3 * FileLog::most_waiting_bytes);
  EXPECT_EQ(written, taken);
}

TEST(FileLog, ALineThatAFullDiskCutShortIsFinishedLater) {
  std::string written;
  {
    FileLog log{[&](std::string_view lines) {
      if (written.empty()) lines = lines.substr(0, 3);
      written += lines;
      return lines.size();
    }};
    log.add("first\n", Clock::now());
    log.flush(Clock::now() + Seconds{60});
    log.add("second\n", Clock::now());
  }
  EXPECT_EQ(written, "first\nsecond\n");
}

}  // namespace
}  // namespace kestrel
