#pragma once

#include "core/session/connection.hpp"

namespace kestrel {

// Asks the neighbor to say when it has caught up. The session must have catalogs.
void send_sync(Connection& connection, Instant now);

}  // namespace kestrel
