#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "core/base/file_descriptor.hpp"

namespace kestrel::config {

// A regular file of UTF-8 text, read in blocks so that its size costs no memory. Throws Error.
class TextFile {
 public:
  // Whole lines, and the number of the first.
  struct Stretch {
    std::string_view lines;
    std::size_t number = 1;
  };

  explicit TextFile(std::filesystem::path path);

  // The first byte that is not white space, or 0 if the first block has none.
  [[nodiscard]] char first_character() const;
  std::string read_all(std::size_t limit);
  // Visits each line that has content, without its `#` comment and the white space around it.
  // An Error from `visit` gains the file's name and the line's number.
  void for_each_line(const std::function<void(std::string_view)>& visit);
  // The same in two steps. The lines' own text says where a stretch ends, so an edit changes only
  // those around it.
  void for_each_stretch(const std::function<void(Stretch)>& visit);
  void for_each_line(Stretch stretch, const std::function<void(std::string_view)>& visit) const;

 private:
  void open_on_disk();
  bool read_block();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::string unread_;
  std::string_view kept_;              // the rest of the text, if it does not come from the disk
  std::shared_ptr<std::string> copy_;  // see source_files.hpp
};

// The lines of a text that comes in parts, read as a TextFile reads them.
class TextLines {
 public:
  // The name is for errors, and must outlive it.
  explicit TextLines(std::string_view name) : name_{name} {}

  // Takes some lines off the front of the text, which must have over 64 KiB unless it is the end.
  void visit_some(std::string& unread, const std::function<void(std::string_view)>& visit);

 private:
  std::string_view name_;
  std::size_t number_ = 1;
};

constexpr bool is_blank(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }

constexpr std::string_view trimmed(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

// Removes and returns the first word of trimmed text, which stays trimmed.
constexpr std::string_view take_word(std::string_view& text) {
  std::size_t size = 0;
  while (size < text.size() && !is_blank(text[size])) ++size;
  const std::string_view word = text.substr(0, size);
  text = trimmed(text.substr(size));
  return word;
}

}  // namespace kestrel::config
