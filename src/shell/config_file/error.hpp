#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

namespace kestrel::config {

// Unwinds the readers up to load_config(), which returns it as a value.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr const char* lone_cr_problem = "lines must end with LF or CR LF, not CR alone";

// Text from a file, quoted and cut short for a message.
inline std::string excerpt(std::string_view text) {
  constexpr std::size_t longest = 60;
  std::string result = "\"";
  for (const char byte : text.substr(0, longest)) result += byte >= ' ' && byte <= '~' ? byte : '?';
  return result + (text.size() > longest ? "...\"" : "\"");
}

}  // namespace kestrel::config
