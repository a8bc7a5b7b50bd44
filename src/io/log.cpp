#include "io/log.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <string>

namespace kestrel {

void log_line(std::string_view text) {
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

}  // namespace kestrel
