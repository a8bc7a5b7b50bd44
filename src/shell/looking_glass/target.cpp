#include "shell/looking_glass/target.hpp"

#include <charconv>
#include <ranges>

#include "shell/looking_glass/http_server.hpp"

namespace kestrel::glass {

Target::Target(std::string_view target, bool is_plus_a_space) {
  target = target.substr(0, target.find('?'));
  segments_.emplace_back();
  for (std::size_t at = 0; at < target.size(); ++at) {
    if (target[at] == '/') {
      segments_.emplace_back();
    } else if (target[at] == '%') {
      const std::string_view digits = target.substr(at + 1, 2);
      std::uint8_t byte = 0;
      if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2)
        throw HttpError{HttpStatus::bad_request, "A percent sign needs two hexadecimal digits."};
      segments_.back() += static_cast<char>(byte);
      at += 2;
    } else {
      segments_.back() += is_plus_a_space && target[at] == '+' ? ' ' : target[at];
    }
  }
  std::erase(segments_, "");
}

bool Target::matches(std::string_view pattern) {
  arguments_.clear();
  auto segment = segments_.begin();
  for (const auto part : std::views::split(pattern, '/')) {
    if (segment == segments_.end()) return false;
    if (part.front() == '*') {
      arguments_.push_back(*segment);
    } else if (!std::ranges::equal(part, *segment)) {
      return false;
    }
    ++segment;
  }
  return segment == segments_.end();
}

}  // namespace kestrel::glass
