#pragma once

#include "core/base/time.hpp"

// What the scheduler says of the process's main thread. Any thread may ask, and nothing is
// allocated. Without /proc the times stay at zero.

namespace kestrel {

struct ThreadTimes {
  Duration running{};
  Duration waiting{};  // ready, but without a processor; a wait counts once it is over
};

ThreadTimes main_thread_times();
// It waits for an event or a lock, and not for a processor or a page.
bool is_main_thread_asleep();

}  // namespace kestrel
