#pragma once

#include "core/base/time.hpp"

// What the scheduler says of the process's main thread. Any thread may ask, and nothing is
// allocated. Without /proc it has never waited or slept.

namespace kestrel {

// How long it has been ready but without a processor. A wait counts once it is over.
Duration main_thread_waited();
Duration main_thread_worked();
// It waits for an event or a lock, and not for a processor or a page.
bool is_main_thread_asleep();

}  // namespace kestrel
