#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace kestrel {

inline std::string error_text(int error = errno) { return std::generic_category().message(error); }

[[noreturn]] inline void throw_errno(const char* what) {
  throw std::system_error{errno, std::generic_category(), what};
}

// For system calls whose failure leaves nothing to do but report it.
template <typename Result>
Result checked(Result result, const char* what) {
  if (result < 0) throw_errno(what);
  return result;
}

}  // namespace kestrel
