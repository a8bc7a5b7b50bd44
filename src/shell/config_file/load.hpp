#pragma once

#include <expected>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "core/config/config.hpp"

namespace kestrel {

// A file to read in place of the main file or an included one, which need not exist yet.
struct Draft {
  std::filesystem::path replaced;
  std::filesystem::path file;

  [[nodiscard]] bool replaces(const std::filesystem::path& path) const;
  // The name under which it is parsed. Errors show it, and relative paths start beside it.
  [[nodiscard]] std::filesystem::path name() const;
};

// Reads a configuration file and the files that it names. An error reads "FILE:LINE: what is
// wrong". Any thread may call it. `running` only saves work, where little has changed since.
std::expected<Config, std::string> load_config(const std::filesystem::path& path,
                                               const std::optional<Draft>& draft = {},
                                               const Config* running = nullptr);

// The same for text already read. `path` names it in errors, and relative paths start beside it.
std::expected<Config, std::string> parse_config(std::string_view text,
                                                const std::filesystem::path& path,
                                                const std::optional<Draft>& draft = {},
                                                const Config* running = nullptr);

// Only the file's [fib], whatever is wrong with its other keys or with the files that they name.
std::expected<std::optional<FibConfig>, std::string> load_fib_config(
    const std::filesystem::path& path);

}  // namespace kestrel
