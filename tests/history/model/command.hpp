// An `announce` or a `withdraw`, and its form in a record.
#pragma once

#include "model/record.hpp"

namespace history {

struct Command {
  PrefixId prefix = 0;
  bool withdraws = false;
  std::vector<std::string> communities;
  int lease_seconds = 0;  // 0 for none

  [[nodiscard]] std::vector<std::string> words(const Prefixes& prefixes) const;
};

Bytes payload_of(const Command& command);
Command read_command(const Event& event);

}  // namespace history
