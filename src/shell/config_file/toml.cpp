#define TOML_IMPLEMENTATION
#include "shell/config_file/toml.hpp"

#include <fmt/core.h>

#include "shell/config_file/error.hpp"

namespace kestrel::config {
namespace {

// The parser recurses once for each part of a dotted key, without a limit of its own.
void refuse_deep_keys(std::string_view text, const std::string& name) {
  constexpr std::size_t most_dots = 200;
  std::size_t line = 1;
  std::size_t dots = 0;
  for (const char byte : text) {
    if (byte == '.' && ++dots > most_dots) {
      throw Error{
          fmt::format("{}:{}: a key or value has more than {} dots", name, line, most_dots)};
    }
    if (byte == '\n') ++line;
    if (byte == '\n' || byte == ',') dots = 0;
  }
}

std::string_view line_of(std::string_view text, std::size_t number) {
  for (; number > 1; --number) text.remove_prefix(text.find('\n') + 1);
  return text.substr(0, text.find('\n'));
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::filesystem::path& path) {
  const std::string name = path.empty() ? "-" : path.string();
  refuse_deep_keys(text, name);
  try {
    return toml::parse(text, name);
  } catch (const toml::parse_error& error) {
    const std::size_t line = error.source().begin.line;
    std::string problem{error.description()};
    const std::string_view words = line_of(text, line);
    if (words.substr(0, words.size() - 1).contains('\r')) {
      problem = lone_cr_problem;
    } else if (words.contains("password")) {
      // The parser's message may quote part of it.
      problem = "not valid TOML; a password goes in quotes, in single ones if it has a backslash";
    } else if (problem.contains("value type") || problem.contains("floating-point")) {
      problem += "; words and addresses go in quotes";
    }
    throw Error{fmt::format("{}:{}: {}", name, line, problem)};
  }
}

}  // namespace kestrel::config
