#pragma once

#include <functional>

#include "shell/io/event_loop.hpp"

namespace kestrel {

// Whether the host is *packed* with so many Kestrels that each gets about a hundredth of a core.
// Rates and waits that suit a router with its own processor then fail (journal/ten-thousand.md).
class Packing {
 public:
  static constexpr int most_daemons_on_a_core = 85;

  // `changed` is called from the loop, and not for a host that is never packed.
  Packing(EventLoop& loop, std::function<void(bool is_packed)> changed);

  [[nodiscard]] bool is_packed() const { return is_packed_; }

 private:
  void count();

  std::function<void(bool)> changed_;
  bool is_packed_ = false;
  Duration pause_ = Seconds{1};
  EventLoop::Timer timer_;
};

}  // namespace kestrel
