#pragma once

#include <functional>

#include "core/base/time.hpp"

namespace kestrel {

// Whether the host is *overloaded* by Kestrels: we have lately had to wait long for a core that we
// share with many of them. Our neighbors are then likely as slow, through no fault of theirs.
// A wait for other programs says nothing about neighbors (journal/waves-under-overload.md).
class Overload {
 public:
  explicit Overload(std::function<bool()> is_among_many = count_kestrels)
      : is_among_many_{std::move(is_among_many)} {}

  // `waited` is all the time that the daemon has so far waited for a core.
  void sample(Duration waited, Instant now);
  [[nodiscard]] bool holds_at(Instant now) const { return now < until_; }

 private:
  static bool count_kestrels();

  std::function<bool()> is_among_many_;
  bool was_among_many_ = false;
  Duration waited_{};
  Instant next_count_ = Instant::min();
  Instant until_ = Instant::min();
};

}  // namespace kestrel
