#pragma once

#include <exception>

namespace kestrel::lab {

struct Interrupted : std::exception {
  [[nodiscard]] const char* what() const noexcept override { return "interrupted"; }
};

// From now on SIGINT, SIGTERM and SIGHUP only raise a flag, so that destructors get to clean up.
void catch_interruptions();
void throw_if_interrupted();

}  // namespace kestrel::lab
