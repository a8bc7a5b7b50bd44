#pragma once

#include <string>
#include <vector>

namespace kestrel::glass {

// The path of a request. Its query is ignored. Throws HttpError.
class Target {
 public:
  // PHP writes a space as a plus sign, even in a path.
  Target(std::string_view target, bool is_plus_a_space);

  // Tries a pattern such as "routes/table/*". What each star stood for is then an argument.
  bool matches(std::string_view pattern);
  [[nodiscard]] const std::string& argument(std::size_t index) const {
    return arguments_.at(index);
  }

 private:
  std::vector<std::string> segments_;
  std::vector<std::string> arguments_;
};

}  // namespace kestrel::glass
