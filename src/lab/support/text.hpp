#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::lab {

using Words = std::vector<std::string_view>;

std::optional<std::string> try_read_file(const std::filesystem::path& path);
std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view text);
// A reader sees the old contents or the new, never a part.
void replace_file(const std::filesystem::path& path, std::string_view text);

// The non-empty pieces of `text` between any of the separators.
Words split(std::string_view text, std::string_view separators = " \t\r\n");

// The number after `label` in a file such as /proc/meminfo, or 0.
std::uint64_t number_after(std::string_view text, std::string_view label);

}  // namespace kestrel::lab
