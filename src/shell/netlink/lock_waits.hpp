#pragma once

#include "core/base/time.hpp"

// Any netlink call may have to wait for Linux's routing lock, which other programs can hold for
// seconds. These tell how long this process has waited, and are safe in a signal's handler.

namespace kestrel::kernel {

bool is_any_thread_in_netlink();
// In the calls that have ended.
Duration time_waited_for_lock();

}  // namespace kestrel::kernel
