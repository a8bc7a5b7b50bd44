#include "lab/support/text.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>

#include "core/base/file_descriptor.hpp"
#include "lab/support/refusal.hpp"
#include "shell/io/system_error.hpp"

namespace kestrel::lab {

std::optional<std::string> try_read_file(const std::filesystem::path& path) {
  const FileDescriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return std::nullopt;
  std::string text;
  std::array<char, 8192> block{};
  while (true) {
    const auto count = read(file.get(), block.data(), block.size());
    if (count < 0) return std::nullopt;
    if (count == 0) return text;
    text.append(block.data(), static_cast<std::size_t>(count));
  }
}

std::string read_file(const std::filesystem::path& path) {
  auto text = try_read_file(path);
  if (!text) refuse("cannot read {}: {}", path.string(), error_text());
  return std::move(*text);
}

void write_file(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file{path, std::ios::binary};
  file << text;
  file.close();
  if (!file) refuse("cannot write {}: {}", path.string(), error_text());
}

void replace_file(const std::filesystem::path& path, std::string_view text) {
  const std::filesystem::path draft = path.string() + ".new";
  write_file(draft, text);
  std::filesystem::rename(draft, path);
}

Words split(std::string_view text, std::string_view separators) {
  Words words;
  for (auto start = text.find_first_not_of(separators); start != std::string_view::npos;) {
    const auto end = std::min(text.find_first_of(separators, start), text.size());
    words.push_back(text.substr(start, end - start));
    start = text.find_first_not_of(separators, end);
  }
  return words;
}

std::uint64_t number_after(std::string_view text, std::string_view label) {
  const auto found = text.find(label);
  if (found == std::string_view::npos) return 0;
  text.remove_prefix(std::min(text.find_first_not_of(" \t", found + label.size()), text.size()));
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

}  // namespace kestrel::lab
