#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/base/time.hpp"

namespace kestrel::ctl {

struct Command {
  std::filesystem::path socket;
  std::vector<std::string> words;
  bool json = false;
  Seconds patience{30};  // with a daemon that says nothing at all
};

// Sends the command and copies its output to a descriptor. Throws unless all of it arrived, was
// written, and ended in success.
void converse(const Command& command, int output);

}  // namespace kestrel::ctl
