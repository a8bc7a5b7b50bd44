#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "shell/control/answer.hpp"

namespace kestrel::control {

// The bytes that follow a request's line. They come in parts, so that their size costs no memory.
struct Upload {
  // The answer is called only when so much has come, or all. It erases what it has read.
  static constexpr std::size_t part_size = 96 << 10;
  std::string unread;
  std::size_t missing = 0;
};

// A command's words, which its handler takes one by one. Every member throws CommandError.
class Request {
 public:
  explicit Request(std::string_view line);

  // Takes the command's name if the words begin with it.
  bool take_command(std::string_view name);
  bool take_flag(std::string_view name);
  std::optional<std::string_view> take_option(std::string_view name);
  std::optional<Duration> take_seconds(std::string_view option);
  // `what` names it in the error if it is missing.
  std::string_view take(std::string_view what);
  // Unless a command takes it, it is never read.
  std::shared_ptr<Upload> take_input();
  // Call it before acting, so that a mistyped command does nothing.
  void expect_end() const;
  [[nodiscard]] bool at_end() const { return next_ == words_.size(); }
  [[nodiscard]] std::string rest() const;

  bool json = false;
  int socket = -1;  // by which it came
  std::optional<std::size_t> input_size;
  std::shared_ptr<Upload> taken_input;
  // Has the answer asked for more at once. Valid for as long as the answer lives.
  std::function<void()> wake;
  // From this call on, the answer is run to its end even if the client hangs up. Valid as long.
  std::function<void()> commit = [] {};

 private:
  std::vector<char> text_;
  std::vector<std::string_view> words_;
  std::size_t next_ = 0;
};

// Shortened and in quotes, for an error message.
std::string quote(std::string_view word);

}  // namespace kestrel::control
