#include "shell/io/log.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <string>

namespace kestrel {

namespace {

void write_line(std::string_view text) {
  const auto now = std::chrono::system_clock::now();
  const auto millisecond = now.time_since_epoch() / std::chrono::milliseconds{1} % 1000;
  std::string line = fmt::format("{:%FT%T}.{:03}Z ", fmt::gmtime(now), millisecond);
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    if (byte < 0x20 || byte == 0x7f) {
      line += fmt::format("\\x{:02x}", byte);
    } else {
      line += letter;
    }
  }
  line += '\n';
  [[maybe_unused]] const auto written = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace

void log_line(std::string_view text) {
  static std::atomic<std::size_t> lost = 0;
  // A reader that is merely slow is waited for; one that has stopped must not stop the router.
  constexpr int patience_ms = 100;
  pollfd log{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&log, 1, lost == 0 ? patience_ms : 0) == 0) {
    ++lost;
    return;
  }
  const std::size_t count = lost.exchange(0);
  write_line(count == 0 ? std::string{text}
                        : fmt::format("({} lines were lost to a full log) {}", count, text));
}

}  // namespace kestrel
