#include "shell/kestreld/packing.hpp"

#include <algorithm>
#include <utility>

#include "shell/io/crowding.hpp"
#include "shell/io/log.hpp"

namespace kestrel {

Packing::Packing(EventLoop& loop, std::function<void(bool)> changed)
    : changed_{std::move(changed)}, timer_{loop, [this] { count(); }} {
  timer_.set(Clock::now());
}

// Often at first, since those that start with us may not be there yet.
void Packing::count() {
  constexpr Duration longest_pause = Seconds{600};
  const bool is_packed = has_more_namesakes_on_a_core_than(most_daemons_on_a_core, Census::rough);
  pause_ = is_packed ? longest_pause : std::min(4 * pause_, longest_pause);
  timer_.set(Clock::now() + pause_);
  if (std::exchange(is_packed_, is_packed) == is_packed) return;
  log_line(is_packed ? "the host is packed with Kestrels, so BFD rests and waves start sooner"
                     : "the host is no longer packed with Kestrels");
  changed_(is_packed);
}

}  // namespace kestrel
