#pragma once

#include "sim/world/network.hpp"

namespace kestrel::sim {

// What BFD at 300 ms x 3 makes of a link, without simulating its packets. Call it when they begin
// or cease to pass. Both ends soon learn of a loss in either direction.
inline void set_bfd_passing(World& world, Cable& cable, bool passes,
                            const std::function<void()>& changed) {
  constexpr Duration interval = Milliseconds{300};
  Bfd& bfd = *cable.bfd;
  if (std::exchange(bfd.passes, passes) == passes) return;
  const auto later = [&](Duration delay, Heartbeat heartbeat) {
    world.after(delay, [&bfd, &world, changed, heartbeat, epoch = bfd.epoch] {
      if (epoch != bfd.epoch) return;
      bfd.heartbeat = heartbeat;
      if (heartbeat == Heartbeat::heard)
        std::tie(bfd.heard_from, bfd.heard_until) = std::pair{world.now(), never};
      changed();
    });
  };
  ++bfd.epoch;
  bfd.heard_until = std::min(bfd.heard_until, world.now());
  const bool is_down = bfd.heartbeat == Heartbeat::absent;
  const Duration pace = bfd.is_quick ? quick_bfd_interval : interval;
  const Duration next =
      cable.traits.delay + world.timing.up_to(is_down || bfd.rests ? Seconds{1} : pace);
  if (passes) {
    // A gap too short for a resting BFD to notice leaves both routers relying on it.
    if (bfd.rests && bfd.heartbeat == Heartbeat::heard)
      std::tie(bfd.heard_from, bfd.heard_until) = std::pair{world.now(), never};
    later(next, Heartbeat::heard);
  } else if (!is_down && bfd.rests) {  // it looks only when it wakes to send
    later(next + Seconds{1}, Heartbeat::missed_at_rest);
    later(next + Seconds{2}, Heartbeat::absent);
  } else if (!is_down && bfd.is_quick) {
    later(next + 2 * pace, Heartbeat::missed);
    later(next + 3 * interval - pace, Heartbeat::absent);
  } else if (!is_down) {
    later(next, Heartbeat::missed);
    later(next + 2 * interval, Heartbeat::absent);
  }
}

}  // namespace kestrel::sim
