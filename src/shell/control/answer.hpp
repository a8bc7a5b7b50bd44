#pragma once

#include <fmt/format.h>

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/base/time.hpp"

namespace kestrel::control {

// Ends a command, with a message for the operator.
class CommandError : public std::runtime_error {
 public:
  template <typename... Values>
  explicit CommandError(fmt::format_string<Values...> format, Values&&... values)
      : std::runtime_error{fmt::format(format, std::forward<Values>(values)...)} {}
};

// When to ask for more output, or `finished`.
using Resume = std::optional<Instant>;
inline constexpr Resume finished = std::nullopt;

// Appends the next slice of a command's output. It is called only once the client has taken the
// last slice, so a slow client costs one slice of memory and no time. It may be called early.
using Answer = std::move_only_function<Resume(std::string& out, Instant now)>;

inline constexpr std::size_t bytes_in_a_slice = 32 << 10;
inline constexpr Milliseconds slice_length{1};

inline Answer answer_with(std::string text) {
  return [text = std::move(text)](std::string& out, Instant) {
    out += text;
    return finished;
  };
}

}  // namespace kestrel::control
