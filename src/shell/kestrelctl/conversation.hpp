#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "core/base/time.hpp"

namespace kestrel::ctl {

struct Command {
  std::filesystem::path socket;
  std::vector<std::string> words;
  bool json = false;
  Seconds patience{30};  // with a daemon that says nothing at all
  std::optional<std::string> input;
};

// The daemon's own words for why a command failed.
class Refusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Sends the command, and passes each frame of its output on. Throws unless all of it arrived, and
// ended in success.
void converse(const Command& command, const std::function<void(std::string_view)>& take);
// The same, to a descriptor.
void converse(const Command& command, int output);
void write_all(int output, std::string_view bytes);

}  // namespace kestrel::ctl
