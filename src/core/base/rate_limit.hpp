#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace kestrel {

// Allows a burst, and then one event each interval.
class RateLimit {
 public:
  constexpr RateLimit(unsigned burst, Duration interval)
      : interval_{interval}, burst_length_{interval * burst} {}

  bool allow(Instant now) {
    const Instant paid_until = std::max(paid_until_, now) + interval_;
    if (paid_until - now > burst_length_) return false;
    paid_until_ = paid_until;
    return true;
  }
  void carry(auto& archive) { archive("paid until", paid_until_); }

 private:
  Duration interval_;
  Duration burst_length_;
  Instant paid_until_;
};

}  // namespace kestrel
