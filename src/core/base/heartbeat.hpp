#pragma once

#include <cstdint>

#include "core/base/time.hpp"

namespace kestrel {

// What BFD knows of a link.
enum class Heartbeat : std::uint8_t {
  absent,  // it is not up, or too slow to be of use
  heard,
  missed,          // one end or the other is waiting for a packet that is overdue
  missed_at_rest,  // the same, while an end lacks processor time and has slowed it down
};

// The pace that a link between Kestrels can earn. No setting has this value, so it also tells the
// neighbor that no operator has chosen it.
inline constexpr std::chrono::microseconds quick_bfd_interval{19'900};
inline constexpr Duration quick_bfd_alarm = 3 * quick_bfd_interval;

// How long after the neighbor's last packet BFD acts, as negotiated.
struct BfdTimes {
  Duration alarm = Milliseconds{300};      // the heartbeat is missed
  Duration detection = Milliseconds{900};  // BFD goes down, by the operators' settings
  Duration expiry = detection;             // it really does, which is later during a rest

  // It has slowed down from its usual times, and not from an operator's own.
  [[nodiscard]] bool is_at_rest() const { return expiry > detection && alarm == Seconds{1}; }
  [[nodiscard]] bool is_quick() const { return alarm == quick_bfd_alarm; }
  bool operator==(const BfdTimes&) const = default;
};

}  // namespace kestrel
