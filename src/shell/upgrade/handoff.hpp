#pragma once

#include <optional>
#include <string>

#include "core/base/time.hpp"

namespace kestrel::upgrade {

// What a program is told in its environment when it is to take over. Its arguments stay the same.
struct Handoff {
  int state_file = -1;
  int old_program = -1;
  Instant give_up_at;
  std::optional<std::string> failure;  // of the new program, for the old one that returns

  // Takes it out of the environment. Call it before there are threads.
  static std::optional<Handoff> take();
  // As NAME=VALUE. A failure may follow.
  [[nodiscard]] std::string variable() const;
};

// While it exists, an uncaught exception, a fatal signal or the deadline execs the old program with
// the same state. No destructor runs then, so no socket is closed and no farewell is sent.
class SafetyNet {
 public:
  explicit SafetyNet(const Handoff& handoff);
  SafetyNet(const SafetyNet&) = delete;
  SafetyNet& operator=(const SafetyNet&) = delete;
  SafetyNet(SafetyNet&&) = delete;
  SafetyNet& operator=(SafetyNet&&) = delete;
  ~SafetyNet();

  // The deadline counts only from this call on, and may strike within it.
  static void enforce_deadline();
};

}  // namespace kestrel::upgrade
