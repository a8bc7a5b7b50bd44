#pragma once

#include <string_view>

namespace kestrel {

// Tells systemd of a change of state, such as "READY=1" (sd_notify(3), without linking its
// library). Does nothing if no service manager is listening.
void notify_service_manager(std::string_view state);

}  // namespace kestrel
