#include "shell/io/main_thread.hpp"

#include <fcntl.h>

#include <array>
#include <charconv>
#include <string_view>

#include "core/base/file_descriptor.hpp"

namespace kestrel {
namespace {

using Text = std::array<char, 64>;

std::string_view read_start(const char* path, Text& text) {
  const FileDescriptor file{open(path, O_RDONLY | O_CLOEXEC)};
  const ssize_t size = file ? read(file.get(), text.data(), text.size()) : 0;
  return {text.data(), size < 0 ? 0 : static_cast<std::size_t>(size)};
}

Duration leading_nanoseconds(std::string_view text) {
  std::int64_t count = 0;
  std::from_chars(text.begin(), text.end(), count);
  return std::chrono::nanoseconds{count};
}

}  // namespace

ThreadTimes main_thread_times() {
  Text text{};
  const std::string_view fields = read_start("/proc/self/schedstat", text);
  return {leading_nanoseconds(fields), leading_nanoseconds(fields.substr(fields.find(' ') + 1))};
}

bool is_main_thread_asleep() {
  Text text{};
  const std::string_view fields = read_start("/proc/self/stat", text);
  return fields.substr(fields.rfind(')') + 1).starts_with(" S");
}

}  // namespace kestrel
