#pragma once

#include "core/router/neighbor.hpp"
#include "shell/control/request.hpp"

namespace kestrel::control {

struct Finding {
  std::string_view code;
  std::string finding;  // a sentence
  std::string advice;   // likewise
  const Neighbor* neighbor = nullptr;
  std::optional<Prefix> prefix;
  // A healthy router is in this state for a moment too, as a session is down just after a start. So
  // it is reported only if its check still finds something of that neighbor after Doctor::patience.
  bool may_pass = false;
};

// One call of a check.
struct Look {
  void report(Finding finding) { findings.push_back(std::move(finding)); }

  Instant now;
  bool is_last = false;  // the doctor's patience is over
  std::vector<Finding> findings;
};

// The command `doctor`. To add a finding, add a check.
class Doctor {
 public:
  // Each command works with copies, so a mutable one can compare a look with its earlier ones.
  using Check = std::function<void(Look&)>;

  static constexpr Seconds patience{5};

  void add(Check check) { checks_.push_back(std::move(check)); }
  // The answer is empty if nothing is wrong. kestrelctl's exit status rests on that.
  [[nodiscard]] Answer examine(Request& request) const;

 private:
  std::vector<Check> checks_;
};

}  // namespace kestrel::control
