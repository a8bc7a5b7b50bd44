#include "shell/control/request.hpp"

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/number.hpp"
#include "shell/control/socket/protocol.hpp"

namespace kestrel::control {

// The words go straight into one block, since there may be a few hundred thousand.
Request::Request(std::string_view line) {
  using Parsed = nlohmann::json;
  const auto malformed = [] {
    return CommandError{R"(a request is one line such as {{"words":["show","summary"]}})"};
  };
  text_.reserve(line.size());
  bool is_in_words = false;
  // Nothing else is kept: the parser searches a container for each part of it that ends.
  const auto keep = [&](int depth, Parsed::parse_event_t event, Parsed& value) {
    using Event = Parsed::parse_event_t;
    if (depth == 0) {
      if (event == Event::array_start) throw malformed();
      return true;
    }
    if (depth == 1) {
      if (event == Event::object_start || (event == Event::array_start && !is_in_words))
        throw malformed();
      if (event != Event::key) return true;
      is_in_words = value == "words";
      return is_in_words || value == "json" || value == "input";
    }
    if (!value.is_string()) throw malformed();
    const auto& word = value.get_ref<const std::string&>();
    words_.emplace_back(text_.data() + text_.size(), word.size());
    text_.insert(text_.end(), word.begin(), word.end());
    return false;
  };
  const Parsed parsed = Parsed::parse(line, keep, false);
  if (!parsed.is_object() || words_.empty()) throw malformed();
  json = parsed.value("json", Parsed{}) == true;
  if (const auto size = parsed.find("input"); size != parsed.end()) {
    if (!size->is_number_unsigned()) throw CommandError{R"("input" is a number of bytes)"};
    input_size = size->get<std::size_t>();
  }
}

std::shared_ptr<Upload> Request::take_input() {
  if (!input_size) {
    throw CommandError{R"(the file's bytes must follow the request, with their number in "input")"};
  }
  if (input_size > largest_input)
    throw CommandError{"a file may have at most {} MiB", largest_input >> 20};
  return taken_input = std::make_shared<Upload>("", *input_size);
}

bool Request::take_command(std::string_view name) {
  std::size_t at = next_;
  for (const auto part : std::views::split(name, ' ')) {
    if (at == words_.size() || !std::ranges::equal(words_[at], part)) return false;
    ++at;
  }
  next_ = at;
  return true;
}

bool Request::take_flag(std::string_view name) {
  const auto found = std::find(words_.begin() + next_, words_.end(), name);
  if (found == words_.end()) return false;
  words_.erase(found);
  return true;
}

std::optional<std::string_view> Request::take_option(std::string_view name) {
  const auto found = std::find(words_.begin() + next_, words_.end(), name);
  if (found == words_.end()) return std::nullopt;
  if (found + 1 == words_.end()) throw CommandError{"{} needs a value", name};
  const std::string_view value = found[1];
  words_.erase(found, found + 2);
  return value;
}

std::optional<Duration> Request::take_seconds(std::string_view option) {
  constexpr double day = 86400;
  const auto word = take_option(option);
  if (!word) return std::nullopt;
  const double seconds = parse_number<double>(*word).value_or(-1);
  if (!(seconds >= 0 && seconds <= day)) {
    throw CommandError{"{} takes 0 to {} seconds, not {}", option, day, quote(*word)};
  }
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

std::string_view Request::take(std::string_view what) {
  if (at_end()) throw CommandError{"{} is missing", what};
  return words_[next_++];
}

void Request::expect_end() const {
  if (!at_end()) throw CommandError{"unexpected {}; see kestrelctl --help", quote(rest())};
}

std::string Request::rest() const {
  return fmt::to_string(fmt::join(words_.begin() + next_, words_.end(), " "));
}

std::string quote(std::string_view word) {
  constexpr std::size_t longest = 80;
  return fmt::format("{:?}{}", word.substr(0, longest), word.size() > longest ? "..." : "");
}

}  // namespace kestrel::control
