#pragma once

#include <cstddef>
#include <utility>

#include "core/base/time.hpp"

namespace kestrel {

// Links to several networks have failed, and many routes have gone since, as in a partition.
class Storm {
 public:
  void note_several_cuts(Instant now) {
    if (now < std::exchange(until_, now + memory)) return;
    young_until_ = now + youth;
    lost_ = 0;
  }
  void note_loss(std::size_t prefixes) { lost_ += prefixes; }

  [[nodiscard]] bool is_raging(Instant now) const { return now < until_ && lost_ >= least_loss; }
  // The deadlines that count from the cuts are yet to be kept.
  [[nodiscard]] bool is_young(Instant now) const { return now < young_until_ && is_raging(now); }

 private:
  // Its blames are news again every few seconds, and must not make it young again.
  static constexpr Duration memory = Seconds{10};
  static constexpr Duration youth = Seconds{6};
  static constexpr std::size_t least_loss = 4096;

  Instant until_;
  Instant young_until_;
  std::size_t lost_ = 0;
};

}  // namespace kestrel
