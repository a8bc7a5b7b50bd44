#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace kestrel::lab {

// The lab cannot do what was asked. The message is written for the user.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Refusal{fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace kestrel::lab
