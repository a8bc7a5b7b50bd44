#pragma once

#include <ctime>

#include "core/base/time.hpp"

namespace kestrel::bfd {

// A look for another BFD daemon walks every socket of the host on BFD's ports, under one lock.
// Among thousands, looks at a fixed rate would take all cores, so they get a thousandth of our
// time.
class RivalLookout {
 public:
  // False without a look, if it is too soon for one.
  template <typename Look>
  bool sees_rival(Instant now, const Look& has_rival) {
    using ProcessorTicks = std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>;
    if (now < next_look_) return false;
    const std::clock_t before = std::clock();
    const bool is_seen = has_rival();
    next_look_ = now + 1000 * ProcessorTicks{std::clock() - before};
    return is_seen;
  }

 private:
  Instant next_look_;
};

}  // namespace kestrel::bfd
