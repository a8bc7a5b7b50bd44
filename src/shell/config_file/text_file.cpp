#include "shell/config_file/text_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "shell/config_file/error.hpp"
#include "shell/config_file/source_files.hpp"
#include "shell/io/reading_progress.hpp"

namespace kestrel::config {
namespace {

constexpr std::size_t block_size = std::size_t{32} * 1024;
constexpr std::size_t longest_line = std::size_t{64} * 1024;
constexpr std::size_t most_reserved = std::size_t{64} << 20U;
constexpr std::size_t usual_lines_in_a_stretch = 32;

Error cannot_read(const std::filesystem::path& path, std::string_view why) {
  return Error{fmt::format("cannot read {}: {}", path.string(), why)};
}

Error too_long(std::string_view name, std::size_t number) {
  return Error{fmt::format("{}:{}: the line is longer than 64 KiB", name, number)};
}

// Where the text begins in its first block.
std::size_t start_of_text(const std::filesystem::path& path, std::string_view block) {
  if (block.contains('\0')) throw cannot_read(path, "not UTF-8 text; save it as UTF-8");
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  return block.starts_with(byte_order_mark) ? byte_order_mark.size() : 0;
}

// Returns the number of the next line.
std::size_t visit_lines(std::string_view name, TextFile::Stretch stretch,
                        const std::function<void(std::string_view)>& visit) {
  auto& [rest, number] = stretch;
  std::string_view line;
  try {
    for (; !rest.empty(); ++number) {
      const std::size_t size = std::min(rest.find('\n'), rest.size() - 1) + 1;
      line = trimmed(rest.substr(0, size));
      rest.remove_prefix(size);
      if (line.contains('\r')) throw Error{lone_cr_problem};
      line = trimmed(line.substr(0, line.find('#')));
      if (!line.empty()) visit(line);
    }
  } catch (const Error& error) {
    const bool is_ascii = std::ranges::all_of(line, [](unsigned char byte) { return byte < 0x80; });
    throw Error{fmt::format(
        "{}:{}: {}{}", name, number, error.what(),
        is_ascii ? "" : "; the line has a character that is not ASCII, such as a no-break space")};
  }
  return number;
}

}  // namespace

// O_NONBLOCK, because opening a pipe would wait for ever.
void TextFile::open_on_disk() {
  file_ = FileDescriptor{::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)};
  struct stat status{};
  if (!file_ || ::fstat(file_.get(), &status) < 0) {
    throw cannot_read(path_, std::generic_category().message(errno));
  }
  if (!S_ISREG(status.st_mode)) throw cannot_read(path_, "not a regular file");
  if (SourceFiles* files = sources().to_keep) {
    files->texts[path_] = copy_ = std::make_shared<std::string>();
    // Growing would copy it three times. A file that is far too large gets its own error.
    copy_->reserve(std::min<std::size_t>(status.st_size, most_reserved));
  }
}

TextFile::TextFile(std::filesystem::path path) : path_{std::move(path)} {
  if (const SourceFiles* files = sources().to_read) {
    const auto text = files->texts.find(path_);
    if (text == files->texts.end()) throw cannot_read(path_, "the running settings lack it");
    kept_ = *text->second;
  } else {
    open_on_disk();
  }
  read_block();
  unread_.erase(0, start_of_text(path_, unread_));
}

bool TextFile::read_block() {
  if (!file_) {
    const std::string_view block = kept_.substr(0, block_size);
    kept_.remove_prefix(block.size());
    unread_ += block;
    return !block.empty();
  }
  const std::size_t kept = unread_.size();
  unread_.resize(kept + block_size);
  const ssize_t count = ::read(file_.get(), &unread_[kept], block_size);
  note_reading_progress();
  if (count < 0) throw cannot_read(path_, std::generic_category().message(errno));
  unread_.resize(kept + static_cast<std::size_t>(count));
  if (copy_ != nullptr) copy_->append(unread_, kept);
  if (copy_ != nullptr && count == 0) copy_->shrink_to_fit();
  return count > 0;
}

char TextFile::first_character() const {
  const std::string_view text = trimmed(unread_);
  return text.empty() ? '\0' : text.front();
}

std::string TextFile::read_all(std::size_t limit) {
  while (read_block()) {
    if (unread_.size() > limit) {
      throw cannot_read(path_, fmt::format("larger than {} MiB", limit >> 20U));
    }
  }
  return std::move(unread_);
}

void TextFile::for_each_line(const std::function<void(std::string_view)>& visit) {
  for_each_stretch([&](Stretch stretch) { for_each_line(stretch, visit); });
}

void TextFile::for_each_stretch(const std::function<void(Stretch)>& visit) {
  std::size_t first_number = 1;
  std::size_t number = 1;
  std::size_t line = 0;
  for (bool more = true; more;) {
    more = read_block();
    if (!more) unread_ += '\n';
    const std::string_view text = unread_;
    std::size_t start = 0;
    const auto end_stretch = [&] {
      visit({text.substr(start, line - start), std::exchange(first_number, number)});
      start = line;
    };
    for (std::size_t end = 0; (end = text.find('\n', line)) != std::string_view::npos;) {
      const bool is_last = XXH3_64bits(&text[line], end - line) % usual_lines_in_a_stretch == 0;
      line = end + 1;
      ++number;
      if (is_last || line - start >= block_size) end_stretch();
    }
    const bool is_too_long = text.size() - line > longest_line;
    if (!more || is_too_long) end_stretch();
    if (is_too_long) throw too_long(path_.native(), number);
    unread_.erase(0, start);
    line -= start;
  }
}

void TextFile::for_each_line(Stretch stretch,
                             const std::function<void(std::string_view)>& visit) const {
  visit_lines(path_.native(), stretch, visit);
}

void TextLines::visit_some(std::string& unread,
                           const std::function<void(std::string_view)>& visit) {
  std::string_view text = unread;
  if (number_ == 1) text.remove_prefix(start_of_text(name_, text.substr(0, block_size)));
  if (text.size() > longest_line) {
    const std::size_t end = text.rfind('\n', longest_line);
    if (end == std::string_view::npos) throw too_long(name_, number_);
    text = text.substr(0, end + 1);
  }
  number_ = visit_lines(name_, {text, number_}, visit);
  unread.erase(0, text.data() + text.size() - unread.data());
}

}  // namespace kestrel::config
