#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace kestrel::bfd {

// Whether a session has gone without a stall for long enough to run quickly (journal/quick-bfd.md).
class Calm {
 public:
  void note_start(Instant now) { from_ = std::max(from_, now + after_a_start); }
  void note_stall(Instant now) { from_ = now + after_a_stall; }
  [[nodiscard]] bool holds(Instant now) const { return now >= from_; }

 private:
  static constexpr Duration after_a_start = Seconds{5};
  static constexpr Duration after_a_stall = Seconds{30};

  Instant from_;
};

}  // namespace kestrel::bfd
