#define TOML_IMPLEMENTATION
#include "shell/config_file/toml.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "shell/config_file/error.hpp"

namespace kestrel::config {
namespace {

// The size of the string or comment that `text` starts with. One that is not closed ends with its
// line, where the parser stops too.
std::size_t size_of_quoted(std::string_view text) {
  const char quote = text.front();
  if (quote == '#') return std::min(text.find('\n'), text.size());
  const std::string triple(3, quote);
  const bool has_lines = text.starts_with(triple);
  for (std::size_t at = has_lines ? 3 : 1; at < text.size(); ++at) {
    if (quote == '"' && text[at] == '\\') {
      ++at;
    } else if (has_lines && text.substr(at).starts_with(triple)) {
      // Up to two more quotes belong to the string.
      return std::min({text.find_first_not_of(quote, at), at + 5, text.size()});
    } else if (!has_lines && (text[at] == quote || text[at] == '\n')) {
      return at + 1;
    }
  }
  return text.size();
}

// The parser recurses once for each part of a dotted key, without a limit of its own. A key in an
// inline table counts together with those around it.
void refuse_deep_keys(std::string_view text, const std::string& name) {
  constexpr std::uint8_t most_dots = 200;
  std::vector<std::uint8_t> around{0};  // the count at each open bracket
  std::uint8_t dots = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char byte = text[at];
    if (byte == '"' || byte == '\'' || byte == '#') {
      at += size_of_quoted(text.substr(at)) - 1;
    } else if (byte == '[' || byte == '{') {
      around.push_back(dots);
    } else if ((byte == ']' || byte == '}') && around.size() > 1) {
      around.pop_back();
    } else if (byte == '\n' || byte == ',') {
      dots = around.back();
    } else if (byte == '.' && ++dots > most_dots) {
      throw Error{fmt::format("{}:{}: a key has more than {} dots", name,
                              1 + std::ranges::count(text.substr(0, at), '\n'), most_dots)};
    }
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
    } else if (words.contains("secret")) {
      problem = "not valid TOML; secret_file takes the name of a file, in quotes";
    } else if (problem.contains("value type") || problem.contains("floating-point")) {
      problem += "; words and addresses go in quotes";
    }
    throw Error{fmt::format("{}:{}: {}", name, line, problem)};
  }
}

}  // namespace kestrel::config
