#pragma once

namespace kestrel::lab {

// Moves this process into a new network namespace, where it is root and loopback is up. Call it
// before any thread is started.
void enter_own_network();

}  // namespace kestrel::lab
