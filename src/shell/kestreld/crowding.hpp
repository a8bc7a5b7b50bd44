#pragma once

#include "core/base/time.hpp"

namespace kestrel {

// How crowded the host is, by how long the routing thread waits for a processor in a turn.
//
// A turn costs much the same for a few bytes as for a few thousand, and wakes every neighbor that
// it writes to. In a storm, half of a crowded host's time goes on such turns, and is taken from the
// routers that have a deadline to keep. So in a storm a router with little to do rests between
// turns.
class Crowding {
 public:
  [[nodiscard]] bool wants_look(Instant now) const;
  // `waited`: for a processor, since the thread began.
  void look(Duration waited, Instant now);
  // Zero unless the host is crowded.
  [[nodiscard]] Duration rest() const;

 private:
  Instant looked_at_ = never;
  Duration waited_{};
  Duration usual_wait_{};
};

}  // namespace kestrel
